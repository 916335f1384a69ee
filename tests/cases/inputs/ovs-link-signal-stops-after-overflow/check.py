import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.packet_run import require_setup, start_packet_run, wait_until

with start_packet_run(cycle_s=60) as run:
    run.run_ip("link add spare0 type veth peer name spare1\nlink set link0 down\n")
    require_setup(wait_until(lambda: run.get_status_value("down links") == "0", 10), "link 0 down")
    process_id = run.get_process_id("router-0")
    os.kill(process_id, signal.SIGSTOP)
    try:
        run.run_ip("link set spare0 up\nlink set spare0 down\n" * 150)
    finally:
        os.kill(process_id, signal.SIGCONT)
    time.sleep(3)
    run.run_ip("link set link0 up\n")
    is_repaired = wait_until(lambda: run.get_status_value("down links") == "none", timeout_s=25)
    print("down links:", run.get_status_value("down links"))
sys.exit(not is_repaired)

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.packet_run import start_packet_run

with start_packet_run(cycle_s=300) as run:
    time.sleep(150)
    run.run_ip("link set link0 down\n")
    time.sleep(5)
    log_lines = (run.directory / "nodes/router-0/node.log").read_text().splitlines()
    errors = [line[:220] for line in log_lines if "cannot program the device" in line]
    print((run.switch_directory / "ovs-vswitchd.log").read_text(), *errors)
sys.exit(bool(errors))

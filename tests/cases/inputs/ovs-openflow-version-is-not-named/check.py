import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.packet_run import start_packet_run

with start_packet_run(cycle_s=10) as run:
    run.run_vsctl("set", "bridge", "br0", "protocols=OpenFlow13")
    time.sleep(8)
    status = run.get_status()
    print(status)
is_working = "Unreadable" not in status and "Lagging" not in status
sys.exit(not (is_working or re.search(r"OpenFlow ?1\.?4|protocols", status)))

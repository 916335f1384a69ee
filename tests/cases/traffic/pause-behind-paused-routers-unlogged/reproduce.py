"""`verify` reports an overload that did not happen, if a router is paused together with all of its
neighbours.

On the line a-b-c-d-e-f, the sources a and d share the link e-f. The routers a, b and c are paused
for 45 s, and d gets a's allowance. --control pauses only c.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, run_reproduction
from traffic.paused_line import check_overload_verdict

PAUSED_ROUTERS = ["router-2"] if IS_CONTROL else ["router-0", "router-1", "router-2"]


def reproduce_bug(workspace):
    return check_overload_verdict(workspace, PAUSED_ROUTERS)


run_reproduction(reproduce_bug)

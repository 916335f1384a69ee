"""`verify` reports an overload that did not happen, after adjacent routers were paused together.

The sources a and d share the link e-f. The routers a, b and c are paused for 45 s, and d gets a's
allowance. Each of them also has a link to d, which keeps running. --control pauses only a.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, run_reproduction
from traffic.paused_line import check_overload_verdict

PAUSED_ROUTERS = ["router-0"] if IS_CONTROL else ["router-0", "router-1", "router-2"]


def reproduce_bug(workspace):
    return check_overload_verdict(
        workspace, PAUSED_ROUTERS, [("a", "d", 400, 5), ("b", "d", 400, 5)]
    )


run_reproduction(reproduce_bug)

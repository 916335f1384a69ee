"""geltrun simulate ends with a KeyError if a controller_rogue event meets a one-way link.

--control gives every link capacity in both directions.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import write_scenario
from harness.workspace import GELTRUN, IS_CONTROL, run_reproduction


def reproduce_bug(workspace):
    sites, reverse_gbps = "abcde", 100 if IS_CONTROL else 0
    links = [("a", "b", 100, 5), ("c", "b", 100, 5, reverse_gbps), ("c", "d", 400, 5)]
    links += [("d", "e", 400, 5), ("e", "a", 10, 5)]
    traffic = {
        (source, target): [2] * 3 for source in sites for target in sites if source != target
    }
    settings = (
        'slice_count = 1\n[[events]]\nkind = "controller_rogue"\nslice = 0\nstart_cycle = 1\n'
    )
    write_scenario(workspace.root / "scenario", links, traffic, settings=settings)
    command = [GELTRUN, "simulate", "scenario"]
    result = subprocess.run(command, cwd=workspace.root, capture_output=True, text=True)
    if result.returncode == 2:
        raise RuntimeError(result.stderr)
    has_crashed = result.returncode not in (0, 1)
    detail = result.stderr.strip().splitlines()[-1] if has_crashed else "a report"
    return has_crashed, f"expected: a report; observed: exit status {result.returncode}, {detail}"


run_reproduction(reproduce_bug)

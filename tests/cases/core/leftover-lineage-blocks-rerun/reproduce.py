"""O2: `simulate` replaces a finished run whose directory the user has not changed.

The first run has a `router_disk_loss` event. --control has a `router_restart` instead.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import write_ring
from harness.scenario_files import write_settings
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(workspace):
    kind = "router_restart" if IS_CONTROL else "router_disk_loss"
    events = f'[[events]]\nkind = "{kind}"\nsite = "site1"\nstart_cycle = 1\n'
    root = workspace.root
    os.environ["XDG_STATE_HOME"] = str(root / "state")
    write_ring(root / "scenario", site_count=4, cycle_s=300, pair_gbps=10.0, log_deviation=0.1)
    write_settings(root / "scenario", 2, events)
    workspace.run_geltrun("run", "scenario", "--cycles=3", "--cycle-seconds=5")
    workspace.run_geltrun("simulate", "scenario", "--cycles=1")
    print("remaining files:", *(root / "geltrun-output").glob("nodes/*/*"))
    result = workspace.run_geltrun("simulate", "scenario", "--cycles=1", check=False)
    error = result.stderr.strip() if result.returncode else ""
    return result.returncode != 0, f"expected: exit status 0; observed: {result.returncode} {error}"


run_reproduction(run_test)

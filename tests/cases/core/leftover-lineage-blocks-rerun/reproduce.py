"""O2: `simulate` replaces a finished run whose directory the user has not changed.

The first run has a `router_disk_loss` event. --control has a `router_restart` instead.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import GELTRUN, run_command, run_main, write_scenario


def run_test(is_control):
    kind = "router_restart" if is_control else "router_disk_loss"
    events = f'[[events]]\nkind = "{kind}"\nsite = "site1"\nstart_cycle = 1\n'
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        os.environ["XDG_STATE_HOME"] = str(root / "state")
        write_scenario(root / "scenario", 4, 2, 300, 10.0, events, 0.1)
        run_command(GELTRUN, "run", "scenario", "--cycles=3", "--cycle-seconds=5", cwd=root)
        command = [GELTRUN, "simulate", "scenario", "--cycles=1"]
        run_command(*command, cwd=root)
        print("remaining files:", *(root / "geltrun-output").glob("nodes/*/*"))
        result = subprocess.run(command, cwd=root, capture_output=True, text=True)
    error = result.stderr.strip() if result.returncode else ""
    return result.returncode != 0, f"expected: exit status 0; observed: {result.returncode} {error}"


run_main(run_test)

"""A shadow cluster takes samples until the commit of a migration that adds a site.

With --control, the migration adds a circuit.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.shadow_migration import prepare_migration, restart_shadow
from harness.workspace import IS_CONTROL, print_log, run_reproduction


def check_promise(workspace):
    shadow = prepare_migration(workspace, adds_site=not IS_CONTROL)
    time.sleep(10)
    last_line = workspace.read_output("shadow").splitlines()[-1]
    if has_bug := "Gbps offered" not in last_line:
        restart_shadow(shadow, "new-links.csv")  # as that line advises
        time.sleep(20)
        print_log(f"exit status {shadow.process.poll()}:", workspace.read_output("shadow"))
    return has_bug, "samples after migrate prepare", last_line


run_reproduction(check_promise)

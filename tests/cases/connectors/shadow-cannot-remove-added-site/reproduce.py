"""O28: the three steps take a shadow cluster back from a migration that has added a site.

With --control, the migration adds a circuit.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.shadow_migration import prepare_migration, restart_shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction


def check_promise(workspace):
    def run_step(step, target, check=True):
        arguments = "migrate", step, "shadow", f"--to={target}", "--timeout=30"
        return workspace.run_geltrun(*arguments, check=check)

    def resume_cluster(topology_path):
        """Return whether the command has accepted the topology."""
        restart_shadow(shadow, topology_path)
        require_condition(
            lambda: "cycle " in workspace.read_output("shadow") or shadow.process.poll(),
            60,
            "a sample or an exit",
        )
        time.sleep(4)
        return shadow.process.poll() is None

    shadow = prepare_migration(workspace, adds_site=not IS_CONTROL)
    run_step("commit", "new")
    resume_cluster("new-links.csv")
    run_step("finish", "new")
    run_step("prepare", "shadow/deployment")
    if (result := run_step("commit", "shadow/deployment", check=False)).returncode:
        print_log("commit:", result.stderr)
        # The supervisor restarts a killed router, so only the old topology can leave it out.
        if not resume_cluster("links.csv"):
            return True, "a way back", f"{result.stderr.strip()}; {workspace.read_output('shadow')}"
        result = run_step("commit", "shadow/deployment", check=False)
    return result.returncode, "a way back", f"commit exits with {result.returncode} {result.stderr}"


run_reproduction(check_promise)

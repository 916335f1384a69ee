"""A router accepts plans after one error of its driver. --control omits the error.

--method=NAME selects the method that fails once. A router that exits is restarted, as by systemd.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import GELTRUN, IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("c", "a"): 20.0}] * 20
DEVICE_TRAFFIC = [(-100, 1000, 0, 1, 40.0), (-100, 1000, 2, 0, 20.0)]
METHOD = dict(each.split("=") for each in sys.argv if "=" in each).get("--method", "set_config")
DIRECTORY = Path(__file__).resolve().parent
ENVIRONMENT = {"PYTHONPATH": f"{DIRECTORY}:{DIRECTORY.parent}", "PYTHONDONTWRITEBYTECODE": "1"}
RESIZE = "circuit", "resize", "cluster", "c1", "--capacity-gbps", 200, "--timeout", 20


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_replayers=False
    )
    (workspace.root / "schedule.json").write_text(json.dumps({"traffic": DEVICE_TRAFFIC}))

    def supervise_routers(duration_s):
        for _ in range(duration_s):
            for name in cluster.routers:
                if name not in cluster.processes or cluster.processes[name].poll() is not None:
                    print_log(f"starting {name}")
                    options = "--data-plane", "failing_driver:Device"
                    cluster.start_node(name, *options, environment=ENVIRONMENT)
            time.sleep(1)

    cluster.start_node("controller-0")
    supervise_routers(1)
    cluster.wait_for_plans()
    cluster.sleep_until(13)
    trigger_paths = [workspace.root / f"fail-{METHOD}-{site}" for site in [0]]
    for path in [] if IS_CONTROL else trigger_paths:
        path.touch()
    command = workspace.start_process("resize", [GELTRUN, *RESIZE])
    supervise_routers(60)
    print_log(f"status {command.poll()}:", (workspace.root / "resize.out").read_text())
    if any(path.exists() for path in trigger_paths):
        raise HarnessError(f"router-0 did not call {METHOD}")
    repeated = workspace.run_geltrun(*RESIZE, check=False)
    print_log(f"repeated, status {repeated.returncode}:", repeated.stderr)
    states = {name: cluster.fetch_state(name).status.kind.value for name in cluster.routers}
    return set(states.values()) != {"plan"}, (
        f"expected a plan on every router 6 cycles after the command; observed {states}"
    )


run_reproduction(check_promise)

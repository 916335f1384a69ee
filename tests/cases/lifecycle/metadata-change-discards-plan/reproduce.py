"""A router with an intact store does not resume its plan after a hard-link backup, chown or
chmod.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment
from harness.workspace import HarnessError, require_condition

CYCLE_S, OBSERVATION_S = 20, 25


def add_arguments(parser):
    parser.add_argument("--trigger", choices=["hardlink", "chown", "chmod"], default="hardlink")


def check_restart(cluster, arguments):
    cluster.provision()
    cluster.configure(cycle_s=CYCLE_S)
    for node in cluster.list_nodes():
        cluster.start_node(node)
    cluster.start_observer()
    cluster.wait_for_plans()
    time.sleep(3)
    cluster.stop_process("controller-0")
    time.sleep(1)
    site = cluster.list_slice_sites(0)[-1]
    node, before = f"router-{site}", cluster.get_sample(site)
    directory, backup = cluster.get_data_directory(node), cluster.root / "backup"
    commands = {
        "hardlink": ["cp", "-al", directory, backup],
        "chown": ["chown", "-R", f"{os.getuid()}:{os.getgid()}", directory],
        "chmod": ["chmod", "-R", "go-rwx", directory],
    }
    command = ["cp", "-a", directory, backup] if arguments.control else commands[arguments.trigger]
    subprocess.run(command, check=True)
    cluster.print_states("before the restart")
    cluster.stop_process(node)
    cluster.start_node(node)
    old_nonces = None, before.boot_nonce
    require_condition(
        lambda: cluster.get_sample(site).boot_nonce not in old_nonces, 30, "no restart"
    )
    has_resumed = cluster.wait_for_plans([site], OBSERVATION_S, is_required=False)
    cluster.print_states("after the restart")
    if time.time() > before.state.status.bridge_at_s:
        raise HarnessError("the lease ended during the observation")
    after = cluster.get_sample(site)
    empty_s = after.state.status.safe_at_s - before.time_s
    suffix = "" if has_resumed else f" for {OBSERVATION_S} s, in a quarantine of {empty_s:.0f} s"
    return not has_resumed, (
        f"expected: {node} resumes [{before.format_summary()}]; "
        f"observed: [{after.format_summary()}]{suffix}"
    )


run_experiment(check_restart, add_arguments)

"""C62, C80: a standby replaces a dead leader, and an empty router gets a plan without telemetry.

The slice's replayer stops. Two cycles later one router is paused until the leader has revoked it.
Then the leader is killed, and the router resumes. --control does not kill the leader.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import format_state, sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, require_condition, run_reproduction

CONTROLLERS = "controller-0", "controller-0-1"
TIMEOUT_S = 40


def list_leaders(cluster):
    states = {node: cluster.get_controller_state(node) for node in CONTROLLERS}
    return [node for node, state in states.items() if state and not state.is_standby]


def run_test(workspace):
    with RingCluster(
        workspace, cycle_s=20, standbys=["controller-0-1"], site_count=6, start_delay_s=20
    ) as cluster:
        site = cluster.network.find_slice_routers(0)[-1]
        cluster.start_cluster()
        cluster.kill_node("replayer-0")
        cluster.sleep_until_cycle(int(cluster.get_cycle()) + 2.1)
        (leader,) = list_leaders(cluster)
        cluster.signal_node(f"router-{site}", signal.SIGSTOP)
        require_condition(
            lambda: cluster.read_log_entries(leader, "RoutersRevoked"), 30, "a revocation"
        )
        if not IS_CONTROL:
            cluster.kill_node(leader)
        cluster.signal_node(f"router-{site}", signal.SIGCONT)
        cluster.sleep_until_cycle(cluster.get_cycle() + 0.2)
        duration_s = measure_delay(lambda: sum_rate_limits(cluster.get_state(site)) > 0, TIMEOUT_S)
        state = cluster.print_states()[site]
        return duration_s is None, (
            f"expected: router-{site} admits traffic within {TIMEOUT_S} s; "
            f"observed: {format_state(state)}, and the leaders {list_leaders(cluster)}"
        )


run_reproduction(run_test)

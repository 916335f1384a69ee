"""A slice starts after the epoch without stores. Each event also checks the invariants."""

import pytest

from checking import contended_network
from checking.invariants import CheckedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import ClusterSettings

SOLVE_DURATION_S = 20.0
SITES = (2, 3, 4)


class SlowSolveEnvironment(Environment):
    unreachable_node = None

    def draw_solve_duration(self, node):
        return SOLVE_DURATION_S

    def draw_message_delays(self, sender, receiver):
        return () if self.unreachable_node in (sender.node, receiver.node) else (0.0,)


def restart_without_stores(time_s, sites, unreachable_node=None):
    """Return the routers that admit traffic halfway through the new controller's first solve."""
    cluster = CheckedCluster(
        *contended_network.build_contended_network(len(SITES), True),
        ClusterSettings(),
        [0],
        SlowSolveEnvironment(),
        contended_network.build_adversarial_controller,
    )
    cluster.start_nodes()
    cluster.run_until(time_s)
    cluster.environment.unreachable_node = unreachable_node
    cluster.environment.draw_surviving_record = lambda _: None
    for process in (*(cluster.routers[site] for site in sites), *cluster.controllers[0]):
        cluster.crash_process(process)
    cluster.run_until(time_s + SOLVE_DURATION_S / 2)
    admitting_sites = [s for s in sites if cluster.routers[s].core.policies.rate_limit_gbps.any()]
    cluster.run_until(6 * cluster.settings.cycle_s)
    return tuple(admitting_sites)


@pytest.mark.parametrize("time_s", [10, 400], ids=["late first start", "replaced machines"])
def test_a_slice_without_stores_admits_traffic_before_its_first_solve_ends(time_s):
    assert restart_without_stores(time_s, SITES) == SITES


def test_no_router_admits_traffic_while_an_unreachable_one_may_hold_a_plan():
    assert restart_without_stores(400, SITES[:2], NodeId(Role.ROUTER, SITES[2])) == ()

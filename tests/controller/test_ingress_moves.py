"""Moves of a site's traffic between its routers that no change of link state shows."""

import pytest

from geltrun.model.node import NodeId, Role
from tests.simulated_sites import SimulatedSites, build_scenario

pytestmark = pytest.mark.usefixtures("silence_logging")

LINKS = [("a1", "hub", 400), ("a2", "hub", 400), ("hub", "d", 100)]
LINKS += [("a2", "x", 400), ("x", "hub", 400), ("y", "hub", 400)]
RATE_GBPS = 80


def get_estimated_rates(cluster):
    """Return the Gbps of a1 and a2 in the controller's estimate."""
    demands = cluster.controllers[0][0].core._estimator.compute_estimate(0).demands
    return [demands.rate_gbps[demands.source == router].sum() for router in (0, 1)]


@pytest.mark.parametrize("other_name", ["x", "y"])
def test_estimate_is_divided_again_for_a_router_that_fails_together_with_another(other_name):
    cluster = SimulatedSites(build_scenario(LINKS, {("a", "d"): RATE_GBPS}))
    names = cluster.scenario.topology.router_names
    routers = [names.index(name) for name in ("a2", other_name)]
    for router in routers:
        cluster.stop_router(router)
    cluster.run_seconds(5)
    assert get_estimated_rates(cluster) == pytest.approx([RATE_GBPS, 0], rel=0.2)
    cluster.run_seconds(60)
    for router in routers:
        cluster.start_router(router)
    cluster.run_seconds(1)
    assert get_estimated_rates(cluster) == pytest.approx([RATE_GBPS / 2] * 2, rel=0.2)


def test_starting_controller_plans_for_the_traffic_that_a_waiting_router_will_take():
    cluster = SimulatedSites(build_scenario(LINKS, {("a", "d"): RATE_GBPS}))
    cluster.stop_router(1)
    cluster.run_seconds(10)
    cluster.stop_controllers()
    cluster.run_seconds(60)
    cluster.start_router(1)
    cluster.run_seconds(30)
    cluster.start_controller(cluster.machines[NodeId(Role.CONTROLLER, 0)])
    cluster.run_seconds(1)
    assert get_estimated_rates(cluster) == pytest.approx([RATE_GBPS / 2] * 2, rel=0.2)

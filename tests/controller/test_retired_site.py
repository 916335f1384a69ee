"""A triangle, and site 0, whose only circuit is retired."""

import numpy as np
import pytest

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.model.events import RolloutFinished, RoutersRevoked
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import Scenario
from geltrun.model.settings import LEASE_CYCLES
from geltrun.model.traffic import TrafficSeries
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.controller.scripted_cluster import SETTINGS
from tests.topologies import build_topology

TOPOLOGY = build_topology([(0, 1, 0, 1), (1, 2, 100, 1), (2, 3, 100, 1), (1, 3, 100, 1)])
TRAFFIC = TrafficSeries(np.int32([1, 2]), np.int32([2, 3]), np.full((6, 2), 10.0), 0.0, 300.0)


def require_current_plans(cluster, sites, cycle):
    cluster.scheduler.run_until(SETTINGS.get_cycle_start(cycle) + 60, lambda: None)
    expected = ForwardingKind.PLAN, SETTINGS.get_cycle_start(cycle + LEASE_CYCLES)
    statuses = [cluster.routers[site].status for site in sites]
    assert [(each.kind, each.safe_at_s) for each in statuses] == [expected] * len(sites)
    return [each.election_id for each in statuses]


@pytest.mark.parametrize("has_signal", [True, False])
@pytest.mark.parametrize("instance_count", [1, 2])
@pytest.mark.parametrize("site_slice", [(0, 0, 1, 1), (0, 1, 1, 1)])
def test_its_router_gets_plans_and_may_be_switched_off(site_slice, instance_count, has_signal):
    settings = ProvisionSettings(2, site_slice=site_slice, training_sample_count=0, worker_count=1)
    scenario = Scenario(TOPOLOGY, TRAFFIC, TRAFFIC, 2, controllers_per_slice=instance_count)
    deployment, events = provision_deployment(TOPOLOGY, TRAFFIC, settings), []
    cluster = SimulatedCluster(
        scenario, deployment, SETTINGS, [0, 1], lambda _: events.append, Environment()
    )
    cluster.start_nodes()
    election_ids = require_current_plans(cluster, range(4), 0)
    cluster.link_layer.set_link_failure(0, not has_signal)
    assert require_current_plans(cluster, range(4), 1) == election_ids
    assert not any(isinstance(each, RoutersRevoked) for each in events)
    assert not any(isinstance(e, RolloutFinished) and e.unacknowledged_sites for e in events)
    cluster.stop_router(0)
    require_current_plans(cluster, range(1, 4), 2)
    cluster.start_router(0)
    require_current_plans(cluster, range(1, 4), 3)
    cluster.link_layer.set_link_failure(0, False)  # A starting router needs a neighbour.
    require_current_plans(cluster, range(4), 4)


def test_its_router_joins_a_generation_without_a_signal():
    settings = ProvisionSettings(1, training_sample_count=0, worker_count=1)
    scenario, events = Scenario(TOPOLOGY, TRAFFIC, TRAFFIC, 1), []
    deployment = provision_deployment(TOPOLOGY, TRAFFIC, settings)
    cluster = SimulatedCluster(
        scenario, deployment, SETTINGS, [0], lambda _: events.append, Environment()
    )
    cluster.start_nodes()
    cluster.link_layer.set_link_failure(0, True)
    require_current_plans(cluster, range(4), 0)
    cluster.stop_router(3)
    require_current_plans(cluster, range(3), 1)
    assert {event.sites for event in events if isinstance(event, RoutersRevoked)} == {(3,)}
    cluster.start_router(3)
    require_current_plans(cluster, range(4), 2)

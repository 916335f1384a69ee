"""A triangle, and site 3, which has no link at all. They form one slice."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.scenario_faults import ScenarioFaults
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import TrafficSeries
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.topologies import build_topology

TRIANGLE = build_topology([(0, 1, 100, 1), (1, 2, 100, 1), (0, 2, 100, 1)])
TOPOLOGY = replace(
    TRIANGLE,
    site_names=(*TRIANGLE.site_names, "spare"),
    latitude=np.zeros(4),
    longitude=np.zeros(4),
)
TRAFFIC = TrafficSeries(np.int32([0, 1]), np.int32([1, 2]), np.full((3, 2), 10.0), 0.0, 300.0)


def test_a_resumed_router_admits_traffic_beside_a_router_without_links():
    pause = Fault(FaultKind.ROUTER_PAUSE, 1, 0, 0, offset_s=20.0, end_offset_s=60.0)
    scenario, settings = Scenario(TOPOLOGY, TRAFFIC, TRAFFIC, 1, faults=(pause,)), ClusterSettings()
    provisioning = ProvisionSettings(1, training_sample_count=0, worker_count=1)
    deployment = provision_deployment(TOPOLOGY, TRAFFIC, provisioning)
    cluster = SimulatedCluster(scenario, deployment, settings, [0], lambda _: lambda event: None)
    ScenarioFaults(cluster).schedule_faults()
    cluster.start_nodes()
    cluster.scheduler.run_until(settings.get_time(0, 120.0))
    flow_gbps = cluster.routers[1].core.policies.compute_path_flow(cluster.get_offered_rates(1))
    assert flow_gbps.sum() == pytest.approx(10.0)

"""The metrics of dynamic shares, from the events and the state of simulated routers."""

from dataclasses import replace

import numpy as np

from geltrun.model.events import GrantsChanged
from geltrun.model.messages import RouterState
from geltrun.model.policy import CeilingRule, OperatorPolicy
from geltrun.node.metrics import Metric
from geltrun.node.monitoring.event_metrics import MonitoredEventLog
from geltrun.node.monitoring.router_metrics import collect_router_samples
from tests.router.shares.test_reactions import Ring


def select_values(samples, metric):
    return [sample.value for sample in samples if sample.metric is metric]


def list_grant_events(ring):
    return [e for name, e in ring.events if name == "router-2" and isinstance(e, GrantsChanged)]


def test_lapsed_grants_are_exported_until_they_are_renewed(tmp_path):
    ring = Ring(lambda _, message: message.sender == 5 and message.sent_at_s < 200)
    log = MonitoredEventLog(tmp_path / "router-2.events")
    for time_s, expected_count in (10, 0), (199, 2), (290, 0):
        ring.run_until(time_s)
        log.append(list_grant_events(ring)[-1])
        samples = list(log.collect_samples())
        assert select_values(samples, Metric.ROUTER_UNGRANTED_ARCS) == [expected_count]
        assert select_values(samples, Metric.ROUTER_SHARE_MODE) == [0, 1]


def test_the_arcs_of_a_stopped_router_do_not_count_as_ungranted():
    ring = Ring()
    ring.run_until(10)
    ring.cluster.stop_router(5)
    ring.run_until(200)
    assert [event.ungranted_arc_count for event in list_grant_events(ring)] == [0]


def list_router_samples(retired_links=frozenset(), hard_ceiling=1.0):
    core = Ring().cluster.routers[2].core
    state = RouterState(
        core.get_status(),
        core.policies,
        core.allowance,
        0.0,
        offered_gbps=np.zeros(6),
        offered_byte_count=np.array([0, 5, 7, 0, 0, 0]),
        admitted_byte_count=np.zeros(6),
        outgoing_arc=core.config.network.topology.find_outgoing_arcs(2),
        capacity_gbps=np.full(2, 100.0),
        slice_load_gbps=hard_ceiling * np.array([[5.0, 5.0], [70.0, 70.0]]),
        policer_drop_gbps=np.zeros((2, 2)),
        sent_byte_count=np.zeros(2),
        dropped_byte_count=np.zeros(2),
        delivered_gbps=0.0,
        policer_share=np.array([[0.05, 0.05], [0.95, 0.95]]),
    )
    network = core.config.network
    network = replace(network, topology=network.topology.fail_links(retired_links))
    if hard_ceiling < 1:
        policy = OperatorPolicy((CeilingRule(hard_ceiling, is_hard=True),))
        network = replace(network, operator_policy=policy)
    return list(collect_router_samples(replace(core.config, network=network), state))


def test_only_a_site_with_a_circuit_exports_its_remaining_lease():
    metric = Metric.ROUTER_LEASE_REMAINING_SECONDS
    assert select_values(list_router_samples(frozenset({1})), metric) == [0]
    assert select_values(list_router_samples(frozenset({1, 2})), metric) == []


def test_exhaustion_is_relative_to_the_share_in_force():
    assert select_values(list_router_samples(), Metric.ROUTER_EXHAUSTED_SHARES) == [2, 0]


def test_exhaustion_is_relative_to_a_hard_ceiling():
    samples = list_router_samples(hard_ceiling=0.5)
    assert select_values(samples, Metric.ROUTER_EXHAUSTED_SHARES) == [2, 0]


def test_traffic_to_the_routers_own_site_is_not_offered():
    assert select_values(list_router_samples(), Metric.ROUTER_OFFERED_BYTES_TOTAL) == [5]

"""A router's metrics where its index differs from its site's."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.device import build_idle_measurements, build_router_state
from geltrun.model.messages import RouterStatus
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, ForwardingKind, Routing
from geltrun.node.metrics import Metric
from geltrun.node.monitoring.router_metrics import collect_router_samples
from tests.triangle_network import write_router_triangle


@pytest.mark.parametrize("router", range(5))
def test_the_offered_counter_omits_only_the_traffic_to_the_routers_site(tmp_path, router):
    topology = write_router_triangle(tmp_path)
    share = np.ones((1, topology.arc_count))
    config = RouterConfig(
        "test",
        Network(topology, 1, np.zeros(5, np.int32), 10, 100),
        router,
        share,
        share[:, topology.find_outgoing_arcs(router)],
        Routing(NO_POLICIES, NO_ALLOWANCE),
    )
    byte_count = np.uint64([1, 10, 100])
    measurements = replace(build_idle_measurements(config, ()), offered_byte_count=byte_count)
    status = RouterStatus(router, "test", 0, 0, 0, ForwardingKind.SAFE, 0.0, 0.0, ())
    state = build_router_state(config, status, NO_POLICIES, NO_ALLOWANCE, measurements, 0.0)
    values = {each.metric: each.value for each in collect_router_samples(config, state)}
    own_site = topology.get_site_index(topology.router_names[router][0].upper())
    assert values[Metric.ROUTER_OFFERED_BYTES_TOTAL] == 111 - byte_count[own_site]
    assert Metric.ROUTER_EXHAUSTED_SHARES in values
    state = replace(state, slice_load_gbps=np.nan * state.slice_load_gbps)
    metrics = {each.metric for each in collect_router_samples(config, state)}
    assert Metric.ROUTER_EXHAUSTED_SHARES not in metrics

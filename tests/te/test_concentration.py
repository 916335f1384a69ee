import numpy as np
import pytest

from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.ingress import split_demands
from geltrun.te.concentration import concentrate_rates
from tests.triangle_network import write_router_triangle


def test_pairs_of_sites_keep_their_rates_and_a_disconnected_router_takes_none():
    scenario = generate_scenario("longhaul", 1, 1, router_count=200)
    topology, demands = scenario.topology, scenario.traffic.get_demands(0)
    matrix_gbps = split_demands(demands, topology).to_dense(topology.site_count, 200)
    matrix_gbps[7] = 0.0
    capacity_gbps = topology.compute_arc_capacity(topology.find_router_links(0))
    rate_gbps = np.stack([matrix_gbps, 2 * matrix_gbps])
    result_gbps = concentrate_rates(topology, capacity_gbps, rate_gbps)

    is_member = np.equal.outer(range(topology.site_count), topology.router_site)
    assert is_member @ result_gbps == pytest.approx(is_member @ rate_gbps)
    assert result_gbps[1] == pytest.approx(2 * result_gbps[0])
    assert np.array_equal(result_gbps[:, [0, 7]], rate_gbps[:, [0, 7]])
    assert result_gbps.sum(axis=2) == pytest.approx(rate_gbps.sum(axis=2), rel=0.5)
    assert np.count_nonzero(result_gbps) < 0.6 * np.count_nonzero(rate_gbps)


def test_the_earlier_peak_of_a_drained_router_draws_no_traffic_from_its_sibling(tmp_path):
    topology = write_router_triangle(tmp_path)
    drained, sibling = map(topology.get_router_index, ("a1", "a2"))
    rate_gbps = np.zeros((2, topology.router_count, topology.site_count))  # the present, and peaks
    rate_gbps[0, sibling, 1], rate_gbps[1, drained, 1] = 30, 15
    result_gbps = concentrate_rates(topology, topology.compute_arc_capacity(), rate_gbps, 1)
    assert result_gbps == pytest.approx(rate_gbps)

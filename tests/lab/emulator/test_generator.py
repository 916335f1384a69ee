import subprocess
import sys

import networkx
import numpy as np
import pytest

from benchmarks.workloads import build_workload
from geltrun.api import build_demands
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.solver.paths import find_shortest_paths
from geltrun.solver.peak_utilization import compute_least_peak_utilization
from geltrun.solver.throughput import maximize_throughput
from tests.topologies import build_topology


@pytest.fixture(scope="module")
def backbone():
    return generate_scenario("backbone", seed=101)


def test_backbone_has_the_stated_size(backbone):
    topology, traffic = backbone.topology, backbone.traffic
    assert (topology.site_count, topology.link_count, len(traffic.source)) == (180, 2400, 30_000)
    assert set(topology.link_capacity_gbps) == {100, 200, 400}
    assert np.bincount(topology.link_bundle).max() >= 12
    assert traffic.rate_gbps.sum(axis=1) == pytest.approx(np.full(12, 600e3), rel=0.03)
    assert 29_000 < len(backbone.history.source) < 30_000
    assert backbone.history.end_time_s == traffic.start_time_s


def test_backbone_overloads_shortest_paths_but_not_the_optimum(backbone):
    topology, demands = backbone.topology, backbone.traffic.get_demands(6)
    capacity_gbps = topology.compute_arc_capacity()
    for metric in (topology.arc_latency_ms, np.ones(topology.arc_count)):
        paths = find_shortest_paths(topology, metric, demands.source, demands.target)
        load_gbps = paths.compute_arc_load(demands.rate_gbps[paths.path_demand], len(metric))
        assert (load_gbps / capacity_gbps).max() > 1.5
    # No routing has less total load than that with the fewest hops.
    assert 0.65 < load_gbps.sum() / capacity_gbps.sum() < 0.75
    optimum = maximize_throughput(topology, capacity_gbps, demands)
    assert optimum.throughput_gbps > 0.995 * demands.rate_gbps.sum()


def test_step_changes_are_heavy_tailed(backbone):
    rate_gbps = backbone.traffic.rate_gbps
    change = np.abs(rate_gbps[1:] / rate_gbps[:-1] - 1)
    quantiles = np.quantile(change, [0.5, 0.9, 0.99], weights=rate_gbps[:-1], method="inverted_cdf")
    assert quantiles == pytest.approx([0.065, 0.21, 0.62], rel=0.15)


@pytest.mark.parametrize("preset", ["small", "longhaul"])
def test_no_single_site_disconnects_a_preset(preset):
    topology = generate_scenario(preset, seed=101).topology
    edges = list(zip(topology.link_source, topology.link_target, strict=True))
    assert networkx.is_biconnected(networkx.Graph(edges))


def test_a_day_starts_at_the_peak_and_hold_peak_stays_there():
    def compute_hourly_totals(hold_peak):
        scenario = generate_scenario("longhaul", 101, 288, hold_peak=hold_peak)
        return scenario.traffic.rate_gbps.sum(axis=1).reshape(24, 12).mean(axis=1)

    day, held = compute_hourly_totals(False), compute_hourly_totals(True)
    assert day[0] > 0.97 * day.max() > 1.1 * day.min()
    assert held.max() < 1.1 * held.min()


def test_load_and_cycle_count_change_only_the_traffic():
    base, loaded = generate_scenario("small", 5, 4), generate_scenario("small", 5, 20, load=1.3)
    assert loaded.traffic.rate_gbps[:4] == pytest.approx(1.3 * base.traffic.rate_gbps, rel=1e-5)
    assert compute_digest(loaded.topology) == compute_digest(base.topology)
    assert compute_digest(loaded.history) == compute_digest(base.history)


def test_an_oversized_request_is_refused():
    with pytest.raises(InputError, match="1,000,000 rows"):
        generate_scenario("growth", cycle_count=10**6)


def test_generate_does_not_import_numba():
    code = "import sys, geltrun.cli.generate_command; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0


def test_slice_shift_doubles_two_slices_relative_to_the_rest():
    site_slice = np.arange(180) % 8
    base = build_workload("peak", 101, 1).traffic
    shifted = build_workload("slice-shift", 101, 1, site_slice).traffic
    ratio = shifted.rate_gbps[0] / base.rate_gbps[0]
    assert ratio.max() / ratio.min() == pytest.approx(2, rel=1e-4)
    assert len(set(site_slice[base.source[ratio > 1]])) == 2


def test_least_peak_utilization_uses_detours_and_ignores_unreachable_pairs():
    topology = build_topology([(0, 1, 10, 1), (0, 2, 5, 1), (2, 1, 100, 1), (2, 3, 0, 1)])
    demands = build_demands(topology, {("s0", "s1"): 12, ("s0", "s3"): 50})
    assert compute_least_peak_utilization(topology, demands) == pytest.approx(12 / 15, rel=2e-3)

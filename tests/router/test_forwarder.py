import itertools
from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.dataplane.counters import ByteCounters
from geltrun.lab.dataplane.spanning_tree import UpstreamRouters
from geltrun.model.classes import TrafficClass
from geltrun.model.policer import police_load
from geltrun.model.policy import ExclusionRule, OperatorPolicy
from geltrun.model.settings import Mode
from tests.router.fluid_network import FluidNetwork, build_policy, build_router_config, find_arcs
from tests.topologies import build_topology


def build_network(pairs, site_slice=None, **settings):
    topology = build_topology([(*pair, 100, 1) for pair in pairs])
    return FluidNetwork(topology, site_slice, **settings)


def build_bottleneck(site_slice=None, **settings):
    """Sites 0 and 1 reach site 4 through site 2 or 3; from there one path leads to site 6."""
    pairs = [(0, 2), (0, 3), (1, 2), (1, 3), (2, 4), (3, 4), (4, 5), (5, 6)]
    return build_network(pairs, site_slice, **settings)


def test_traffic_follows_its_segment_list_within_its_rate_limit():
    network = build_bottleneck()
    network.send_traffic([0, 3, 4, 5], 70, rate_limit_gbps=40)
    network.run_for(5)
    loads = [network.get_load(*arc) for arc in [(0, 2), (0, 3), (3, 4), (4, 5), (5, 6)]]
    assert loads == [0, 40, 40, 40, 0]
    assert network.get_delivered(5) == 40


def test_a_flow_is_dropped_where_its_segments_stop_forming_a_path():
    network = build_bottleneck()
    policies = build_policy(network.topology, [0, 2, 4, 5])
    policies.paths.arc[1:2] = find_arcs(network.topology, [3, 4])
    network.forwarders[0].set_ingress(policies, np.full(7, 40.0), np.inf, network.now_s)
    network.send_traffic([1, 2, 4, 5], 10)
    network.run_for(5)
    loads = [network.get_load(*arc) for arc in [(0, 2), (2, 4), (3, 4), (4, 5)]]
    assert loads == [40, 10, 0, 10]
    assert network.get_delivered(5) == 10


def test_a_rerouted_flow_is_not_counted_twice():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5], 100)
    network.run_for(5)
    network.delay_s[2, 4] = 60
    network.send_traffic([0, 3, 4, 5], 100)
    network.run_for(100)
    assert network.get_peak_load(4, 5) == network.get_delivered(5) == 100


def test_readings_deliveries_and_byte_counters_include_replaced_flows_in_transit():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5], 40)
    network.run_for(5)
    network.delay_s[2, 4] = 60
    generation = network.send_traffic([0, 2, 4, 5], 40)
    network.merge_generations(1, {0: generation})
    network.send_traffic([1, 3, 4, 5], 10)
    network.run_for(30)
    forwarder = network.forwarders[4]
    assert network.get_load(4, 5) == 50
    assert forwarder.reading.replaced_gbps[forwarder.neighbours.index(5)] == 40
    assert network.get_delivered(5) == 50
    assert forwarder.transmitted.rate_gbps[forwarder.neighbours.index(5)] == 50


@pytest.mark.parametrize(("is_acknowledged", "expected_gbps"), [(True, 100), (False, 170)])
def test_growth_adds_to_a_delayed_shrink_only_if_it_did_not_wait(is_acknowledged, expected_gbps):
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5], 100)
    network.run_for(5)
    network.delay_s[2, 4] = 60
    generation = network.send_traffic([0, 2, 4, 5], 30)
    if is_acknowledged:
        network.merge_generations(1, {0: generation})
    network.send_traffic([1, 3, 4, 5], 70)
    network.run_for(100)
    assert network.get_peak_load(4, 5) == expected_gbps
    assert network.get_load(4, 5) == 100


def test_readings_are_sampled_during_a_change_and_logged_when_settled():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5], 40)
    network.run_for(5)
    network.delay_s[2, 4] = 60
    network.merge_generations(1, {0: network.send_traffic([0, 2, 4, 5], 30)})
    for rate_gbps in range(1, 51):
        network.send_traffic([1, 3, 4, 5], rate_gbps)
        network.run_for(1)
    assert len(network.readings[4]) < 15
    network.run_for(15)
    assert network.readings[4][-1].slice_load_gbps.sum() == 80


def test_a_headend_whose_generation_is_behind_catches_up():
    network = build_bottleneck()
    network.merge_generations(0, {0: 10**15})
    network.send_traffic([0, 2, 4], 50)
    network.run_for(5)
    assert network.get_load(2, 4) == network.get_delivered(4) == 50


def test_flows_of_a_paused_headend_expire_with_its_lease():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5], 100, expires_at_s=10)
    network.run_for(12)
    network.send_traffic([1, 3, 4, 5], 60)
    network.run_for(5)
    assert (network.get_peak_load(4, 5), network.get_load(4, 5)) == (100, 60)


def test_flows_count_as_delivered_until_their_headend_stops_renewing_them():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5], 50, expires_at_s=10)
    network.run_for(6)
    network.delay_s[2, 4] = 20.0
    network.send_traffic([0, 2, 4, 5], 50, expires_at_s=30)
    network.run_for(6)
    network.send_traffic([1, 3, 4, 5], 10)
    network.run_for(6)
    assert network.get_delivered(5) == 60
    network.run_for(40)
    assert network.get_delivered(5) == 10


def test_frequent_renewals_are_sent_together_and_before_the_flows_expire():
    network = build_bottleneck()
    policies, offered_gbps = build_policy(network.topology, [0, 2, 4, 5]), np.full(7, 50.0)
    for _ in range(100):
        network.forwarders[0].set_ingress(policies, offered_gbps, network.now_s + 60, network.now_s)
        network.run_for(2)
    assert network.message_count <= 3 * 7
    assert [reading.delivered_gbps for reading in network.readings[5]] == [0, 50]
    assert not any(reading.replaced_gbps.any() for reading in network.readings[4])


@pytest.mark.parametrize("seed", range(101, 106))
def test_no_delay_makes_a_correct_rollout_read_as_an_overload(seed):
    generator = np.random.default_rng(seed)
    network = build_bottleneck()
    acknowledged = {}
    rate_gbps = [0, 0]
    for _ in range(30):
        for channel in itertools.permutations(range(7), 2):
            network.delay_s[channel] = generator.exponential(2.0)
        first_gbps = int(generator.integers(101))
        shrink_first = [0, 1] if first_gbps < rate_gbps[0] else [1, 0]
        rate_gbps = [first_gbps, 100 - first_gbps]
        for site in shrink_first:
            network.merge_generations(site, acknowledged)
            path = [site, int(generator.integers(2, 4)), 4, 5, 6]
            acknowledged[site] = network.send_traffic(path, rate_gbps[site])
            network.run_for(generator.exponential(1.0))
    network.run_for(100)
    assert network.get_peak_load(4, 5) == network.get_peak_load(5, 6) == 100
    assert network.get_delivered(6) == 100


def test_the_policer_confines_a_rogue_slice_to_its_share():
    network = build_bottleneck([0, 1, 0, 0, 0, 0, 0])
    network.send_traffic([0, 2, 4, 5], 50)
    network.send_traffic([1, 2, 4, 5, 6], 400)
    network.run_for(5)
    assert (network.get_delivered(5), network.get_delivered(6)) == (50, 50)
    drop_gbps = sum(each.reading.policer_drop_gbps.sum(axis=1) for each in network.forwarders)
    assert drop_gbps.tolist() == [0, 350]


def test_a_change_of_share_alone_changes_the_reported_policer_drops():
    network = build_bottleneck()
    network.send_traffic([4, 5], 80)
    forwarder = network.forwarders[4]
    for share, expected_gbps in (1.0, 0), (0.5, 30), (1.0, 0):
        forwarder.set_policer_share(np.full((1, len(forwarder.neighbours)), share), network.now_s)
        network.run_for(5)
        assert forwarder.reading.policer_drop_gbps.sum() == expected_gbps


def test_the_policer_passes_a_load_that_exceeds_its_budget_by_rounding_error():
    load_gbps = np.array([0.1 + 0.2])
    assert police_load(load_gbps, np.array([0.3]), np.ones(1)) == load_gbps


def test_drops_converge_on_an_overloaded_ring():
    site_count, hop_count = 8, 6
    pairs = [(site, (site + 1) % site_count) for site in range(site_count)]
    network = build_network(pairs, mode=Mode.LP)
    for site in range(site_count):
        network.send_traffic([(site + hop) % site_count for hop in range(hop_count + 1)], 30)
    network.run_for(60)
    message_count = network.message_count
    network.run_for(60)
    assert network.message_count == message_count
    # Every arc passes the fraction f for which 30 * (f + f^2 + ... + f^6) = 100.
    fraction = max(np.roots([30] * hop_count + [-100]).real)
    assert network.get_delivered(0) == pytest.approx(30 * fraction**hop_count, rel=1e-3)


@pytest.mark.parametrize("mode", [Mode.BUDGETED, Mode.LP])
def test_policers_and_links_drop_the_lowest_class_first(mode):
    network = build_bottleneck(mode=mode)
    network.send_traffic([0, 2, 4, 5], 90, traffic_class=TrafficClass.BULK)
    network.send_traffic([1, 3, 4, 5, 6], 70, traffic_class=TrafficClass.INTERACTIVE)
    network.run_for(5)
    assert (network.get_delivered(5), network.get_delivered(6)) == pytest.approx((30, 70))
    assert network.get_peak_load(4, 5) == 160
    assert network.forwarders[1].admitted.rate_gbps[:, 6].tolist() == [70, 0, 0]


def test_a_dead_bundle_forwards_nothing_until_it_returns():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5], 50)
    for down_links, expected_gbps in [([], 50), ([4], 0), ([], 50)]:
        network.forwarders[2].set_down_links(down_links, network.now_s)
        network.run_for(5)
        assert network.get_delivered(5) == expected_gbps
        assert not network.forwarders[2].reading.policer_drop_gbps.any()


def test_a_one_way_link_delivers_until_it_fails():
    topology = build_topology([(0, 1, 100, 1)]).replace_capacity(np.array([[100.0, 0.0]]))
    network = FluidNetwork(topology)
    network.send_traffic([0, 1], 40)
    network.run_for(5)
    assert network.get_delivered(1) == 40
    network.forwarders[1].set_down_links([0], network.now_s)
    network.run_for(5)
    assert network.get_delivered(1) == 0


def test_a_repair_reaches_the_failed_bundle_ahead_of_the_step_interval():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5, 6], 100)
    while network.get_load(5, 6) == 0:
        network.run_for(0.01)
    for forwarder in network.forwarders:
        forwarder.expedite_repair([7], network.now_s)
    network.send_traffic([0, 2, 4, 5, 6], 50)
    network.run_for(0.25)
    assert network.get_load(5, 6) == 50


def test_traffic_leaves_a_newly_excluded_link_ahead_of_the_step_interval():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5, 6], 40)
    network.run_for(5.01)
    policy = OperatorPolicy(exclusions=(ExclusionRule(("leased",)),))
    for site, forwarder in enumerate(network.forwarders):
        config = build_router_config(network.topology, [0] * 7, site)
        config = replace(config, network=replace(config.network, operator_policy=policy))
        forwarder.set_config(config, network.now_s)
    network.send_traffic([0, 3, 4, 5, 6], 40)
    network.run_for(0.25)
    assert (network.get_load(2, 4), network.get_load(3, 4)) == (0, 40)


@pytest.mark.xfail(strict=True, reason="a detour advances by one hop per step of up to 1 s")
def test_rerouted_traffic_arrives_soon_after_a_failure():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4], 40)
    network.run_for(5.01)
    for site in 2, 4:
        network.forwarders[site].set_down_links([4], network.now_s)
    for forwarder in network.forwarders:
        forwarder.set_link_state([4], network.now_s)
    network.send_traffic([0, 3, 4], 40)
    network.run_for(1.5)
    assert network.get_delivered(4) == 40


def test_a_router_without_links_delivers_nothing():
    network = FluidNetwork(build_topology([(0, 1, 100, 1), (2, 2, 100, 1)]))
    network.run_for(1)
    assert network.get_delivered(2) == 0


def test_counters_integrate_rates_and_wrap():
    counters = ByteCounters(2)
    counters.set_rates(np.array([8.0, 2.0**63 * 8e-9]), 10.0)
    counters.set_rates(np.array([16.0, 0.0]), 13.0)
    assert counters.read_counts(14.0).tolist() == [5 * 10**9, pytest.approx(2**63)]
    assert counters.read_counts(12.0)[0] == 5 * 10**9


def test_counters_omit_the_time_in_which_their_rates_had_expired():
    counters = ByteCounters(1)
    counters.set_rates(np.array([8.0]), 10.0)
    counters.renew_rates(13.0, 10.0)
    counters.renew_rates(33.0, 30.0)
    assert counters.read_counts(31.0).tolist() == [4 * 10**9]


def test_the_flows_of_a_cut_off_headend_are_not_added_to_those_that_replace_them():
    network = build_network(itertools.pairwise(range(8)))
    network.send_traffic(range(8), 80)
    network.run_for(10)
    network.forwarders[1].set_down_links([0], network.now_s)
    for forwarder in network.forwarders[1:]:
        forwarder.set_link_state([0], network.now_s)
    network.send_traffic([6, 7], 100)
    network.run_for(10)
    assert network.get_peak_load(6, 7) == 100


def test_the_search_for_cut_off_routers_is_skipped_only_if_it_would_find_none():
    rng = np.random.default_rng(1)
    topology = build_topology([(*rng.choice(8, 2, replace=False), 100, 1) for _ in range(20)])
    capacity_gbps = topology.compute_link_capacity() * (rng.random((20, 2)) > 0.1)
    topology = topology.replace_capacity(capacity_gbps)
    upstream, is_down, previous, cut_count = UpstreamRouters(0), np.zeros(20, bool), set(), 0
    for _ in range(2000):
        is_down[rng.integers(20)] = rng.random() < 0.3
        down_links = np.flatnonzero(is_down).tolist()
        is_usable = topology.compute_arc_capacity(down_links)[np.arange(topology.arc_count) ^ 1] > 0
        expected = set(np.flatnonzero(~topology.find_reachable_routers([0], is_usable)))
        assert upstream.find_new_cuts(topology, down_links) == expected - previous
        previous, cut_count = expected, cut_count + len(expected - previous)
    assert cut_count > 20


def test_a_cut_hides_no_overload_by_connected_headends():
    network = build_bottleneck()
    network.send_traffic([0, 2, 4, 5], 80)
    network.send_traffic([1, 3, 4, 5], 80)
    network.run_for(10)
    for forwarder in network.forwarders:
        forwarder.set_link_state([1, 7], network.now_s)
    network.run_for(10)
    assert network.get_load(4, 5) == 160


@pytest.mark.parametrize(("rate_gbps", "expected_utilization"), [(20, 1.0), (80, 4.0)])
def test_a_lower_capacity_is_compared_only_with_acknowledged_flows(rate_gbps, expected_utilization):
    def get_utilization():
        return (owner.reading.slice_load_gbps.sum(axis=0) / owner.reading.capacity_gbps).max()

    network = build_network([(0, 1), (1, 2)])
    owner = network.forwarders[1]
    network.send_traffic([0, 1, 2], 80)
    network.run_for(10)
    network.merge_generations(1, {0: network.send_traffic([0, 1, 2], rate_gbps)})
    topology = build_topology([(0, 1, 100, 1), (1, 2, 20, 1)])
    owner.set_config(build_router_config(topology, [0] * 3, 1), network.now_s)
    utilizations = []
    for _ in range(50):
        utilizations.append(get_utilization())
        network.run_for(0.1)
    assert max(utilizations) == pytest.approx(expected_utilization)

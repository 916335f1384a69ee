"""The guard beside many faults, on the scripted states of ``test_guard``."""

import random
from contextlib import suppress
from dataclasses import replace
from itertools import chain, combinations
from string import ascii_letters

import numpy as np
import pytest

from geltrun.model.errors import InputError
from geltrun.model.intent import IntentKind
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.model.shares import ShareMode
from geltrun.ops.operations import circuits, guard, impact
from geltrun.ops.operations.guard import Change
from geltrun.ops.operations.impact import Loss, check_connectivity
from geltrun.ops.operations.snapshot import Fault, FaultKind
from tests.ops.operations import test_guard
from tests.ops.operations.test_guard import SETTINGS, TOPOLOGY
from tests.simulated_sites import SimulatedSites, build_scenario

cluster, deployment = test_guard.cluster, test_guard.deployment


def add_circuits(cluster, site_pairs, capacity_gbps):
    """Return their links."""
    topology = cluster.deployments["old"].network.topology
    first_link = topology.link_count
    for link, sites in enumerate(site_pairs, first_link):
        topology = circuits.add_circuit(topology, f"X-{link}", sites, 1, capacity_gbps)
    cluster.deployments["old"] = circuits.replace_topology(cluster.deployments["old"], topology)
    return range(first_link, topology.link_count)


def test_many_harmless_link_failures_take_three_predictions(cluster, monkeypatch):
    def record_prediction(predictor, topology):
        topologies.append(topology)
        return predict_baseline(predictor, topology)

    topologies, predict_baseline = [], impact.Predictor.predict_baseline
    monkeypatch.setattr(impact.Predictor, "predict_baseline", record_prediction)
    cluster.fail_links(*add_circuits(cluster, [["s1", "s2"], ["s3", "s0"]] * 20, 10))
    cluster.check_drain(4)
    assert len(topologies) == 3


def test_one_harmful_combination_is_found_among_many_link_failures(cluster):
    links = add_circuits(cluster, [["s1", "s2"]] * 20, 10)
    cluster.fail_links(4, *links)
    add_circuits(cluster, [["s3", "s0"]], 10)
    cluster.check_change(Change(sites=frozenset([1])))
    cluster.fail_links(3, 4, *links)
    with pytest.raises(InputError, match=r"while link 3 is down, .* of all traffic"):
        cluster.check_change(Change(sites=frozenset([1])))


def test_change_is_refused_if_the_search_leaves_combinations_unpredicted(cluster, monkeypatch):
    """Most of the traffic of site 4 crosses site 3."""
    topology = circuits.set_capacity(circuits.set_capacity(TOPOLOGY, "5", 10), "6", 10)
    cluster.deployments["old"] = circuits.replace_topology(cluster.deployments["old"], topology)
    add_circuits(cluster, [["s3", "s4"]], 400)
    del cluster.states[3], cluster.states[4]
    cluster.fail_links(3, 4, 5, 6)
    cluster.check_drain(1)
    monkeypatch.setattr(guard, "MAX_BOUND_COUNT", 2)
    with pytest.raises(InputError, match=r"unknown: .*router-3 is down and router-4 is down"):
        cluster.check_drain(1)


def stop_outer_sites(outer_links, site_count):
    """Sites 0 to 3 are a ring. The next ``site_count`` sites send to site 2, and are down."""
    links = [(site, (site + 1) % 4) for site in range(4)] + outer_links
    links += [(4 + site_count + site, 2) for site in range(site_count)]  # for a majority
    names = sorted(ascii_letters)
    named_links = [(names[first], names[second], 400) for first, second in links]
    rates_gbps = {(names[4 + site], names[2]): 10 for site in range(site_count)}
    cluster = SimulatedSites(build_scenario(named_links, rates_gbps), training_sample_count=0)
    for router in range(4, 4 + site_count):
        cluster.stop_router(router)
    cluster.run_seconds(5)
    return cluster


def test_drain_is_checked_beside_many_stopped_routers():
    cluster = stop_outer_sites([(site, hub) for site in range(4, 16) for hub in (0, 1)], 12)
    cluster.build_guard(Change(frozenset([0]))).check_change()
    with pytest.raises(InputError, match="cut off site"):
        cluster.build_guard(Change(frozenset([4, 5]))).check_change()


@pytest.mark.xfail(strict=True, raises=InputError, reason="Each transit router doubles the search.")
def test_drain_is_checked_beside_many_stopped_routers_that_depend_on_each_other():
    links = [(site, hub) for site in range(4, 10) for hub in (0, 1, site + 6)]
    stop_outer_sites(links, 12).build_guard(Change(frozenset([0]))).check_change()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each cut link doubles the search.")
def test_loss_of_a_freeze_is_known_in_a_partition_of_many_narrow_links():
    cut_links = [(west, east, 10) for west in "abc" for east in "xyz"]
    inner_pairs = [pair for side in ("abc", "xyz") for pair in combinations(side, 2)]
    pairs = *inner_pairs, *(pair[::-1] for pair in inner_pairs), *zip("abc", "xyz", strict=True)
    links = cut_links + [(*pair, 400) for pair in inner_pairs]
    scenario = build_scenario(links, dict.fromkeys(pairs, 10), 2)
    cluster = SimulatedSites(scenario, training_sample_count=0, site_slice=(0, 0, 0, 1, 1, 1))
    for link in range(len(cut_links)):
        cluster.link_layer.set_link_failure(link, True)
    cluster.run_seconds(20)
    refusal = ""
    try:
        cluster.build_guard(Change(frozen_slice=1)).check_change()
    except InputError as error:
        refusal = str(error)
    assert "the loss is unknown" not in refusal


def test_link_between_stopped_routers_stays_down_until_both_have_returned(cluster):
    (link,) = add_circuits(cluster, [["s3", "s4"]], 400)
    del cluster.states[3], cluster.states[4]
    cluster.fail_links(3, 4, 5, 6)
    snapshot = cluster.build_snapshot()
    assert snapshot.faults == {Fault(FaultKind.ROUTER, site) for site in (3, 4)}
    model = snapshot.build_model("old", frozenset([Fault(FaultKind.ROUTER, 4)]))
    assert model.link_state.down_links == {5, 6, link}


def test_frozen_plan_is_unknown_if_its_router_lost_it_and_its_controller_is_down(cluster):
    cluster.write_flag(IntentKind.FREEZE, 0)
    cluster.controlled_slices, cluster.expired_routings[3] = [], None
    with pytest.raises(InputError, match="the frozen plan of router-3 is unknown"):
        cluster.check_drain(1)
    cluster.expired_routings[3] = Routing(NO_POLICIES, NO_ALLOWANCE)
    cluster.check_drain(1)


def test_no_share_is_held_once_a_freeze_has_ended(cluster):
    cluster.write_flag(IntentKind.FREEZE, 0)
    snapshot = cluster.build_snapshot()
    assert snapshot.faults == {Fault(FaultKind.FREEZE, 0)}
    assert snapshot.build_model("old", snapshot.faults).held_share.any()
    assert not snapshot.build_model("old", frozenset()).held_share.any()


def is_safe_in_every_combination(snapshot, change):
    fixed = snapshot.faults & {Fault(FaultKind.LINK, link) for link in change.links}
    faults = snapshot.faults - fixed
    with suppress(InputError):
        for subset in chain.from_iterable(combinations(faults, n) for n in range(len(faults) + 1)):
            before = snapshot.build_model("old", fixed.union(subset))
            after = before.add_drains(change.links, change.sites)
            check_connectivity(before, after)
            Loss.from_models([(before, after)]).check_limits()
        return True
    return False


@pytest.mark.parametrize("share_mode", list(ShareMode))
def test_search_agrees_with_the_prediction_of_every_combination(deployment, share_mode):
    def draw_case(generator):
        cluster = test_guard.Cluster(source)
        cluster.settings = replace(SETTINGS, share_mode=share_mode)
        cluster.controlled_slices = [index for index in (0, 1) if generator.random() < 0.8]
        for index in 0, 1:
            if generator.random() < 0.3:
                cluster.write_flag(IntentKind.FREEZE, index)
        links = generator.sample(range(topology.link_count), generator.randint(1, 3))
        if generator.random() < 0.3:
            del cluster.states[site := generator.randrange(5)]
            cluster.controller_plans[site] = source.safe_routings[site]
            links += topology.find_router_links(site)
        cluster.fail_links(*set(links))
        if generator.random() < 0.3:
            return cluster, Change(sites=frozenset([generator.randrange(3)]))
        return cluster, Change(frozenset([generator.randrange(topology.link_count)]))

    topology = circuits.add_circuit(TOPOLOGY, "X-7", ["s3", "s2"], 1, 150)
    topology = circuits.add_circuit(topology, "X-8", ["s4", "s1"], 1, 150)
    network = replace(deployment.network, slice_count=2, site_slice=np.int32([0, 0, 1, 0, 1]))
    source = replace(deployment, network=network, share=np.full((2, TOPOLOGY.arc_count), 0.5))
    source = circuits.recompute_safe_plans(circuits.replace_topology(source, topology))
    source, verdicts = replace(source, deployment_id="old"), []
    for seed in range(25):
        cluster, change = draw_case(random.Random(seed))
        is_approved = False
        with suppress(InputError):
            cluster.check_change(change)
            is_approved = True
        assert is_approved == is_safe_in_every_combination(cluster.build_snapshot(), change), seed
        verdicts.append(is_approved)
    assert 3 <= sum(verdicts) <= 22

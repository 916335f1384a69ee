"""The report's baselines agree with an independent linear program on random networks.

``python -m tests.lab.evaluation.test_optimum_against_highs 0 500`` checks a range of seeds.
"""

import dataclasses
import itertools
import random
import sys
import tempfile
import traceback
from pathlib import Path

import numpy as np
import pytest
from msgspec import UNSET
from pytest import approx

from geltrun.model import events
from geltrun.model.classes import CLASS_NAMES, TrafficClass
from geltrun.model.deployment import Deployment, Network, PlanningModel
from geltrun.model.ingress import split_demands
from geltrun.model.link_state import LinkState
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, ForwardingKind, Routing
from geltrun.model.policy import CeilingRule, ExclusionRule, OperatorPolicy, SitePairs
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.topology import Routers, Topology
from geltrun.model.traffic import TrafficSeries
from tests.lab.evaluation.reference_optimum import Exclusion, Link, ReferenceNetwork
from tests.recorded_runs import CYCLE_S, RecordedRun

TAGS = "subsea", "leased"
TOLERANCE = 1e-3  # five times the gap at which a solve aims


def generate_network(seed):
    """The routers are shuffled, so that their indexes are unrelated to those of their sites."""
    rng = random.Random(seed)

    def sample(population, max_count):
        return set(rng.sample(list(population), rng.randint(0, min(max_count, len(population)))))

    sites = list("abcdef"[: rng.randint(3, 6)])
    site_routers = [[f"{site}{i}" for i in range(rng.randint(1, 3))] for site in sites]
    routers = sorted(itertools.chain(*site_routers), key=lambda _: rng.random())
    ends = [pair for each in site_routers for pair in itertools.pairwise(each)]
    ends += [tuple(map(rng.choice, pair)) for pair in itertools.pairwise(site_routers)]
    ends += [rng.sample(routers, 2) for _ in range(rng.randint(1, len(routers) + 2))]
    links = []
    for source, target in ends:
        capacity_gbps = rng.choice([10.0, 40.0, 100.0, 400.0])
        reverse_gbps = capacity_gbps if rng.random() < 0.8 else rng.choice([10.0, 100.0])
        tag = rng.choice([None] * 8 + [*TAGS])
        links.append(Link(source, target, capacity_gbps, reverse_gbps, tag))
    classes = rng.choice([CLASS_NAMES, ["default"]])
    pairs = rng.sample(list(itertools.product(sites, sites)), rng.randint(3, 9))
    rates_gbps = {
        (*pair, name): round(rng.lognormvariate(3, 1), 1) for pair in pairs for name in classes
    }
    return ReferenceNetwork(
        {router: router[0] for router in routers},
        links,
        rates_gbps,
        site_tags={site: rng.choice(TAGS) for site in sorted(sample(sites, 1))},
        hard_ceilings={tag: rng.uniform(0.4, 1) for tag in (None, *TAGS) if rng.random() < 0.3},
        exclusions=[
            Exclusion(tag, tuple(rng.sample(CLASS_NAMES, rng.randint(1, 3))), site)
            for tag in TAGS
            for site in rng.choice([[], [], [None], [rng.choice(sites)]])
        ],
        failed_links=sample(range(len(links)), 2),
        failed_routers=sample(routers, 1),
        drained_links=sample(range(len(links)), 1),
        drained_routers=sample(routers, 3),
        drained_sites=sample(sites, 1),
    )


def build_topology(reference):
    routers, sites = tuple(reference.router_sites), sorted(set(reference.router_sites.values()))
    source, target, capacity_gbps, reverse_gbps, link_tags = zip(*reference.links, strict=True)

    def list_members(tags):
        members = {tag: tuple(i for i, each in enumerate(tags) if each == tag) for tag in TAGS}
        return {tag: indexes for tag, indexes in members.items() if indexes}

    topology = Topology(
        tuple(sites),
        *np.full((2, len(sites)), np.nan),
        *(np.int32([*map(routers.index, each)]) for each in (source, target)),
        np.array(capacity_gbps, float),
        np.ones(len(source)),
        routers=Routers(routers, np.int32([*map(sites.index, reference.router_sites.values())])),
        link_tags=list_members(link_tags),
        site_tags=list_members(list(map(reference.site_tags.get, sites))),
    )
    return topology.replace_capacity(np.array([capacity_gbps, reverse_gbps], float).T)


def build_policy(reference):
    ceilings = (
        CeilingRule(ceiling, is_hard=True, tags=(tag,) if tag else ())
        for tag, ceiling in reference.hard_ceilings.items()
    )
    exclusions = (
        ExclusionRule(
            (tag,),
            tuple(TrafficClass(CLASS_NAMES.index(name)) for name in classes),
            SitePairs((site,) if site else ()),
        )
        for tag, classes, site in reference.exclusions
    )
    return OperatorPolicy(tuple(ceilings), tuple(exclusions))


def build_traffic(reference, topology):
    get_site = topology.get_site_index
    rows = sorted(
        (get_site(source), get_site(target), CLASS_NAMES.index(name), rate_gbps)
        for (source, target, name), rate_gbps in reference.rates_gbps.items()
    )
    source, target, classes, rate_gbps = zip(*rows, strict=True)
    options = [np.int8(classes)] if len(set(classes)) > 1 else []
    rate_gbps = np.array([rate_gbps] * 2)
    return TrafficSeries(np.int32(source), np.int32(target), rate_gbps, 0.0, CYCLE_S, *options)


def record_run(directory, reference):
    """Cycle 0 is intact. Cycle 1 has the failures and the drains, and a warm start from cycle 0."""
    topology, run = build_topology(reference), RecordedRun(directory, [[0, 0]] * 2)
    traffic, routers = build_traffic(reference, topology), range(topology.router_count)
    faults = tuple(Fault(FaultKind.LINK_DOWN, link, 1) for link in sorted(reference.failed_links))
    run.scenario = Scenario(topology, traffic, traffic, slice_count=1, faults=faults)
    network = Network(topology, 1, np.zeros(len(routers), np.int32), len(routers), 100)
    demands = split_demands(traffic.get_demands(0), topology)
    run.deployment = Deployment(
        "test",
        dataclasses.replace(network, operator_policy=build_policy(reference) or UNSET),
        np.ones((1, topology.arc_count)),
        PlanningModel(demands, np.zeros(len(demands.source)), NO_POLICIES.paths, np.zeros(0, bool)),
        (Routing(NO_POLICIES, NO_ALLOWANCE),) * len(routers),
    )
    withdrawn = frozenset(map(topology.get_router_index, reference.drained_routers))
    drained = withdrawn.union(
        *(topology.find_site_routers(topology.get_site_index(s)) for s in reference.drained_sites)
    )
    targets = reference.drained_links, drained, (), withdrawn
    run.events.clear()
    for router in routers:
        run.log_router(router, events.RouterStarted(-5, True, 0, ""))
        run.log_router(router, events.ForwardingChanged(-5, ForwardingKind.SAFE, 0, NO_POLICIES))
        run.log_router(router, events.IntentChanged(CYCLE_S, *map(tuple, map(sorted, targets))))
    down_links = set(reference.failed_links)
    for router in map(topology.get_router_index, reference.failed_routers):
        run.log_fault(FaultKind.ROUTER_PAUSE, router, CYCLE_S)
        down_links.update(topology.find_router_links(router))
    links = frozenset(down_links), frozenset(reference.drained_links)
    is_in_service = LinkState(*links, withdrawn_routers=withdrawn).find_routers_in_service(topology)
    move = events.IngressChanged(CYCLE_S, CYCLE_S, tuple(routers), tuple(is_in_service.tolist()))
    run.events["supervisor"].append(move)
    for cycle in range(2):
        run.log_controller(0, events.DemandEstimated(cycle * CYCLE_S, cycle, demands))
    return run


def check_baselines(directory, reference):
    """Return the optimum's relative error.

    The estimates are exact, so the central baseline is optimal too if it needs no rate limit.
    """
    cycle = record_run(directory, reference).compute_report(worker_count=1).cycles[1]
    expected_gbps = reference.solve_optimum(CLASS_NAMES)
    tolerance_gbps = TOLERANCE * expected_gbps + 1e-6
    assert cycle.offered_gbps == approx(sum(reference.rates_gbps.values()))
    assert expected_gbps - 1e-5 <= cycle.optimum_gbps <= expected_gbps + tolerance_gbps
    assert cycle.central_gbps <= expected_gbps + tolerance_gbps
    if cycle.classes:
        class_gbps = np.cumsum([cycle.classes[name].optimum_gbps for name in CLASS_NAMES])
        expected_class_gbps = [reference.solve_optimum(CLASS_NAMES[:count]) for count in (1, 2, 3)]
        assert class_gbps == approx(expected_class_gbps, abs=tolerance_gbps)
    if expected_gbps == approx(reference.sum_connected_traffic()):
        assert cycle.central_gbps == approx(expected_gbps, abs=tolerance_gbps)
    return cycle.optimum_gbps / expected_gbps - 1 if expected_gbps else 0.0


@pytest.mark.parametrize("seed", range(40))
def test_the_baselines_of_a_random_network_are_those_of_the_reference(tmp_path, seed):
    check_baselines(tmp_path, generate_network(seed))


def test_the_baselines_cross_a_drained_router_that_is_its_siblings_only_exit(tmp_path):
    links = [Link("s1", "s2", 400, 400), Link("s1", "a", 400, 400), Link("s2", "a", 400, 400)]
    router_sites, rates_gbps = {"s1": "s", "s2": "s", "a": "a"}, {("s", "a", "default"): 200}
    reference = ReferenceNetwork(
        router_sites, links, rates_gbps, failed_links={2}, drained_routers={"s1"}
    )
    assert reference.solve_optimum(CLASS_NAMES) == approx(200)
    check_baselines(tmp_path, reference)


if __name__ == "__main__":
    errors = {}
    for seed in range(*map(int, sys.argv[1:])):
        with tempfile.TemporaryDirectory() as name:
            try:
                errors[seed] = check_baselines(Path(name), generate_network(seed))
            except AssertionError as error:
                print(f"seed {seed} differs: {traceback.extract_tb(error.__traceback__)[-1].line}")
    print(f"{len(errors)} networks agree; the largest error is {max(errors.values()):.4%}")

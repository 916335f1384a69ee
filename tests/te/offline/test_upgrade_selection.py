"""The cheapest circuits that survive a sweep: by hand, against HiGHS, and through the command."""

import json
import os
from collections import Counter
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from benchmarks.upgrades import (
    KINDS,
    build_random_case,
    compute_worst_loss,
    solve_arc_flow_program,
)
from geltrun import api
from geltrun.cli.main import main
from geltrun.model.policy import CeilingRule, ExclusionRule, LatencyRule, OperatorPolicy, SitePairs
from geltrun.te.offline import upgrade_selection, what_if
from geltrun.te.operator_policy import check_operator_policy
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.ops.operations.test_router_drain import build_ladder
from tests.topologies import build_topology

SEEDS = range(100, 100 + int(os.environ.get("UPGRADE_SEED_COUNT", "10")))
# The direct bundle has 400 Gbps. Its only detour has 100 Gbps on both hops.
DETOUR = build_topology([(0, 1, 400, 1), (0, 2, 100, 1), (2, 1, 100, 1)])
# Two detours, through s2 and through s3.
DIAMOND = build_topology(
    [(0, 1, 400, 1), (0, 2, 100, 1), (2, 1, 100, 1), (0, 3, 100, 2), (3, 1, 100, 2)]
)


def select_upgrades(topology, rate_gbps, kinds="bundle", **options):
    """Return the plan, and the number of circuits by their ends."""
    plan = api.select_upgrades(topology, api.build_demands(topology, rate_gbps), kinds, **options)
    return plan, dict(Counter(f"{each.source}-{each.target}" for each in plan.circuits))


def is_complete(plan):
    return not (plan.baseline_lost_gbps or plan.remaining_failures or plan.disconnecting_failures)


@pytest.mark.parametrize("seed", SEEDS)
def test_upgrades_remove_every_loss_within_five_percent_of_the_least_cost(seed):
    topology, demands, candidates = build_random_case(seed, max_site_count=7)
    plan = api.select_upgrades(topology, demands, KINDS, candidates=candidates)
    least_cost = solve_arc_flow_program(topology, demands, candidates)
    assert plan.min_cost <= (1 + 1e-6) * least_cost
    assert (1 - 1e-6) * least_cost <= plan.cost <= 1.05 * least_cost
    assert compute_worst_loss(api.append_circuits(topology, plan.circuits), demands) == 0


def test_upgrades_end_once_no_circuit_may_be_removed(monkeypatch):
    monkeypatch.setattr(upgrade_selection, "MAX_RELAXED_ROUNDS", 1)
    monkeypatch.setattr(upgrade_selection, "MAX_FREE_ROUNDS", 1)
    monkeypatch.setattr(upgrade_selection, "MAX_TESTED_COUNT", 2)
    topology, demands, candidates = build_random_case(1)
    plan = api.select_upgrades(topology, demands, KINDS, candidates=candidates)
    assert plan.min_cost <= solve_arc_flow_program(topology, demands, candidates) <= plan.cost
    assert compute_worst_loss(api.append_circuits(topology, plan.circuits), demands) == 0


@pytest.mark.parametrize(("rate_gbps", "count"), [(100, 0), (100.001, 1), (300, 2), (300.001, 3)])
def test_a_new_circuit_fails_with_its_bundle(rate_gbps, count):
    plan, counts = select_upgrades(DETOUR, {("s0", "s1"): rate_gbps}, ["bundle", "site"])
    assert counts == ({"s0-s2": count, "s2-s1": count} if count else {})
    assert plan.cost == 200 * count
    assert is_complete(plan)


def test_the_baseline_loses_nothing_either():
    plan, counts = select_upgrades(DETOUR, {("s0", "s1"): 850}, [])
    assert (counts, plan.baseline_lost_gbps) == ({"s0-s1": 1}, 0)


def test_a_circuit_outside_the_failed_group_is_selected():
    topology = replace(DETOUR, risk_groups={"duct": (0,)})
    candidates = [
        api.Circuit("s0", "s1", 400, 1, cost=1, groups=("duct",)),
        api.Circuit("s0", "s1", 400, 9, cost=5),
    ]
    plan, _ = select_upgrades(topology, {("s0", "s1"): 300}, "group", candidates=candidates)
    assert plan.circuits == (replace(candidates[1], circuit_id="upgrade-1"),)


def test_a_new_route_reconnects_a_spur():
    topology, rate_gbps = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)]), {("s1", "s2"): 30}
    plan, counts = select_upgrades(topology, rate_gbps, ["bundle", "site"])
    assert (counts, [each.name for each in plan.disconnecting_failures]) == ({}, ["s1 - s2"])
    candidates = [api.Circuit("s0", "s2", 20, 1, cost=1)]
    plan, counts = select_upgrades(topology, rate_gbps, ["bundle", "site"], candidates=candidates)
    assert counts == {"s0-s2": 2}
    assert is_complete(plan)


def test_candidates_that_do_not_suffice_remove_what_they_can():
    candidates = [api.Circuit("s0", "s2", 100, 1, cost=1)]
    topology = build_topology([(0, 1, 400, 1), (0, 2, 100, 1), (2, 1, 200, 1)])
    plan, counts = select_upgrades(topology, {("s0", "s1"): 350}, candidates=candidates)
    assert counts == {"s0-s2": 1}
    [failure] = plan.remaining_failures
    assert (failure.name, failure.lost_gbps) == ("s0 - s1", pytest.approx(150))


@pytest.mark.parametrize(("name", "count"), [("interactive", 1), ("default", 2), ("bulk", 3)])
def test_only_the_chosen_and_higher_classes_survive(name, count):
    """Default traffic would fit two circuits, but the floor of bulk traffic precedes it."""
    rate_gbps = {("s0", "s1", "interactive"): 150, ("s0", "s1"): 49, ("s0", "s1", "bulk"): 150}
    plan, counts = select_upgrades(DETOUR, rate_gbps, classes=name)
    assert counts == {"s0-s2": count, "s2-s1": count}
    assert plan.classes[-1] == name
    assert is_complete(plan)


def test_upgrades_make_room_for_traffic_that_a_latency_bound_displaces():
    """Without the bound, interactive traffic would take the detour and leave s0 - s1 to bulk."""
    topology = build_topology([(0, 1, 100, 1), (0, 2, 100, 50), (2, 1, 100, 50), (3, 0, 100, 1)])
    topology = replace(topology, link_tags={"long": (1,)})
    policy = OperatorPolicy(exclusions=(ExclusionRule(("long",), (api.TrafficClass.BULK,)),))
    rate_gbps = {("s0", "s1", "interactive"): 10, ("s3", "s1", "bulk"): 91, ("s2", "s0"): 90}
    options = {"policy": policy, "latency_bound": api.LatencyBound(100, 1000)}
    assert select_upgrades(topology, rate_gbps, [], **options)[1] == {}
    plan, counts = select_upgrades(topology, rate_gbps, [], policy=policy)
    assert counts == {"s0-s1": 1}
    assert is_complete(plan)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, {"s0-s2": 1, "s2-s1": 1}),
        ({"max_utilization": 0.75}, {"s0-s2": 2, "s2-s1": 2}),
        ({"policy": OperatorPolicy((CeilingRule(0.75, is_hard=True),))}, {"s0-s2": 2, "s2-s1": 2}),
        ({"policy": OperatorPolicy((CeilingRule(0.75),))}, {"s0-s2": 1, "s2-s1": 1}),
        (
            {"policy": OperatorPolicy(exclusions=(ExclusionRule(("leased",)),))},
            {"s0-s3": 2, "s3-s1": 2},
        ),
        ({"down_bundles": [("s0", "s2")]}, {"s0-s3": 2, "s3-s1": 2}),
        ({"down_routers": ["s2"]}, {"s0-s3": 2, "s3-s1": 2}),
        ({"down_links": [1]}, {"s0-s2": 2, "s2-s1": 1}),
        ({"drained_sites": ["s2"]}, {"s0-s3": 2, "s3-s1": 2}),
    ],
)
def test_upgrades_obey_the_policy_and_the_what_if(options, expected):
    topology = replace(DIAMOND, link_tags={"leased": (1,)})
    candidates = api.list_circuits(topology, np.array([9, 1, 1, 2, 2]))
    plan, counts = select_upgrades(topology, {("s0", "s1"): 280}, candidates=candidates, **options)
    assert counts == expected
    assert is_complete(plan)


@pytest.mark.parametrize(
    ("group", "options"), [("other", {"down_groups": ["duct"]}), ("duct", {"down_links": [0]})]
)
def test_a_candidate_is_discarded_only_if_the_what_if_names_its_risk(group, options):
    """The failed circuit is the only one of its bundle and of its group."""
    topology = replace(DETOUR, risk_groups={"duct": (0,)})
    candidates = [api.Circuit("s0", "s1", 400, 1, cost=1, groups=(group,))]
    rate_gbps = {("s0", "s1"): 280}
    plan, counts = select_upgrades(topology, rate_gbps, "site", candidates=candidates, **options)
    assert counts == {"s0-s1": 1}
    assert is_complete(plan)


def test_a_candidate_in_a_failed_group_is_discarded():
    topology = replace(DETOUR, risk_groups={"duct": (0,)})
    candidates = [api.Circuit("s0", "s1", 400, 1, cost=1, groups=("duct",))]
    options = {"candidates": candidates, "down_groups": ["duct"]}
    plan, _ = select_upgrades(topology, {("s0", "s1"): 280}, "site", **options)
    assert plan.baseline_lost_gbps == pytest.approx(180)


@pytest.mark.parametrize(
    ("max_latency_ms", "expected_cost", "expected_min_cost"),
    [(25, 20, 20), (45, 11, 2), (65, 2, 2)],
)
def test_no_upgrade_puts_a_latency_rule_out_of_reach(
    max_latency_ms, expected_cost, expected_min_cost
):
    """Each of two hops of 10 ms needs a circuit. A cheap one takes 30 ms."""
    topology = build_topology([(0, 1, 100, 10), (1, 2, 100, 10)])
    candidates = [
        api.Circuit(*ends, 100, latency_ms, cost)
        for ends in (("s0", "s1"), ("s1", "s2"))
        for latency_ms, cost in ((10, 10), (30, 1))
    ]
    policy = OperatorPolicy(latency_bounds=(LatencyRule(max_latency_ms),))
    rate_gbps = {("s0", "s2", "interactive"): 150}
    plan, _ = select_upgrades(topology, rate_gbps, "site", candidates=candidates, policy=policy)
    assert (plan.cost, plan.min_cost) == pytest.approx((expected_cost, expected_min_cost), rel=1e-3)
    assert plan.baseline_lost_gbps == 0
    check_operator_policy(policy, api.append_circuits(topology, plan.circuits), has_classes=True)


def test_a_latency_rule_discards_no_candidate_that_is_as_fast_as_its_bundle():
    """Each of four hops needs a circuit. Any two of the three cheap ones break the rule."""
    topology = build_topology([(site, site + 1, 100, 10) for site in range(4)])
    candidates = api.list_circuits(topology)
    candidates += [replace(each, latency_ms=30, cost=1) for each in candidates[1:]]
    policy = OperatorPolicy(latency_bounds=(LatencyRule(65, SitePairs(("s0",), ("s4",))),))
    rate_gbps = {("s0", "s4", "interactive"): 150}
    plan, _ = select_upgrades(topology, rate_gbps, "site", candidates=candidates, policy=policy)
    assert (plan.baseline_lost_gbps, plan.cost) == (0, 301)
    check_operator_policy(policy, api.append_circuits(topology, plan.circuits), has_classes=True)


def build_protected_hub(site_count, has_short_detour):
    """Site 0 reaches all others in one duct. A chain joins them, and protects the pair (0, 1)."""
    sites = [0, *range(2, site_count), 1]
    links = [(0, site, 400, 1) for site in range(1, site_count)]
    links += [(*ends, 100, 1) for ends in pairwise(sites)]
    links += [(0, 1, 10, 1)] * has_short_detour
    return replace(build_topology(links), risk_groups={"duct": tuple(range(site_count - 1))})


def test_the_default_segment_depth_fits_the_only_detour_of_a_group():
    topology, rate_gbps = build_protected_hub(15, has_short_detour=False), {("s0", "s1"): 150}
    plan, _ = select_upgrades(topology, rate_gbps, "group")
    assert is_complete(plan)
    upgraded = api.append_circuits(topology, plan.circuits)
    demands = api.build_demands(upgraded, rate_gbps)
    history = demands.build_series(demands.rate_gbps[None], 0, 300)
    deployment = provision_deployment(upgraded, history, ProvisionSettings(1))
    assert deployment.network.max_segment_depth == 14
    result = api.plan_traffic(upgraded, demands, deployment=deployment, down_groups="duct")
    assert result.summary.carried_gbps == pytest.approx(150)


@pytest.mark.parametrize(("rate_gbps", "expected_count"), [(50, 4), (150, 14)])
def test_upgrades_do_not_rely_on_a_path_beyond_the_default_segment_depth(rate_gbps, expected_count):
    """The chain has 14 hops, and the ring that it forms with the short detour needs only 7."""
    topology = build_protected_hub(15, has_short_detour=True)
    demands = api.build_demands(topology, {("s0", "s1"): rate_gbps})
    candidates = [replace(e, cost=1) for e in api.list_circuits(topology)]
    failures = api.sweep_failures(topology, demands, "group")
    plan = api.select_upgrades(topology, demands, "group", candidates=candidates, failures=failures)
    assert is_complete(plan)
    assert [(e.target, e.capacity_gbps) for e in plan.circuits] == [("s1", 10)] * expected_count


@pytest.mark.parametrize("ends", [("s0", "s2"), ("s2", "s3")], ids=["existing", "new"])
def test_a_candidate_whose_tag_would_exclude_other_circuits_is_refused(ends):
    topology = replace(DIAMOND, link_tags={"satellite": (3,)})
    policy = OperatorPolicy(exclusions=(ExclusionRule(("satellite",)),))
    candidates = [
        api.Circuit(*ends, 100, 1, cost=5),
        api.Circuit(*reversed(ends), 100, 1, cost=1, tags=("satellite",)),
    ]
    with pytest.raises(api.InputError, match="has the policy's tag 'satellite'"):
        select_upgrades(topology, {("s0", "s1"): 150}, candidates=candidates, policy=policy)


def test_a_candidate_may_have_the_tags_of_its_bundle_and_tags_that_no_rule_names():
    topology = replace(DETOUR, link_tags={"leased": (1,)})
    policy = OperatorPolicy((CeilingRule(0.5, is_hard=True, tags=("leased",)),))
    candidates = [
        api.Circuit("s0", "s2", 100, 1, cost=2, tags=("leased",)),
        api.Circuit("s0", "s2", 100, 1, cost=1),
        api.Circuit("s2", "s1", 100, 1, cost=1, tags=("buried",)),
    ]
    plan, counts = select_upgrades(
        topology, {("s0", "s1"): 140}, candidates=candidates, policy=policy
    )
    assert counts == {"s0-s2": 2, "s2-s1": 1}
    assert is_complete(plan)


def test_upgrades_survive_the_failure_of_a_router():
    topology, rate_gbps = build_ladder((400, 10)), {("a", "b"): 35}
    plan, counts = select_upgrades(topology, rate_gbps, "router")
    assert counts == {"a2-b2": 2}
    upgraded = api.append_circuits(topology, plan.circuits)
    assert compute_worst_loss(upgraded, api.build_demands(topology, rate_gbps), "router") == 0


@pytest.mark.parametrize("share_mode", ["static", "dynamic"])
def test_upgrades_remove_the_loss_of_a_deployment(share_mode):
    topology, demands, _ = build_random_case(12)
    history = demands.build_series(demands.rate_gbps[None], 0.0, 300.0)
    deployment = provision_deployment(topology, history, ProvisionSettings(2, 4, worker_count=1))
    options = {"deployment": deployment, "share_mode": share_mode}
    assert compute_worst_loss(topology, demands, **options) > 1
    plan = api.select_upgrades(topology, demands, KINDS, **options)
    upgraded = api.append_circuits(topology, plan.circuits)
    assert compute_worst_loss(upgraded, demands, **options) == 0


def test_a_deployment_can_gain_a_new_route():
    demands = api.build_demands(DIAMOND, {("s0", "s1"): 50, ("s2", "s1"): 130})
    history = demands.build_series(demands.rate_gbps[None], 0.0, 300.0)
    deployment = provision_deployment(DIAMOND, history, ProvisionSettings(2, 4, worker_count=1))
    candidates = [api.Circuit("s2", "s3", 100, 1, cost=1)]
    plan = api.select_upgrades(
        DIAMOND, demands, "bundle", candidates=candidates, deployment=deployment
    )
    assert len(plan.circuits) == 1
    assert is_complete(plan)


def test_worker_processes_select_the_same_circuits(monkeypatch):
    topology, demands, candidates = build_random_case(14)
    expected = api.select_upgrades(topology, demands, candidates=candidates)
    monkeypatch.setattr(what_if, "MIN_WORK_PER_WORKER", 1)
    assert api.select_upgrades(topology, demands, candidates=candidates, worker_count=2) == expected


@pytest.fixture
def run_plan(tmp_path, capsys, monkeypatch):
    """The detour through D cannot grow, since one of its links has no cost."""
    monkeypatch.chdir(tmp_path)
    rows = (
        "A,B,400,1,900,",
        "A,C,100,1,500,",
        "C,B,100,1,500,",
        "A,=D,100,2,1000,x",
        "=D,B,100,2,,",
    )
    (tmp_path / "links.csv").write_text(
        "\n".join(["source,target,capacity_gbps,latency_ms,Cost,srlg", *rows])
    )
    (tmp_path / "traffic.csv").write_text("source,target,rate_gbps\nA,B,380")

    def run_command(*options, network="links.csv", expected_status=0):
        traffic = ["--traffic=traffic.csv"] * network.endswith(".csv")
        capsys.readouterr()
        assert main(["plan", network, *traffic, *options]) == expected_status
        return capsys.readouterr()[expected_status != 0]

    return run_command


def test_the_command_lists_the_circuits_and_writes_a_network_that_loses_nothing(run_plan, tmp_path):
    assert "No upgrade" in run_plan("--upgrades")
    text = " ".join(run_plan("--sweep", "--upgrades", "--output=upgraded").split())
    assert "A - C 2 100.00 1 500.00 C - B 2 100.00 1 500.00" in text
    assert "These 4 circuits cost 2,000.00; the lower bound is 2,000.00. With them, no" in text
    assert "\n=D" not in (tmp_path / "upgraded" / "links.csv").read_text()
    result = json.loads(run_plan("--sweep", "--upgrades", "--json", network="upgraded"))
    assert all(each["lost_gbps"] == each["unreachable_gbps"] for each in result["failures"])
    assert result["upgrade_plan"]["circuits"] == []
    options = "--sweep", "--upgrades", "--json", "--load=1.1"
    circuits = json.loads(run_plan(*options, network="upgraded"))["upgrade_plan"]["circuits"]
    assert {each["circuit_id"] for each in circuits} == {"upgrade-5", "upgrade-6"}


def test_import_keeps_the_costs_and_leaves_out_a_column_of_text(run_plan, tmp_path):
    for expected_text in "cost 2,000.00", "add 400.00 Gbps":
        assert main(["import", "links.csv", "scenario", "--traffic=traffic.csv"]) == 0
        assert expected_text in run_plan("--sweep", "--upgrades", network="scenario")
        path = tmp_path / "links.csv"
        path.write_text(path.read_text().replace("900", "high"))
    assert "A > B" in run_plan()
    assert "cost is 'high'" in run_plan("--sweep", "--upgrades", expected_status=2)
    assert "add 400.00 Gbps" in run_plan("--sweep", "--upgrades", "--column=cost=")


def test_the_command_takes_candidates_and_a_circuit_size(run_plan, tmp_path):
    assert "These 2 circuits cost 4,000.00" in run_plan("--sweep", "--upgrades=400")
    (tmp_path / "quotes.csv").write_text("From,To,Speed,Delay ms,cost\nC,A,200G,1,7\nC,B,200G,1,8")
    assert "2 circuits cost 15.00" in run_plan("--sweep", "--upgrades", "--candidates=quotes.csv")


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ("--upgrades --output=out", "--output needs --sweep and --upgrades"),
        ("--sweep --survive bulk", "--survive needs"),
        ("--sweep --upgrades --survive interactive", "no class interactive"),
        ("--sweep --upgrades --output=.", "geltrun did not write it"),
        ("--sweep --upgrades --candidates=quotes.csv", "between 'A' and 'Z': site 'Z'"),
        ("--sweep --upgrades=1e-6", "expected larger candidates"),
        ("--time=5m", "needs a cluster's directory"),
    ],
)
def test_the_command_refuses_invalid_input(run_plan, tmp_path, options, expected_text):
    (tmp_path / "quotes.csv").write_text("source,target,capacity_gbps,latency_ms\nA,Z,1,1")
    assert expected_text in run_plan(*options.split(), expected_status=2)


@pytest.mark.parametrize("changes", [{"cost": -1}, {"capacity_gbps": np.nan}, {"target": "s0"}])
def test_an_invalid_candidate_is_refused(changes):
    candidate = replace(api.Circuit("s0", "s1", 100, 1, cost=1), **changes)
    with pytest.raises(api.InputError, match="the candidate circuit between 's0'"):
        select_upgrades(DETOUR, {("s0", "s1"): 1}, candidates=[candidate])

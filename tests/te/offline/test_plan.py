import json
from collections import Counter
from itertools import pairwise

import pytest

from geltrun import api
from geltrun.cli.main import main
from tests.topologies import build_topology

# A bundle of two links from s0 to s1, a detour through s2, and the isolated site s3.
TOPOLOGY = build_topology([(0, 1, 10, 1), (1, 0, 10, 1), (0, 2, 10, 5), (2, 1, 10, 5)], 4)


@pytest.mark.parametrize(
    ("options", "direct_gbps", "detour_gbps"),
    [
        ({}, 15, 0),
        ({"down_links": [1]}, 10, 5),
        ({"down_links": api.find_links(TOPOLOGY, "s1", "s0")}, 0, 10),
        ({"down_links": api.find_links(TOPOLOGY, "s1")}, 0, 0),
        ({"down_links": range(4)}, 0, 0),
        ({"load": 1.6}, 20, 4),
        ({"load": 3}, 20, 10),
        ({"max_utilization": 0.6}, 12, 3),
    ],
)
def test_traffic_takes_the_detour_only_when_required(options, direct_gbps, detour_gbps):
    demands = api.build_demands(TOPOLOGY, {("s0", "s1"): 15})
    (demand,) = api.plan_traffic(TOPOLOGY, demands, **options).demands
    flow_gbps = Counter({path.sites: path.fraction * demand.carried_gbps for path in demand.paths})
    assert flow_gbps["s0", "s1"] == pytest.approx(direct_gbps, abs=0.2)
    assert flow_gbps["s0", "s2", "s1"] == pytest.approx(detour_gbps, abs=0.2)
    assert demand.carried_gbps == pytest.approx(direct_gbps + detour_gbps)


def test_unreachable_traffic_is_reported_and_the_rest_is_carried():
    rate_gbps = {("s0", "s1"): 4, ("s0", "s3"): 2, ("s1", "s1"): 9, ("s2", "s0"): 0}
    summary = api.plan_traffic(TOPOLOGY, api.build_demands(TOPOLOGY, rate_gbps)).summary
    assert list(vars(summary).values()) == pytest.approx([6, 4, 2, 4, 0.2, 1])


def test_an_empty_matrix_gives_an_empty_plan():
    plan = api.plan_traffic(TOPOLOGY, api.build_demands(TOPOLOGY, {}))
    assert (plan.demands, plan.summary.max_utilization) == ((), 0)


def test_a_very_small_link_is_used_in_full():
    topology = build_topology([(0, 1, 0.01, 1), (1, 2, 1e5, 1)])
    plan = api.plan_traffic(topology, api.build_demands(topology, {("s0", "s2"): 0.02}))
    assert plan.summary.carried_gbps == pytest.approx(0.01)


def test_json_link_loads_follow_from_the_splits_and_are_near_the_bound(tmp_path, capsys):
    assert main(["generate", "small", str(tmp_path)]) == 0
    capsys.readouterr()
    assert main(["plan", str(tmp_path), "--json", "--load=2", "--fail-site=paris"]) == 0
    plan = json.loads(capsys.readouterr().out)
    load_gbps = Counter()
    for demand in plan["demands"]:
        for path in demand["paths"]:
            assert "paris" not in path["sites"]
            for arc in pairwise(path["sites"]):
                load_gbps[arc] += path["fraction"] * demand["carried_gbps"]
    for link in plan["links"]:
        assert link["load_gbps"] == pytest.approx(load_gbps[link["source"], link["target"]])
        assert link["load_gbps"] <= link["capacity_gbps"] * (1 + 1e-9)
    summary = plan["summary"]
    assert summary["offered_gbps"] == pytest.approx(2 * plan["baseline"]["offered_gbps"])
    assert 0.99 < summary["carried_gbps"] / summary["upper_bound_gbps"] <= 1 + 1e-9


@pytest.mark.parametrize(
    ("option", "exit_status", "expected"),
    [
        ("--fail-link=0", 0, "what-if"),
        ("--fail-link=96", 2, "link is 96"),
        ("--fail-site=rome", 2, "'rome'"),
        ("--cycle=12", 2, "--cycle is 12"),
        ("--max-utilization=80", 2, "max_utilization is 80"),
    ],
)
def test_command_reports_its_outcome(tmp_path, capsys, option, exit_status, expected):
    assert main(["generate", "small", str(tmp_path)]) == 0
    assert main(["plan", str(tmp_path), option]) == exit_status
    assert expected in "".join(capsys.readouterr())

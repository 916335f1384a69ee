"""Sweeps, upgrades and predictions for a deployment, on cases that are solved by hand."""

import json
from dataclasses import replace

import numpy as np
import pytest

from geltrun import api
from geltrun.cli.main import main
from geltrun.cli.plan_text import format_upgrades
from geltrun.model.formatting import format_number
from geltrun.model.link_state import LinkState
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import write_deployment
from geltrun.te.offline import what_if
from geltrun.te.offline.prediction import Predictor
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.topologies import build_topology

# A bundle of two links from s0 to s1, a detour through s2, and the spur s3.
TOPOLOGY = replace(
    build_topology([(0, 1, 10, 1), (1, 0, 10, 1), (0, 2, 10, 5), (2, 1, 10, 5), (1, 3, 10, 1)]),
    risk_groups={"duct": (0, 2)},
)
DEMANDS = api.build_demands(TOPOLOGY, {("s0", "s1"): 15, ("s1", "s3"): 2})
SERIES = TrafficSeries(DEMANDS.source, DEMANDS.target, DEMANDS.rate_gbps[None], 0.0, 300.0)
SCENARIO = Scenario(TOPOLOGY, SERIES, SERIES, 2)


@pytest.fixture(scope="module")
def deployment():
    return provision_deployment(TOPOLOGY, SERIES, ProvisionSettings(2, 4, worker_count=1))


def test_a_sweep_ranks_every_bundle_site_and_group():
    impacts = api.sweep_failures(TOPOLOGY, DEMANDS)
    expected = {
        "s1": [17, 17, 0, 0, 0],
        "s0": [15, 15, 0, 0, 0],
        "s0 - s1": [5, 0, 15, 9, 9],
        "duct": [5, 0, 7.5, 0, 0],
        "s1 - s3": [2, 2, 0, 0, 0],
        "s3": [2, 2, 0, 0, 0],
        **{name: [0] * 5 for name in ("s0 - s2", "s2 - s1", "s2")},
    }
    assert {impact.name: list(vars(impact).values())[3:-1] for impact in impacts} == {
        name: pytest.approx(values, abs=0.01) for name, values in expected.items()
    }
    assert np.all(np.diff([impact.lost_gbps for impact in impacts]) <= 0)


def test_a_sweep_divides_the_loss_by_class():
    rate_gbps = {("s0", "s1", "interactive"): 4, ("s0", "s1", "bulk"): 11, ("s1", "s3"): 2}
    impacts = api.sweep_failures(TOPOLOGY, api.build_demands(TOPOLOGY, rate_gbps), ["bundle"])
    losses = {
        (impact.name, name): (each.lost_gbps, each.unreachable_gbps)
        for impact in impacts
        for name, each in impact.classes.items()
        if each.lost_gbps
    }
    assert losses == {
        ("s0 - s1", "bulk"): pytest.approx((5, 0), abs=1e-3),
        ("s1 - s3", "default"): pytest.approx((2, 2)),
    }
    assert list(impacts[0].classes) == ["interactive", "default", "bulk"]


@pytest.mark.parametrize("has_deployment", [False, True])
def test_a_sweep_names_the_failure_in_which_each_link_is_busiest(deployment, has_deployment):
    options = {"load": 0.4, "deployment": deployment if has_deployment else None}
    sweep = api.run_sweep(TOPOLOGY, DEMANDS, ["bundle", "group"], **options)
    worst = {
        (each.source, each.target): (each.failure and each.failure.name, each.utilization)
        for each in sweep.links
        if each.load_gbps > 0.01
    }
    assert worst == {
        ("s0", "s1"): ("duct", pytest.approx(0.6, abs=1e-3)),
        ("s0", "s2"): ("s0 - s1", pytest.approx(0.6, abs=1e-3)),
        ("s2", "s1"): ("s0 - s1", pytest.approx(0.6, abs=1e-3)),
        ("s1", "s3"): (None, pytest.approx(0.08, abs=1e-3)),
    }
    assert sweep.links[0].capacity_gbps == 10
    assert sweep.failures == api.sweep_failures(TOPOLOGY, DEMANDS, ["bundle", "group"], **options)


def test_a_sweep_adds_each_failure_to_the_what_if():
    impacts = api.sweep_failures(TOPOLOGY, DEMANDS, ["bundle"], down_links=[0, 1])
    assert {impact.name: impact.lost_gbps for impact in impacts} == pytest.approx(
        {"s0 - s2": 10, "s2 - s1": 10, "s1 - s3": 2}
    )


def test_failures_without_loss_are_ranked_by_added_latency():
    impacts = api.sweep_failures(TOPOLOGY, DEMANDS, ["bundle"], load=0.1)
    assert [impact.name for impact in impacts[:2]] == ["s1 - s3", "s0 - s1"]
    assert impacts[1].lost_gbps == 0


def test_worker_processes_give_the_same_ranking(monkeypatch):
    monkeypatch.setattr(what_if, "MIN_WORK_PER_WORKER", 1)
    expected = api.sweep_failures(TOPOLOGY, DEMANDS)
    assert api.sweep_failures(TOPOLOGY, DEMANDS, worker_count=2) == expected


def test_an_upgrade_gains_where_it_removes_a_bottleneck():
    assert api.rank_upgrades(TOPOLOGY, DEMANDS) == []
    assert api.rank_upgrades(TOPOLOGY, DEMANDS, load=3) == [
        api.Upgrade("s0", "s1", 10, pytest.approx(10))
    ]
    assert api.rank_upgrades(TOPOLOGY, DEMANDS, 100, load=3)[0].gained_gbps == pytest.approx(15)


@pytest.mark.parametrize(
    ("conditions", "expected"), [({}, 0.5), ({"load": 4}, 2), ({"down_groups": ["duct"]}, 1.5)]
)
def test_the_lowest_peak_utilization_may_exceed_one(conditions, expected):
    utilization = api.find_lowest_peak_utilization(TOPOLOGY, DEMANDS, **conditions)
    assert utilization == pytest.approx(expected, rel=2e-3)


def test_classes_are_carried_in_order_of_priority():
    rate_gbps = {("s0", "s1", "bulk"): 30, ("s0", "s1", "interactive"): 18, ("s0", "s3"): 4}
    plan = api.plan_traffic(TOPOLOGY, api.build_demands(TOPOLOGY, rate_gbps))
    expected = pytest.approx({"interactive": 18, "default": 4, "bulk": 8}, rel=1e-3)
    assert {name: each.carried_gbps for name, each in plan.classes.items()} == expected
    assert {each.traffic_class: each.carried_gbps for each in plan.demands} == expected
    assert plan.classes["interactive"].latency_stretch == pytest.approx(1, rel=1e-3)


def test_the_command_plans_and_sweeps_a_file_with_classes(deployment, tmp_path, capsys):
    write_scenario(SCENARIO, tmp_path)
    write_deployment(deployment, tmp_path / "deployment")
    traffic_path = tmp_path / "traffic.csv"
    traffic_path.write_text("source,target,rate_gbps,class\ns1,s3,20,bulk\ns1,s3,4,voice")
    options = ["--traffic-class=voice=interactive", "--sweep", "--upgrades", "--lowest-peak"]
    options += [f"--traffic={traffic_path}", f"--deployment={tmp_path / 'deployment'}"]
    assert main(["plan", str(tmp_path), *options]) == 0
    assert "interactive 4.00 4.00 1.000" in " ".join(capsys.readouterr().out.split())
    assert main(["plan", str(tmp_path), "--latency-factor=0.5"]) == 2


def test_a_misspelled_option_is_refused():
    with pytest.raises(TypeError, match="down_link"):
        api.plan_traffic(TOPOLOGY, DEMANDS, down_link=[0])


def test_a_drained_site_keeps_its_own_traffic_and_relays_none(deployment):
    demands = api.build_demands(TOPOLOGY, {("s0", "s1"): 1, ("s0", "s3"): 0.1, ("s1", "s3"): 1})
    for drained_sites, down_links, expected_gbps in (
        ([], [], [1, 0.1, 1]),
        ([1], [], [1, 0, 1]),
        ([], [4], [1, 0, 0]),
    ):
        predictor = Predictor(
            demands, deployment, drains=LinkState(drained_sites=frozenset(drained_sites))
        )
        routing = predictor.predict_baseline(TOPOLOGY.fail_links(down_links))
        assert routing.carried_gbps == pytest.approx(expected_gbps)


def test_a_deployment_uses_no_path_beyond_its_segment_depth(deployment):
    deployment = replace(deployment, network=replace(deployment.network, max_segment_depth=1))
    summary = api.plan_traffic(TOPOLOGY, DEMANDS, deployment=deployment, down_links=[0, 1]).summary
    assert (summary.carried_gbps, summary.upper_bound_gbps) == pytest.approx((2, 12), rel=1e-3)


def test_a_deployment_of_another_topology_is_refused(deployment):
    topology = replace(TOPOLOGY, site_names=("s1", "s0", "s2", "s3"))
    with pytest.raises(api.InputError, match="another topology"):
        api.plan_traffic(topology, DEMANDS, deployment=deployment)


def test_a_cycle_of_several_rows_is_planned_at_its_peak(tmp_path, capsys):
    traffic = replace(SERIES, rate_gbps=np.outer([1, 5, 2, 3], [1, 0]))
    write_scenario(replace(SCENARIO, traffic=traffic, rows_per_cycle=2), tmp_path)
    assert main(["plan", str(tmp_path), "--cycle=1", "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["summary"]["offered_gbps"] == 3
    assert main(["plan", str(tmp_path), "--cycle=2"]) == 2


def test_the_command_prints_each_analysis(deployment, tmp_path, capsys):
    write_scenario(SCENARIO, tmp_path / "scenario")
    write_deployment(deployment, tmp_path / "deployment")
    command = ["plan", str(tmp_path / "scenario"), f"--deployment={tmp_path / 'deployment'}"]
    command += ["--fail-group=duct", "--sweep", "--upgrades", "--lowest-peak"]
    assert main(command) == 0
    text = capsys.readouterr().out
    assert "peak utilization: 150.0%" in text
    assert "Of 3 bundle failures, 2 disconnect traffic" in text
    assert main([*command, "--json"]) == 0
    document = json.loads(capsys.readouterr().out)
    assert (document["failures"][0]["name"], document["upgrades"][0]["target"]) == ("s1", "s1")


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (1234.5, "1,234.50"),
        (0.25, "0.25"),
        (0.0042, "0.0042"),
        (6.4e-5, "0.000064"),
        (-1e-14, "0.00"),
    ],
)
def test_small_rates_keep_two_digits(value, expected):
    assert format_number(value) == expected


def test_a_sweep_reports_congestion_loss_below_the_solver_tolerance():
    topology = build_topology([(0, 1, 10, 1), (0, 2, 4, 1), (2, 1, 10, 1), (1, 3, 1e6, 1)])
    demands = api.build_demands(topology, {("s0", "s1"): 7, ("s1", "s0"): 5, ("s1", "s3"): 5e5})
    impacts = api.sweep_failures(topology, demands, ["bundle"])
    assert {impact.name: impact.lost_gbps for impact in impacts} == pytest.approx(
        {"s1 - s3": 5e5, "s0 - s1": 4, "s0 - s2": 0, "s2 - s1": 0}
    )


def test_bottlenecks_in_series_are_upgraded_together():
    topology = build_topology([(0, 1, 10, 1), (1, 2, 100, 1), (2, 3, 10, 1)])
    upgrades = api.rank_upgrades(topology, api.build_demands(topology, {("s0", "s3"): 18}))
    assert upgrades == [api.Upgrade("s0", "s1", 20, pytest.approx(8), (("s2", "s3"),))]
    assert "s0 - s1 + s2 - s3" in format_upgrades(upgrades, 1)


def test_other_traffic_keeps_the_latency_bound_of_the_scenario(tmp_path, monkeypatch):
    bound = api.LatencyBound(3, 7)
    write_scenario(SCENARIO, tmp_path)
    (tmp_path / "scenario.toml").write_text("[classes]\nlatency_factor = 3\nlatency_slack_ms = 7")
    (tmp_path / "a.csv").write_text("source,target,rate_gbps,class\ns0,s1,1,interactive")
    calls, plan_traffic = [], api.plan_traffic

    def record_call(*arguments, **options):
        calls.append(options["latency_bound"])
        return plan_traffic(*arguments, **options)

    monkeypatch.setattr(api, "plan_traffic", record_call)
    assert main(["plan", str(tmp_path), f"--traffic={tmp_path / 'a.csv'}"]) == 0
    assert calls == [bound]


def test_a_string_names_one_link_group_or_kind():
    topology = build_topology([(0, 1, 1, 1)] * 12 + [(0, 1, 5, 1)])
    demands = api.build_demands(topology, {("s0", "s1"): 20})
    plan = api.plan_traffic(topology, demands, down_links="12")
    assert plan.summary.carried_gbps == pytest.approx(12)
    assert len(api.sweep_failures(TOPOLOGY, DEMANDS, "site", down_groups="duct")) == 4


@pytest.mark.parametrize(
    "call",
    [
        lambda: api.plan_traffic(TOPOLOGY, DEMANDS, share_mode="Static"),
        lambda: api.build_demands(TOPOLOGY, {("s0", "s1"): "n/a"}),
        lambda: api.build_demands(TOPOLOGY, {("s0",): 1}),
        lambda: api.rank_upgrades(TOPOLOGY, DEMANDS, worker_count=0),
        lambda: SERIES.get_demands(5),
        lambda: api.plan_traffic(build_topology([(0, 1, 1, 1)]), DEMANDS),
    ],
)
def test_bad_arguments_raise_input_error(call):
    with pytest.raises(api.InputError):
        call()


def test_a_deployment_accepts_reordered_links(deployment):
    links = [(1, 3, 10, 1), (2, 1, 10, 5), (0, 2, 10, 5), (0, 1, 10, 1), (1, 0, 10, 1)]
    plan = api.plan_traffic(build_topology(links), DEMANDS, deployment=deployment, down_links=[0])
    assert (plan.summary.carried_gbps, plan.summary.unreachable_gbps) == pytest.approx((15, 2))


def test_a_gain_of_bulk_traffic_does_not_offset_an_interactive_loss():
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1), (1, 3, 10, 1), (3, 2, 10, 1)])
    rates = {("s0", "s2", "interactive"): 80, ("s0", "s1", "bulk"): 100}
    impacts = api.sweep_failures(topology, api.build_demands(topology, rates), ["bundle"])
    assert {each.name: each.lost_gbps for each in impacts}["s1 - s2"] == pytest.approx(70, 1e-3)


@pytest.mark.parametrize("added_gbps", [None, 10])
def test_a_failed_bundle_is_a_candidate_for_an_upgrade(added_gbps):
    [upgrade] = api.rank_upgrades(TOPOLOGY, DEMANDS, added_gbps, down_links=[4])
    assert (upgrade.source, upgrade.target, upgrade.added_gbps) == ("s1", "s3", 10)
    assert upgrade.gained_gbps == pytest.approx(2, 1e-3)


@pytest.mark.parametrize(("option", "count"), [("--fail-link=4", 1), ("--fail-site=s3", 0)])
def test_no_circuit_is_proposed_to_a_failed_site(tmp_path, capsys, option, count):
    write_scenario(SCENARIO, tmp_path / "scenario")
    assert main(["plan", str(tmp_path / "scenario"), option, "--upgrades", "--json"]) == 0
    assert len(json.loads(capsys.readouterr().out)["upgrades"]) == count


@pytest.mark.parametrize(("priority", "expected_gbps"), [("network", 90), ("slice", 50)])
def test_a_deployment_is_predicted_with_its_class_priority(priority, expected_gbps):
    topology = build_topology([(0, 2, 400, 1), (1, 2, 400, 1), (2, 3, 100, 1)])
    keys = ("s0", "s3", "interactive"), ("s1", "s3", "bulk")
    history = api.build_demands(topology, dict.fromkeys(keys, 50))
    series = history.build_series(history.rate_gbps[None], 0.0, 300.0)
    deployment = provision_deployment(topology, series, ProvisionSettings(2, 4, worker_count=1))
    demands = api.build_demands(topology, dict.fromkeys(keys, 90))
    plan = api.plan_traffic(topology, demands, deployment=deployment, class_priority=priority)
    assert plan.classes["interactive"].carried_gbps == pytest.approx(expected_gbps, abs=7)

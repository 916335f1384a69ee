"""Changing the operator's policy on a running cluster: in one slice, in all, and back."""

import time
from dataclasses import replace

import pytest
from msgspec import UNSET

from checking.invariants import InvariantError
from checking.policies import NETWORK_COUNT, PolicySchedule
from geltrun import api
from geltrun.model.events import LinkLoadChanged
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.plan import NO_POLICIES, Routing
from geltrun.router.migration import build_forwarding_config
from geltrun.storage.deployment import read_deployment, read_network
from geltrun.storage.run_directory import RunDirectory
from tests.commands import list_events, read_view, run_command, wait_until
from tests.ops.operations.separate_nodes import start_separate_nodes, verify_collected_logs
from tests.ops.operations.test_added_site import run_step
from tests.policy_network import EXCLUSION, write_policy, write_tagged_scenario

CEILING = "[[ceilings]]\nmax_utilization = 0.95\nhard = true\n"


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_tagged_scenario(tmp_path / "scenario", row_count=200)
    write_policy(tmp_path, CEILING + EXCLUSION)
    assert run_command("provision", "scenario", "old") == 0
    options = "--from", "old", "--policy", "policy.toml"
    assert run_command("provision", "scenario", "new", *options) == 0
    with start_separate_nodes(tmp_path) as cluster:
        yield cluster


def read_subsea_load(cluster, source_name, target_name):
    topology = read_network(cluster.root / "old").topology
    router, arc = (
        topology.get_router_index(source_name),
        topology.find_arc(source_name, target_name),
    )
    node = f"router-{router}"
    reading = list_events(cluster.root / node, node, LinkLoadChanged)[-1]
    return reading.slice_load_gbps[:, topology.find_outgoing_arcs(router).tolist().index(arc)]


@pytest.mark.parametrize("has_policy", [False, True])
def test_a_router_with_two_deployments_resolves_its_policy_by_its_own_tags(tmp_path, has_policy):
    scenario = write_tagged_scenario(tmp_path / "scenario")
    policy = write_policy(tmp_path, EXCLUSION + CEILING + "circuits = 'EU-1'")
    assert run_command("provision", scenario, tmp_path / "new", "--policy", policy) == 0
    new = read_deployment(tmp_path / "new").build_router_config(0)
    topology = replace(new.network.topology, link_tags=UNSET, circuit_ids=UNSET)
    old = replace(new, network=replace(new.network, topology=topology, operator_policy=UNSET))
    active, other = (new, old) if has_policy else (old, new)
    networks = active.network, build_forwarding_config(replace(active, other=other)).network
    expected, actual = (
        [
            each.arc_ceilings.hard.tolist(),
            each.get_operator_policy().compute_excluded_arcs(each.topology).is_excluded.tolist(),
        ]
        for each in networks
    )
    assert actual == expected


def test_a_policy_is_applied_to_one_slice_then_to_all_and_rolled_back(cluster, capsys):
    def count_routers():
        return read_view(capsys, "status", "cluster")["operator_policies"]

    def wait_for_delivery():
        wait_until(lambda: cluster.sum_delivered() > 0.99 * 125, 60)

    network, policy = read_network(cluster.root / "old"), str(api.read_policy("policy.toml"))
    fra_slice, nyc_slice = network.router_slice[[0, 2]]
    assert fra_slice != nyc_slice
    assert read_subsea_load(cluster, "fra", "nyc")[fra_slice] > 50

    assert run_step("prepare", "new") == 0
    assert f"from none to {policy}" in capsys.readouterr().out
    assert count_routers() is None
    assert run_step("commit", "new", "--slice", fra_slice) == 0
    canary_count = len(network.find_slice_routers(fra_slice))
    assert count_routers() == {policy: canary_count, "none": 4 - canary_count}
    wait_until(lambda: read_subsea_load(cluster, "fra", "nyc")[fra_slice] == 0, 60)
    wait_for_delivery()
    assert read_subsea_load(cluster, "nyc", "fra")[nyc_slice] > 30

    assert run_step("commit", "new") == 0
    cluster.wait_for_plans()
    assert run_step("finish", "new") == 0
    assert count_routers() == {policy: 4}
    settings = RunDirectory(cluster.root / "cluster").read_manifest().settings
    first_cycle = settings.get_cycle(time.time() + settings.cycle_s / 2) + 1
    wait_for_delivery()
    assert not read_subsea_load(cluster, "nyc", "fra").any()
    assert run_command("drain", "cluster", "--link", "TAT-2") == 2
    assert "cut off" in capsys.readouterr().err

    # A deployment from before the change would silently undo it.
    assert (
        run_command("provision", "scenario", "stale", "--from", "old", "--training-samples", 0) == 0
    )
    assert run_step("prepare", "stale") == 2
    assert "lacks the change to the policy" in capsys.readouterr().err

    # ``verify`` judges a ceiling only in a cycle that is wholly under the policy.
    wait_until(lambda: settings.get_cycle(time.time() - settings.cycle_s / 2) > first_cycle, 60)
    for step in "prepare", "commit", "finish":
        assert run_step(step, "cluster/deployment") == 0
        cluster.wait_for_plans()
    assert count_routers() is None
    wait_until(lambda: read_subsea_load(cluster, "fra", "nyc")[fra_slice] > 50, 60)
    checks = verify_collected_logs(cluster.root)
    verdicts = checks.operations | checks.promises
    for name in "ceilings", "exclusions", "overload", "durability":
        assert verdicts[name].status == "held", verdicts[name]


def test_a_frozen_slice_leaves_the_newly_excluded_link(cluster):
    fra_slice = read_network(cluster.root / "old").router_slice[0]
    assert run_command("freeze", "cluster", "--slice", fra_slice) == 0
    cluster.wait_for_plans()
    for step in "prepare", "commit", "finish":
        assert run_step(step, "new", "--force") == 0
        cluster.wait_for_plans()
    cluster.wait_for_plans()
    assert not read_subsea_load(cluster, "fra", "nyc").any()
    verdicts = verify_collected_logs(cluster.root).operations
    assert [verdicts[name].status for name in ("freezes", "exclusions")] == ["held"] * 2


def test_an_excluded_circuit_moves_the_traffic_off_its_bundle(cluster):
    for step in "prepare", "commit", "finish":
        assert run_step(step, "new") == 0
        cluster.wait_for_plans()
    add = "circuit", "add", "cluster", "--capacity-gbps", 100, "--latency-ms", 30
    assert run_command(*add, "TAT-3", "ams", "bos", "--tags", "subsea") == 2
    assert run_command(*add, "TAT-4", "fra", "bos") == 0
    assert run_command(*add, "TAT-3", "ams", "bos", "--tags", "Subsea") == 0
    wait_until(lambda: not read_subsea_load(cluster, "ams", "bos").any(), 60)
    assert run_command("circuit", "retire", "cluster", "TAT-3", "--tags") == 0
    wait_until(lambda: read_subsea_load(cluster, "ams", "bos").any(), 60)
    assert verify_collected_logs(cluster.root).operations["exclusions"].status == "held"


def test_a_circuit_change_reports_unused_tags_and_keeps_the_cluster_plannable(cluster, capsys):
    for step in "prepare", "commit", "finish":
        assert run_step(step, "new") == 0
        cluster.wait_for_plans()
    result = api.resize_circuit(
        "cluster", "TAT-2", capacity_gbps=100, tags=["subsee", "Subsea"], force=True
    )
    notes = [message for message in result.messages if "tag" in message]
    assert notes == ["No rule of the policy names the tag 'subsee'."]
    summary = read_view(capsys, "plan", "cluster", "--lowest-peak")["summary"]
    assert summary["unreachable_gbps"] == pytest.approx(summary["offered_gbps"])


def test_a_deployment_that_predates_a_change_of_tags_is_refused(cluster, capsys):
    api.resize_circuit("cluster", "EU-1", capacity_gbps=100, tags=["leased"])
    cluster.wait_for_plans()
    assert run_step("prepare", "new") == 2
    assert "lacks the last change of circuit EU-1" in capsys.readouterr().err

    (cluster.root / "scenario/sites.csv").write_text("site,tags\nfra,eu\nams,\nnyc,\nbos,\n")
    assert run_command("provision", "scenario", "tagged", "--from", "cluster") == 0
    for step in "prepare", "commit", "finish":
        assert run_step(step, "tagged") == 0
        cluster.wait_for_plans()
    assert run_step("prepare", "new") == 2
    assert "lacks the last change of the sites' tags" in capsys.readouterr().err


@pytest.mark.usefixtures("silence_logging")
@pytest.mark.parametrize("seed", range(0, 3 * NETWORK_COUNT // 2, 3))
def test_policies_hold_while_random_faults_interrupt_migrations(seed):
    PolicySchedule(seed).run()


@pytest.mark.usefixtures("silence_logging")
def test_the_schedules_find_a_planner_and_routers_that_ignore_exclusions(monkeypatch):
    schedules = [PolicySchedule(seed) for seed in range(2)]
    compute_excluded_arcs = PathConstraints.compute_excluded_arcs
    monkeypatch.setattr(
        PathConstraints,
        "compute_excluded_arcs",
        lambda _, topology: compute_excluded_arcs(PathConstraints(), topology),
    )
    with pytest.raises(InvariantError, match="exclusion violated"):
        list(map(PolicySchedule.run, schedules))


@pytest.mark.usefixtures("silence_logging")
def test_a_frozen_slice_sends_an_interim_routing_that_ends_at_a_drained_router():
    PolicySchedule(516).run()


@pytest.mark.usefixtures("silence_logging")
def test_the_schedules_find_an_empty_plan_of_a_router_with_a_permitted_path():
    schedule = PolicySchedule(0)
    cluster, schedule.environment.is_healed = schedule.cluster, True
    cluster.start_nodes()
    cluster.run_until(cluster.settings.get_cycle_start(2))
    router = cluster.routers[0]
    forwarding, record = router.core.forwarding, router.core._record
    assert cluster.is_admitting(router)
    plan = replace(record.plan, routing=Routing(NO_POLICIES, record.plan.routing.allowance))
    forwarding.get_leased_plan = lambda: plan
    forwarding._budget = None  # It has no allowance in force.
    assert not cluster.is_admitting(router)

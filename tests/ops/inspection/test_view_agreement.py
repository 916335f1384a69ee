"""`status`, `show`, the page and the past state give the same answer for an instant."""

import json
import os
import shutil
import signal
import urllib.request
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
from pytest import approx

from geltrun.model import events
from geltrun.model.messages import ControllerState
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.ops.inspection import polling
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.web.content import build_overview
from geltrun.ops.web.reports import read_compared_run
from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import A, B, C, D, start_tls_cluster, write_bottleneck_scenario
from tests.commands import (
    list_events,
    read_process_ids,
    read_view,
    run_command,
    start_command,
    wait_until,
)
from tests.ops.web.pages import serve_page
from tests.recorded_runs import RecordedRun


def fetch_page_state(url):
    with urllib.request.urlopen(f"{url}state.json") as response:
        return json.load(response)


def list_page_errors(url):
    overview = fetch_page_state(url)["overview"]
    return overview and [row["node"] for row in overview["status"]["unreachable_nodes"]]


def list_problems(directory):
    recording = Recording(Cluster.from_directory(directory))
    overview = build_overview(recording.read_snapshot(recording.last_time_s))
    return [(problem.kind, problem.slice) for problem in overview.problems]


def wait_for_plans(directory):
    for controller in "controller-0", "controller-1":
        wait_until(lambda name=controller: list_events(directory, name, events.RolloutFinished))
    for site in range(4):  # A superseded rollout is logged although no router has its plan.
        wait_until(lambda site=site: list_events(directory, f"router-{site}", events.PlanAccepted))


def test_a_poll_counts_the_traffic_and_links_of_adjacent_stopped_routers(tmp_path, capsys):
    with start_tls_cluster(tmp_path) as directory:
        wait_for_plans(directory)
        for node in "router-2", "router-3":
            os.kill(read_process_ids(directory)[node], signal.SIGSTOP)
        wait_until(lambda: {1, 2} <= set(read_view(capsys, "status", directory)["down_links"]))
        status = read_view(capsys, "status", directory)
        link = read_view(capsys, "show", directory, "link", C, D)
    assert 3 in status["down_links"]
    assert (link["members"][0]["state"], link["directions"][0]["capacity_gbps"]) == ("down", 0)
    assert (status["offered_gbps"], status["unreachable_gbps"]) == approx((270, 20))


def test_show_router_includes_the_drops_beyond_its_own_links(tmp_path, capsys):
    def read_dropped_rate(*command):
        rows = read_view(capsys, *command)["most_limited_demands"]
        return sum(row["dropped_gbps"] for row in rows if row["source"] == A)

    with start_tls_cluster(tmp_path, "--mode", "lp") as directory:
        wait_for_plans(directory)
        wait_until(lambda: read_dropped_rate("status", directory) == approx(150))
        wait_until(lambda: read_dropped_rate("show", directory, "router", A) == approx(150), 20)


def test_a_repeated_freeze_keeps_the_age_of_the_plan(tmp_path, capsys):
    def read_age():
        return read_view(capsys, "status", directory)["slices"][1]["plan_age_cycles"] or 0

    with start_tls_cluster(tmp_path) as directory:
        wait_for_plans(directory)
        assert run_command("freeze", directory, "--slice", 1) == 0
        wait_until(lambda: read_age() >= 8)
        assert run_command("freeze", directory, "--slice", 1) == 0
        wait_until(read_age)
        assert read_age() >= 7


def test_a_copy_of_the_directory_shows_a_later_deployment(tmp_path, capsys):
    with start_tls_cluster(tmp_path) as directory:
        wait_for_plans(directory)
        copy = tmp_path / "copy"
        shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("nodes", "logs"))
        assert run_command("circuit", "retire", directory, 1, "--force") == 0
        link = read_view(capsys, "show", copy, "link", B, C)
        assert link["members"][0]["state"] == "retired"
        assert not (copy / "migration").exists()


def test_the_page_polls_a_node_that_is_added_to_the_inventory(tmp_path):
    with start_tls_cluster(tmp_path) as directory:
        wait_for_plans(directory)
        copy = tmp_path / "copy"
        shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("nodes"))
        content = (copy / "inventory.json").read_text()
        inventory = json.loads(content)
        del inventory["entries"]["router-3"]
        (copy / "inventory.json").write_text(json.dumps(inventory))
        with serve_page(copy) as url:
            wait_until(lambda: list_page_errors(url) == ["router-3"])
            (copy / "inventory.json").write_text(content)
            wait_until(lambda: list_page_errors(url) == [])


def test_the_page_of_a_stopped_cluster_reads_logs_that_arrive_later(tmp_path):
    for name, faults in ("run", []), ("later", [Fault(FaultKind.CONTROLLER_KILL, 0, 1)]):
        scenario_directory = write_bottleneck_scenario(tmp_path / f"{name}-scenario", 2, faults)
        run_command("simulate", scenario_directory, "--output", tmp_path / name)
    with serve_page(tmp_path / "run") as url:
        wait_until(lambda: list_page_errors(url) == [])
        shutil.copytree(tmp_path / "later" / "logs", tmp_path / "run" / "logs", dirs_exist_ok=True)
        wait_until(lambda: list_page_errors(url) == ["controller-0"], 60)


def test_the_page_waits_for_a_run_that_has_just_been_started(tmp_path):
    scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 100)
    with (
        start_command("run", scenario_directory, "--output", tmp_path / "run"),
        serve_page(tmp_path / "run") as url,
    ):
        wait_until(lambda: fetch_page_state(url)["phase"] == "live")


def test_a_cut_off_leader_is_not_reported_beside_its_successor(tmp_path):
    network = RecordedRun(tmp_path, [[20, 20]]).deployment.network
    old_id, new_id = 5 << 24 | 1, 6 << 24 | 2
    controllers = {
        NodeId(Role.CONTROLLER, 1, instance): ControllerState(False, "", "", False, election_id)
        for instance, election_id in enumerate([old_id, new_id])
    }
    states = [
        SimpleNamespace(status=SimpleNamespace(site=site, election_id=election_id))
        for site, election_id in [(0, 7 << 24), (1, new_id), (2, new_id), (3, old_id)]
    ]
    marked = polling._mark_replaced_leaders(controllers, states, network)
    assert [state.is_standby for state in marked.values()] == [True, False]


def test_a_past_status_omits_a_leader_that_never_learned_of_its_successor(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]] * 2)
    run.log_controller(1, events.LeadershipChanged(0, is_standby=False))
    run.events["controller-1-1"] = [events.LeadershipChanged(s, s == 0) for s in (0, 120)]
    status = read_view(capsys, "status", run.write_directory().root)
    assert status["slices"][1]["leader"] == "controller-1-1"


def test_the_utilization_of_a_bundle_excludes_its_drained_members(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[24, 24]])
    run.log_router(2, events.IntentChanged(0.5, (2,), (), ()))
    busiest = read_view(capsys, "status", run.write_directory().root)["busiest_links"][0]
    link = read_view(capsys, "show", tmp_path, "link", "s2", "s3")
    assert link["directions"][0] == busiest
    assert (busiest["capacity_gbps"], busiest["utilization"]) == approx((50, 0.96))


def test_traffic_that_has_not_left_a_drained_member_is_no_overload(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[30, 30]])
    run.log_router(2, events.IntentChanged(0.5, (2,), (), ()))
    assert read_view(capsys, "status", run.write_directory().root)["max_utilization"] == approx(1)


def test_a_slice_loses_the_traffic_of_its_stopped_router(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]])
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 50)
    slices = read_view(capsys, "status", run.write_directory().root)["slices"]
    assert [row["lost_gbps"] for row in slices] == approx([20, 0])
    assert ("traffic_lost", 0) in list_problems(run.directory)


def test_a_link_that_is_down_and_drained_is_listed_as_both(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]], faults=(Fault(FaultKind.LINK_DOWN, 4, 0),))
    run.log_router(2, events.IntentChanged(0.5, (4,), (), ()))
    [row] = read_view(capsys, "status", run.write_directory().root)["unusable_links"]
    assert (row["state"], row["is_drained"]) == ("down", True)
    assert {"link_down", "link_drained"} <= {kind for kind, _ in list_problems(run.directory)}


def test_runs_with_other_standbys_or_shares_have_different_inputs(tmp_path):
    def read_digests(name, *options):
        run_command("simulate", scenario_directory, "--output", tmp_path / name, *options)
        cluster = Cluster.from_directory(RunDirectory(tmp_path / name))
        return set(read_compared_run(cluster).input_digests.items())

    scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 1)
    first = read_digests("first")
    assert dict(read_digests("static", "--shares", "static") - first).keys() == {"share mode"}
    assert not read_digests("lp", "--mode", "lp") - first
    scenario = replace(read_scenario(scenario_directory), controllers_per_slice=2)
    scenario_directory = tmp_path / "standbys"
    write_scenario(scenario, scenario_directory)
    assert dict(read_digests("second") - first).keys() == {"controllers per slice"}


def test_the_views_omit_a_sites_traffic_to_itself(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 100]])
    traffic = replace(run.scenario.traffic, target=np.array([3, 1], np.int32))
    run.scenario = replace(run.scenario, traffic=traffic)
    run.log_fault(FaultKind.ROUTER_PAUSE, 1, 10, 20)
    directory = run.write_directory()
    status = read_view(capsys, "status", tmp_path)
    assert (status["offered_gbps"], status["delivered_gbps"], status["limited_gbps"]) == (20, 20, 0)
    assert read_view(capsys, "show", tmp_path, "demand", "s1", "s1")["limited_by"] == "none"
    assert Recording(Cluster.from_directory(directory)).read_snapshot(15).unreachable_gbps == {1: 0}

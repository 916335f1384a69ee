"""``geltrun shadow`` against a real Prometheus."""

import json
import re
import time
from http.client import HTTPConnection

import pytest

from benchmarks.inspection import scrape_metrics
from benchmarks.prometheus import Exporter, start_prometheus
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.events import RouterStarted, TrafficPolled
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.shadow.archive import read_comparisons
from geltrun.storage.deployment import read_manifest
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.selection import DeploymentCatalog
from tests.commands import list_events, read_view, run_command, start_command, wait_until
from tests.programs import require_program
from tests.protocols.bgp.gobgp_pair import start_gobgp_pair
from tests.triangle_network import write_router_triangle, write_triangle

# The link from A to B has 100 Gbps, so shortest-path routing drops 50 of the 170 Gbps.
RATES_GBPS = {
    ("A", "B", "voice"): 30.0,
    ("A", "192.0.2.2", "bulk"): 70.0,
    ("a-pe2", "B", "bulk"): 50.0,
    ("C", "A", "scavenger"): 20.0,
    ("A", "a-pe2", "bulk"): 5.0,
    ("retired", "B", "bulk"): 9.0,
}


@pytest.fixture
def exporter():
    return Exporter(RATES_GBPS)


@pytest.fixture
def prometheus(tmp_path, exporter):
    require_program("prometheus")
    with start_prometheus(tmp_path, exporter, scrape_interval_ms=250) as server:
        yield server


@pytest.fixture
def directory(tmp_path):
    return RunDirectory(tmp_path / "output")


@pytest.fixture
def command(tmp_path, prometheus, directory):
    write_triangle(tmp_path)
    (tmp_path / "labels.csv").write_text("label,site\na-pe2,A\n")
    return [
        *("shadow", tmp_path / "links.csv", "--output", directory.root, "--slices", 2),
        *("--cycle-seconds", 2, "--poll-seconds", 0.5, *prometheus.list_shadow_options()),
        *("--site-labels", tmp_path / "labels.csv", "--identifiers", tmp_path),
    ]


def replace_option(command, option, value):
    index = command.index(option) if option in command else len(command)
    return [*command[:index], option, value, *command[index + 2 :]]


def read_until(process, pattern):
    """Return the output up to the first line that matches ``pattern``."""
    output, deadline_s = "", time.monotonic() + 180
    for line in process.stdout:
        output += line
        if re.search(pattern, line):
            return output
        assert time.monotonic() < deadline_s, output
    return pytest.fail(output)


def wait_for_full_delivery(process, offered_gbps):
    return read_until(process, rf" {offered_gbps}\.00 Gbps offered; geltrun delivers 100\.0%")


def test_every_view_shows_the_mapped_live_traffic(command, directory, capsys):
    command += ["--class-label", "queue", "--traffic-class", "voice=interactive"]
    with start_command(*command) as process:
        output = wait_for_full_delivery(process, 170)
        assert "'ingress' has the unknown values 'retired', whose series are ignored" in output
        assert "'scavenger', whose series count as class default" in output
        status = read_view(capsys, "status", directory.root)
        assert status["offered_gbps"] == pytest.approx(170, rel=0.01)
        demand = read_view(capsys, "show", directory.root, "demand", "A", "B")
        assert demand["offered_gbps"] == pytest.approx(150, rel=0.01)
        metrics = scrape_metrics(directory, "replayer-0")
        for state, count in {"used": 4, "local": 1, "unknown_site": 1}.items():
            assert f'geltrun_shadow_series{{state="{state}"}} {count}' in metrics
        assert "geltrun_link_utilization_ratio" in scrape_metrics(directory, "router-0")
        wait_until(lambda: has_dynamic_shares(capsys, directory))
        with start_command("web", directory.root, "--port", 0) as web:
            address = re.search(r"http://(.*)/", web.stdout.readline())[1]
            assert wait_until(lambda: read_page_traffic(address)) == pytest.approx(170, rel=0.01)
        assert run_command(*command) == 3
        assert run_command("simulate", "--output", directory.root) == 2
        process.terminate()
        assert process.wait() == 0

    status = read_view(capsys, "status", directory.root, "--cycle", status["cycle"])
    assert status["offered_gbps"] == pytest.approx(170, rel=0.01)
    assert run_command("events", directory.root) == 0
    assert run_command("report", directory.root, "--since", "1h") == 0
    assert run_command("report", directory.root) == 0
    report = json.loads(directory.shadow_report_path.read_text())
    period_s = 2 * (report["last_cycle"] + 1 - report["first_cycle"])
    assert report["sampled_s"] + report["unknown_s"] == pytest.approx(period_s, abs=0.5)
    baseline = report["shortest_path"]
    assert baseline["class_throughput_vs_offered"] == pytest.approx(
        {"interactive": 1, "default": 1, "bulk": 70 / 120}, rel=0.01
    )
    assert baseline["max_utilization"] == pytest.approx(1.5, rel=0.01)
    assert baseline["busiest_link"] == ["A", "B"]
    assert report["geltrun"]["max_utilization"] <= 1 + 1e-6
    assert report["geltrun"]["delivered_gbps"] > baseline["delivered_gbps"]
    assert report["geltrun"]["latency_stretch"] > 1.1


def has_dynamic_shares(capsys, directory):
    rows = read_view(capsys, "show", directory.root, "link", "A", "B")["slices"]
    return any(row["share"] != row["provisioned_share"] for row in rows)


def read_page_traffic(address):
    connection = HTTPConnection(address)
    connection.request("GET", "/state.json")
    with connection.getresponse() as response:
        match = re.search(r'"offered_gbps":([\d.]+)', response.read().decode())
    return match and float(match[1])


def test_resets_missing_series_and_an_outage(command, directory, exporter, prometheus, capsys):
    def list_polled_rates(site):
        logs = (list_events(directory.root, f"replayer-{index}", TrafficPolled) for index in (0, 1))
        all_demands = (event.demands for log in logs for event in log)
        return [rate for each in all_demands for rate in each.rate_gbps[each.source == site]]

    def get_estimate_gbps():
        text = scrape_metrics(directory, "controller-0")
        return float(re.search(r"\ngeltrun_controller_estimated\S+ (\S+)", text)[1]) * 8e-9

    with start_command(*command) as process:
        wait_for_full_delivery(process, 170)
        exporter.reset_counters()
        poll_count = len(list_polled_rates(0))
        wait_until(lambda: len(list_polled_rates(0)) > poll_count + 6)
        assert all(rate == pytest.approx(150, rel=0.01) for rate in list_polled_rates(0))

        del exporter.rate_gbps["C", "A", "scavenger"]
        wait_until(lambda: "geltrun_shadow_held_pairs 1" in scrape_metrics(directory, "replayer-0"))
        read_until(process, "no sample: .* 12% of the traffic is unknown .* most of all C > A")
        wait_for_full_delivery(process, 150)

        prometheus.kill_process()
        read_until(process, "no sample: replayer-.: cannot query Prometheus")
        row_count = len(read_comparisons(directory.comparison_path))
        wait_until(lambda: 'lease_state{state="safe"} 1' in scrape_metrics(directory, "router-0"))
        assert "cannot query Prometheus" in str(read_view(capsys, "status", directory.root))
        assert len(read_comparisons(directory.comparison_path)) == row_count

        exporter.rate_gbps["B", "A", "bulk"] = 40.0
        prometheus.start_process()
        wait_for_full_delivery(process, 190)
        wait_until(lambda: get_estimate_gbps() == pytest.approx(190, rel=0.03))


def test_a_killed_cluster_resumes_during_an_outage(command, directory, prometheus, capsys):
    with start_command(*command) as process:
        read_until(process, "cycle [1-9].* geltrun delivers")
    prometheus.kill_process()
    manifest, rows = directory.read_manifest(), read_comparisons(directory.comparison_path)
    for options, message in [
        (["--slices", 3], "has 2 slices"),
        (["--cycle-seconds", 3], "has cycles of 2 s"),
        (["--class-label", "queue"], "has no classes"),
        (["--query", "other_total"], "cannot query Prometheus"),
    ]:
        assert run_command(*replace_option(command, *options)) in (2, 3)
        assert message in capsys.readouterr().err
    with start_command(*command) as process:
        assert "Resuming" in read_until(process, "no sample")
        prometheus.start_process()
        wait_for_full_delivery(process, 170)
    assert directory.read_manifest() == manifest
    assert list_events(directory.root, "router-0", RouterStarted)[-1].version > 0
    later_rows = read_comparisons(directory.comparison_path)
    durations = [[(r.first_cycle, r.comparison.duration_s) for r in x] for x in (rows, later_rows)]
    assert durations[0] == durations[1][: len(rows)] != durations[1]


def test_announced_policies_have_the_operators_identifiers(command, tmp_path):
    def read_label_stacks():
        segment_lists = receiver.read_policies().get(("192.0.2.1", "192.0.2.2"), [])
        return sorted(labels for _, labels in segment_lists)

    with (
        start_gobgp_pair(tmp_path) as (speaker, receiver),
        start_command(*command, "--gobgp-port", speaker.api_port),
    ):
        wait_until(lambda: read_label_stacks() == [[24012], [24013, 24032]])
        assert receiver.read_binding_sids() == [15002]


def test_bad_input_is_refused_before_a_cluster_exists(command, directory, prometheus, capsys):
    for options, exit_status, message in [
        (["--query", "absent_total"], 2, "matches no sample"),
        (["--query", "sum(policy_bytes_total)"], 2, "series selector"),
        (["--source-label", "src"], 2, "its series have the labels"),
        (["--source-label", "egress"], 2, "distinct names"),
        (["--poll-seconds", 3], 2, "--poll-seconds is 3"),
        (["--prometheus", prometheus.url.replace("//", "//user:secret@")], 2, "--authorization"),
        (["--prometheus", prometheus.url.removeprefix("http://")], 2, "must be http"),
        (["--prometheus", f"{prometheus.url}/other"], 3, "status 404"),
        (["--output", directory.root.parent], 2, "neither empty nor a shadow cluster"),
    ]:
        assert run_command(*replace_option(command, *options)) == exit_status
        error = capsys.readouterr().err
        assert message in error and "secret" not in error
    assert not directory.is_shadow


def provision_successor(tmp_path, directory, traffic):
    (tmp_path / "recent.csv").write_text(f"source,target,rate_gbps,class\n{traffic}\n")
    options = "--traffic", tmp_path / "recent.csv", "--slices", 2
    assert run_command("import", tmp_path / "links.csv", tmp_path / "recent", *options) == 0
    options = "--from", directory.root, "--workers", 1, "--training-samples", 0
    assert run_command("provision", tmp_path / "recent", tmp_path / "new", *options) == 0
    return directory.root, "--to", tmp_path / "new", "--force"


def test_a_resumed_cluster_names_a_topology_that_it_no_longer_runs(command, directory):
    with start_command(*command) as process:
        wait_for_full_delivery(process, 170)
        assert run_command("circuit", "resize", directory.root, 0, "--capacity-gbps=900") == 0
    with start_command(*command) as process:
        assert "differ from" in read_until(process, "Resuming")


def test_the_traffic_of_a_site_whose_routers_are_drained_is_lost(
    tmp_path, command, directory, capsys
):
    """Site C sends 20 Gbps. The 150 Gbps from A to B keep only the link from a1 to b1."""
    write_router_triangle(tmp_path)
    (links := tmp_path / "links.csv").write_text(links.read_text().replace("b1,100", "b1,400"))
    with start_command(*command, "--routers", tmp_path / "routers.csv") as process:
        wait_for_full_delivery(process, 170)
        assert run_command("drain", directory.root, "--router", "c", "--force") == 0
        read_until(process, r"170\.00 Gbps offered; geltrun delivers 88\.2%.* delivers 88\.2%")
        capsys.readouterr()
        live_status = read_view(capsys, "status", directory.root)
        wait_until(
            lambda: (
                read_comparisons(directory.comparison_path)[-1].last_cycle
                > live_status["cycle"] + 1
            )
        )
    logged_status = read_view(capsys, "status", directory.root, "--cycle", live_status["cycle"])
    for status in live_status, logged_status:
        assert (status["offered_gbps"], status["delivered_gbps"]) == pytest.approx((170, 150), 0.01)


def test_a_migration_to_other_classes_is_refused(tmp_path, command, directory, capsys):
    with start_command(*command) as process:
        wait_for_full_delivery(process, 170)
        options = provision_successor(tmp_path, directory, "A,B,150,default\nC,A,20,bulk")
        assert run_command("migrate", "prepare", *options) == 2
    assert "has no classes" in capsys.readouterr().err


def test_a_restart_runs_and_measures_an_added_site(
    tmp_path, command, directory, exporter, monkeypatch, capsys
):
    command = command[: command.index("--identifiers")]
    del exporter.rate_gbps["A", "192.0.2.2", "bulk"]
    with start_command(*command) as process:
        wait_for_full_delivery(process, 100)
        with (tmp_path / "links.csv").open("a") as file:
            file.write("\nretired,B,100,1\n")
        options = provision_successor(tmp_path, directory, "A,B,80,\nC,A,20,\nretired,B,9,")
        entries = json.loads((directory.root / "inventory.json").read_text())["entries"]
        with reserve_loopback_ports([NodeId(Role.ROUTER, 3)]) as added:
            rows = [",".join(map(str, [node, *each.values()])) for node, each in entries.items()]
            rows.append(f"router-3,127.0.0.1,{added.entries['router-3'].port},nodes/router-3")
            header = ",".join(["node", *entries["router-0"]])
            (tmp_path / "inventory.csv").write_text("\n".join([header, *rows]))
            inventory = "--inventory", tmp_path / "inventory.csv"
            assert run_command("migrate", "prepare", *options, *inventory) == 0
            row_count = len(read_comparisons(directory.comparison_path))
            wait_until(lambda: len(read_comparisons(directory.comparison_path)) > row_count + 1)
            assert (
                read_comparisons(directory.comparison_path)[-1].comparison.geltrun.peak.utilization
                > 0
            )
            assert run_command("migrate", "commit", *options) == 0
            read_until(process, "has 4 sites, not 3")
        process.terminate()
        assert process.wait() == 0
    with start_command(*command) as process:
        wait_for_full_delivery(process, 109)
        assert run_command("migrate", "finish", *options) == 0
    links = (tmp_path / "links.csv").read_text()
    (tmp_path / "links.csv").write_text(links.removesuffix("retired,B,100,1\n"))
    monkeypatch.setattr("geltrun.cli.shadow_command.run_cluster", lambda *_: pytest.fail("resumed"))
    assert run_command(*command) == 2
    assert "runs a deployment of 4 sites" in capsys.readouterr().err
    catalog = DeploymentCatalog(directory.deployment_directory)  # as after a `prepare` to go back
    selection = catalog.read_selection(router := NodeId(Role.ROUTER, 0))
    first_id = read_manifest(directory.deployment_directory).deployment_id
    catalog.write_selection(router, LoadedDeployments(selection.active_id, first_id))
    with pytest.raises(pytest.fail.Exception, match="resumed"):
        run_command(*command)


def test_a_policy_limits_the_links_and_cannot_change_on_resumption(command, tmp_path, capsys):
    policy = tmp_path / "policy.toml"
    policy.write_text("[[ceilings]]\nmax_utilization = 0.5\nhard = true\n")
    with start_command(*command, "--policy", policy) as process:
        read_until(process, r" 170\.00 Gbps offered; geltrun delivers .* busiest link 50%")
        process.terminate()
        assert process.wait() == 0
    policy.write_text("")
    assert run_command(*command, "--policy", policy) == 2
    assert "provisioned with another policy" in capsys.readouterr().err

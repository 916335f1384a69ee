"""The page's figures against those of ``geltrun report``, in a real browser."""

import json
import os
import re
import signal
import time

import pytest
from playwright.sync_api import expect

from geltrun.model.events import Heartbeat
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import A, B, C, D, start_tls_cluster, write_bottleneck_scenario
from tests.commands import read_process_ids, run_command, wait_until
from tests.ops.web import pages
from tests.ops.web.pages import get_figure, get_problem, get_promise, select_cycle, serve_page
from tests.recorded_runs import RecordedRun


def read_report(directory):
    return json.loads((directory / "report.json").read_text())


def read_traffic(page):
    """Return the delivered and the offered Gbps."""
    text = get_figure(page, "Delivered").inner_text()
    return [float(number) for number in re.findall(r"([\d.]+) Gbps", text)]


def test_a_paused_router_and_a_controller_outage_agree_with_the_report(page, tmp_path):
    with start_tls_cluster(tmp_path) as directory, serve_page(directory) as url:
        page.goto(url)
        pages.wait_for_plans(page)
        settings = RunDirectory(directory).read_manifest().settings
        process_ids = read_process_ids(directory)
        for node in "router-3", "controller-1":
            os.kill(process_ids[node], signal.SIGSTOP)
        router_problem = get_problem(page, "router unreachable")
        expect(router_problem).to_contain_text("last known 20.00 Gbps count as lost (router-3")
        expect(page.locator("#figures h2")).to_contain_text("last known 20.0 Gbps count as lost")
        link_row = page.locator("#attention").get_by_text(f"{C} ↔ {D} (link 3)")
        expect(link_row).to_be_hidden()
        router_problem.get_by_text("Links down with it: 1").click()
        expect(link_row).to_be_visible()
        expect(get_problem(page, "controller unreachable")).to_contain_text("slice 1")

        cycle = settings.get_cycle(time.time()) + 6  # after the leases of slice 1 have ended
        wait_until(lambda: time.time() > settings.get_cycle_start(cycle + 4))
        live_gbps = read_traffic(page)
        with serve_page(directory) as later_url:  # no poll of this server reaches the router
            page.goto(later_url)
            expect(get_figure(page, "Delivered")).to_contain_text("of 270.0 Gbps offered")
        for node in "router-3", "controller-1":
            os.kill(process_ids[node], signal.SIGCONT)
        page.goto(url)
        expect(get_promise(page, "isolation")).to_have_text("ok")
        expect(page.locator("#costs")).to_contain_text("not measured yet")
        page.goto(f"{url}#cycle={cycle}")
        expect(page.locator("#promises .heading")).to_contain_text(f"end of cycle {cycle}")
        expect(get_promise(page, "isolation")).to_have_text("attention")
        logged_gbps = read_traffic(page)

        pages.run_operation("report", directory, exit_statuses=(0, 1))
        promises = read_report(directory)["promises"]
        for name in "isolation", "durability", "overload", "fallback":
            assert promises[name]["status"] == "held", promises
        figures = read_report(directory)["cycles"][cycle]
        expected_gbps = [figures["delivered_gbps"], figures["offered_gbps"]]
        assert not figures["are_controllers_up"]
        assert live_gbps == pytest.approx(expected_gbps, rel=0.02)
        assert logged_gbps == pytest.approx(expected_gbps, rel=0.02)
        expect(page.locator("#costs")).to_contain_text(f"fail site {D}")
        assert read_traffic(page) == pytest.approx(expected_gbps, abs=0.051)


def test_the_whole_run_has_the_worst_cycles_the_worst_link_and_each_cost(page, tmp_path):
    run_command("simulate", "--cycles", 12, "--output", tmp_path / "run")
    report = read_report(tmp_path / "run")
    for baseline in "central", "optimum":  # Equal values would hide a confusion of the two keys.
        report[f"worst_of_all_cycles_vs_{baseline}"] -= 0.01
    (tmp_path / "run" / "report.json").write_text(json.dumps(report))
    assert run_command("web", tmp_path / "run", "--output", tmp_path / "page.html") == 0
    page.goto((tmp_path / "page.html").as_uri())
    for label, baseline in ("a central solver", "central"), ("the optimum", "optimum"):
        worst = report[f"worst_of_all_cycles_vs_{baseline}"]
        worst_included = report[f"worst_cycle_vs_{baseline}"]
        assert f"{worst:.2%}" != f"{worst_included:.2%}"
        expect(get_figure(page, label)).to_contain_text(
            f"{worst:.2%} in the worst cycle; {worst_included:.2%} with all controllers up"
        )
    topology = read_scenario(tmp_path / "run" / "scenario").topology
    link = report["link_peak_utilization"].index(pytest.approx(report["max_utilization"]))
    sites = topology.get_link_routers(link)
    expect(get_figure(page, "Worst link").locator("a")).to_have_text(" ↔ ".join(sites))
    assert ["fail link 74"] in [event["changes"] for event in report["network_events"]]
    rows = page.locator("#costs tbody tr").all()
    for event, row in zip(reversed(report["network_events"]), rows, strict=True):
        cells = row.locator("td")
        _, cycle, loss, _, repair = cells.all_inner_texts()
        assert repair.startswith("not in") == (event["repair_s"] is None)
        repair_s = event["window_s"] if event["repair_s"] is None else event["repair_s"]
        values = [float(re.sub(r"[^\d.]", "", text)) for text in (cycle, loss, repair)]
        expected = [event["cycle"], event["avoidable_gigabits"], repair_s]
        assert values == pytest.approx(expected, rel=0.05, abs=0.051)

    peak_cycle = max(report["cycles"], key=lambda figures: figures["max_utilization"])["cycle"]
    failed_sites, costs = topology.get_link_routers(74), page.locator("#costs")
    for link, title, cycle in (
        (get_figure(page, "Worst link").locator("a"), f"link {' → '.join(sites)}", peak_cycle),
        (
            costs.get_by_text(f"fail link 74 ({' ↔ '.join(failed_sites)})"),
            f"link {' → '.join(failed_sites)}",
            9,
        ),
        (costs.get_by_text("start controller kill in slice 1"), "slice 1", 3),
        (costs.get_by_text("fail router frankfurt, and 1 more"), "router frankfurt", 2),
    ):
        link.click()
        expect(page.locator("#detail h2")).to_have_text(title)
        expect(page.locator("#figures h2")).to_contain_text(f"cycle {cycle},")
        expect(page.locator("#detail .banner")).to_have_count(0)


def test_an_interval_without_records_is_unknown(page, tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]] * 2, is_simulated=False, epoch_s=1000.0)
    for site in range(4):
        run.log_router(site, Heartbeat(1138 if site == 0 else 1200))
    run.compute_report()
    with serve_page(tmp_path) as url:
        page.goto(url)
        expect(get_problem(page, "cycle 1: the logs lack 62 s of s0")).to_be_visible()
        select_cycle(page, 1)
        expect(get_problem(page, "state unknown")).to_have_count(1)
        expect(get_problem(page, "state unknown")).to_contain_text("router-0 lacks this instant")
        expect(get_promise(page, "overload")).to_have_text("unknown")
        select_cycle(page, 0)
        expect(get_problem(page, "state unknown")).to_have_count(0)
        expect(get_promise(page, "overload")).to_have_text("ok")


def test_the_most_limited_demands_include_loss_in_transit(page, tmp_path):
    scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 2)
    run_command("simulate", scenario_directory, "--mode", "lp", "--output", tmp_path / "run")
    [demand] = read_report(tmp_path / "run")["most_limited_demands"]
    assert demand["offered_gbps"] - demand["delivered_gbps"] == pytest.approx(150, rel=0.01)
    with serve_page(tmp_path / "run") as url:
        page.goto(url)
        expect(page.locator("#demands td")).to_have_text(
            [f"{A} → {C}", "0 Mbps", "150.0 Gbps", "capacity", f"{B} → {C}"]
        )

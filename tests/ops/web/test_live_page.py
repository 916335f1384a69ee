"""The page of a running cluster with TLS, in a real browser."""

import json
import os
import re
import shutil
import signal

from playwright.sync_api import expect

from geltrun.model.events import PlanAccepted
from tests.bottleneck_network import B, C, D, configure_tls_cluster, start_nodes, start_tls_cluster
from tests.commands import list_events, read_process_ids, wait_until
from tests.ops.web import pages
from tests.ops.web.pages import (
    get_figure,
    get_problem,
    open_match,
    run_operation,
    serve_page,
    wait_for_plans,
)


def test_the_page_follows_a_stop_and_a_start(page, tmp_path):
    with configure_tls_cluster(tmp_path) as directory, serve_page(directory) as url:
        page.goto(url)
        expect(page.locator("#phase")).to_have_text("unreachable")
        expect(page.locator(".promise .badge")).to_have_text(["unknown"] * 5)
        for label in "Delivered", "Rate-limited", "Worst link", "Links down":
            expect(get_figure(page, label)).not_to_contain_text("0")
        with start_nodes(directory) as supervisor:
            wait_for_plans(page)
            supervisor.terminate()
            supervisor.wait()
        expect(page.locator("#phase")).to_have_text("stopped")
        page.reload()
        expect(page.locator("#warning")).to_contain_text("The cluster is stopped")
        with start_nodes(directory):
            wait_for_plans(page)
            expect(page.locator("#warning")).to_have_count(0)
            pages.select_cycle(page, 0)
            expect(page.locator("#warning")).to_contain_text("running, but these figures are from")


def test_a_stop_in_copied_logs_does_not_hide_a_running_cluster(page, tmp_path):
    with configure_tls_cluster(tmp_path) as directory:
        with start_nodes(directory) as supervisor:
            wait_until(lambda: list_events(directory, "router-0", PlanAccepted))
            supervisor.terminate()
            supervisor.wait()
        with serve_page(shutil.copytree(directory, tmp_path / "observer")) as url:
            page.goto(url)
            expect(page.locator("#phase")).to_have_text("stopped")
            with start_nodes(directory):
                wait_for_plans(page)
                status = json.loads(run_operation("status", tmp_path / "observer", "--json"))
                assert status["origin"] == "live"
            expect(page.locator("#phase")).to_have_text("unreachable")
        shutil.rmtree(tmp_path / "observer" / "certificates")
        assert (
            json.loads(run_operation("status", tmp_path / "observer", "--json"))["origin"] == "logs"
        )
        with serve_page(tmp_path / "observer") as url:
            page.goto(url)
            expect(page.locator("#phase")).to_have_text("stopped")


def test_drains_and_freezes_are_named_drawn_and_dated(page, tmp_path):
    with start_tls_cluster(tmp_path) as directory, serve_page(directory) as url:
        page.goto(url)
        wait_for_plans(page)
        open_match(page, "img 007", "demand")
        admitted_rate = page.locator("#detail .admitted_gbps dd")
        expect(admitted_rate).to_have_text(re.compile(r"^(9\d|100)\.\d Gbps"))
        page.locator("#detail .source a").focus()
        line_styles = [pages.read_line_style(page, 1)]

        run_operation("drain", directory, "--link", 1, "--force")
        expect(get_problem(page, "member drained")).to_contain_text(f"{B} ↔ {C} (link 1)")
        expect(admitted_rate).to_have_text(re.compile(r"^(4\d|50)\.\d Gbps"))
        expect(page.locator("#detail .source a")).to_be_focused()
        run_operation("drain", directory, "--link", 3, "--force")
        run_operation("drain", directory, "--site", D, "--force")
        expect(get_problem(page, "link drained")).to_contain_text(f"{C} ↔ {D} (link 3)")
        expect(get_problem(page, "site drained")).to_contain_text(D)
        expect(get_figure(page, "Links down")).to_contain_text("drained links: 2, sites: 1")
        line_styles += [pages.read_line_style(page, bundle) for bundle in (1, 2)]
        assert len(set(line_styles)) == 3
        assert pages.read_site_style(page, 3) != pages.read_site_style(page, 2)

        run_operation("freeze", directory, "--slice", 0)
        expect(get_problem(page, "freeze")).to_contain_text("slice 0")
        expect(page.locator(".lane a[title^=drain], .lane a[title^=freeze]")).to_have_count(4)
        expect(page.locator("#slices td.plan-age").first).to_have_text(re.compile(r"[2-9]|\d\d"))


def test_without_the_logs_the_polls_supply_the_timeline(page, tmp_path):
    with configure_tls_cluster(tmp_path) as directory:
        observer_directory = shutil.copytree(directory, tmp_path / "observer")
        with start_nodes(directory), serve_page(observer_directory) as url:
            page.clock.install()
            page.goto(url)
            wait_for_plans(page)
            expect(page.locator("#timeline")).to_contain_text("only what the polls saw")
            page.locator("#links tbody a").first.click()
            expect(page.locator("#link-history canvas")).to_have_count(2)
            os.kill(read_process_ids(directory)["controller-1"], signal.SIGSTOP)
            expect(get_problem(page, "controller unreachable")).to_contain_text("slice 1")
            expect(page.locator(".promise", has_text="fallback")).to_contain_text("attention")
            expect(page.locator(".lane a[title='fallback slice 1']").last).to_be_attached()
            page.locator("#events").get_by_role("link", name="controller unreachable").first.click()
            expect(page.locator("#detail .controller dd")).to_have_text("unreachable")
            expect(page.locator("#warning")).to_have_count(0)
            page.goto(f"{url}#cycle=1")
            expect(page.locator("#warning")).to_contain_text("a past cycle needs the logs")
            expect(page.locator(".figure")).to_have_count(6)

            page.route("**/state.json?*", lambda _: None)  # a server that hangs
            page.wait_for_event("request", lambda request: "state.json" in request.url)
            page.clock.fast_forward("05:00")
            expect(page.locator("#warning")).to_contain_text("stale: 5 min old")

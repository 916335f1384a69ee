"""What the page opens and lists for a network with several routers per site, in a real browser."""

import os
import re
import shutil
import signal
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind
from tests.commands import read_process_ids, run_command, start_command
from tests.four_site_network import DUCT_LINKS, ROUTERS, write_four_site_scenario
from tests.ops.web import pages
from tests.ops.web.pages import get_figure, get_problem, open_match, run_operation, serve_page


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    """In ``run`` the duct is down in cycle 1, and circuit 7 for 20 s of cycle 3."""
    root = tmp_path_factory.mktemp("selections")
    faults = [Fault(FaultKind.LINK_DOWN, link, 1, 2) for link in DUCT_LINKS]
    faults.append(Fault(FaultKind.LINK_DOWN, 3, 3, 3, offset_s=100.0, end_offset_s=120.0))
    other_faults = [Fault(FaultKind.LINK_DOWN, DUCT_LINKS[0], 2, 3)]
    for name, each in ("run", faults), ("other", other_faults):
        scenario = write_four_site_scenario(root / f"{name}-scenario", 5, each)
        run_command("simulate", scenario, "--output", root / name)
    return root


@pytest.fixture(scope="module")
def url(root):
    with serve_page(root / "run", "--compare", root / "other") as url:
        yield url


def check_panel_survives_layer_change(page):
    open_match(page, "a1 b1", "link")
    expect(page.locator("#link-history canvas")).to_have_count(2)
    page.get_by_role("button", name="Slice", exact=True).click()
    expect(page.get_by_role("button", name="Slice", exact=True)).to_have_attribute(
        "aria-pressed", "true"
    )
    expect(page.locator("#detail .members")).to_be_visible()
    page.get_by_role("button", name="Utilization", exact=True).click()
    page.keyboard.press("Escape")


def test_a_panel_stays_when_the_layer_changes(page, url):
    page.goto(url)
    check_panel_survives_layer_change(page)


def test_the_worst_link_opens_in_its_busy_direction(page, url):
    """D sends twice what it receives, and its links are listed towards it."""
    page.goto(url)
    get_figure(page, "Worst link").locator("a").click()
    expect(page.locator("#detail h2")).to_have_text(re.compile(r"link d1 → (a1|c2)"))


def test_a_compared_runs_worst_link_shows_that_runs_peak(page, url):
    page.goto(url)
    row = page.locator(".run", has_text="other").locator("tr", has_text="cycles overloaded")
    row.get_by_role("button", name="c2 ↔ d1").click()
    expect(row).to_contain_text("60.0% in cycle 2")
    expect(page.locator("#detail")).to_have_count(0)


@pytest.mark.parametrize("selection", ["show=site&site=A", "show=router&site=a1"])
def test_a_sites_links_name_their_failed_group(page, url, selection):
    page.goto(f"{url}#cycle=1&{selection}")
    row = page.locator("#detail tr", has_text="a1 → d1")
    expect(row.locator(".badge")).to_have_text("down")
    expect(row.locator("td.down_groups")).to_have_text("duct")
    expect(row).not_to_contain_text("%")
    expect(page.locator("#detail tr", has_text="a1 → b1").locator(".badge")).to_have_text("up")
    get_problem(page, "site out of service").get_by_role("link", name="D").click()
    expect(page.locator("#detail h2")).to_have_text("router d1")


def test_the_cost_of_a_short_fault_opens_its_time(page, url):
    page.goto(url)
    page.locator("#costs").get_by_text("fail link 7").click()
    expect(page.locator("#detail .members .badge")).to_have_text("down")
    expect(page.locator("#detail .heading")).to_contain_text("cycle 3, 00:16:50 UTC")


def test_the_search_finds_a_link_by_the_number_that_the_page_shows(page, url):
    page.goto(url)
    open_match(page, "link 7", "link")
    expect(page.locator("#detail h2")).to_have_text("link a1 → b1")
    open_match(page, "row 7", "link")
    expect(page.locator("#detail h2")).to_have_text("link c1 → a1")


@contextmanager
def start_cluster(tmp_path):
    """Yield the cluster's directory, and a copy that gets no logs."""
    nodes = [NodeId(role, i) for role in Role for i in range(7 if role is Role.ROUTER else 2)]
    directory, inventory_path = tmp_path / "cluster", tmp_path / "inventory.csv"
    with reserve_loopback_ports(nodes) as inventory:
        rows = [f"{n},{e.host},{e.port},{e.data_directory}\n" for n, e in inventory.entries.items()]
        inventory_path.write_text("node,host,port,data_directory\n" + "".join(rows))
        scenario = write_four_site_scenario(tmp_path / "scenario", 4)
        options = ["--inventory", inventory_path, "--cycle-seconds", 3, "--start-delay", 3]
        assert run_command("configure", scenario, "--output", directory, *options) == 0
        assert run_command("certify", directory, tmp_path / "authority") == 0
        observer_directory = shutil.copytree(directory, tmp_path / "observer")
        with start_command("start", directory, "--host", "127.0.0.1"):
            yield directory, observer_directory


def test_a_live_page_without_logs_follows_drains_and_a_stopped_router(page, tmp_path):
    def expect_delivery():
        note = get_figure(page, "Delivered").locator("p").last
        expect(note).to_have_text(re.compile(r"^(99\.9\d|100\.00)% of 300\.0 Gbps offered"))

    def pause_router(name):
        os.kill(read_process_ids(directory)[f"router-{ROUTERS.index(name)}"], signal.SIGSTOP)

    with start_cluster(tmp_path) as (directory, observer), serve_page(observer) as url:
        page.goto(url)
        expect(get_figure(page, "Routers on plan")).to_contain_text("7 / 7")
        expect_delivery()
        check_panel_survives_layer_change(page)

        run_operation("drain", directory, "--site", "B", "--force")
        expect(get_problem(page, "site drained")).to_have_count(1)
        expect(get_problem(page, "router drained")).to_have_count(0)
        get_problem(page, "site drained").get_by_role("link", name="B").click()
        expect(page.locator("#detail h2")).to_have_text("site B")

        run_operation("drain", directory, "--router", "c1", "--force")
        pause_router("c1")
        expect(get_problem(page, "drained router off").first).to_contain_text("no traffic enters")
        expect(get_problem(page, "router unreachable")).to_have_count(0)
        assert pages.read_site_style(page, 2)[0] != page.evaluate("STATE_COLORS.unreachable")
        drain_bars = page.locator(".lane").nth(2).locator("a[title='router drained c1']")
        expect(drain_bars).to_have_count(1)
        expect_delivery()

        pause_router("a2")
        expect(get_problem(page, "router unreachable").first).to_contain_text("no traffic enters")
        expect_delivery()

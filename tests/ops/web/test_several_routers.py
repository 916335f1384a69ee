"""The page of a network with several routers per site, in a real browser."""

import json
from dataclasses import replace

import msgspec
import pytest
from playwright.sync_api import expect

from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.formats.scenario import write_scenario
from geltrun.ops.inspection.search import find_matches
from geltrun.ops.web.layout import build_layout
from geltrun.storage.deployment import read_network
from tests.commands import run_command
from tests.ops.web import pages
from tests.ops.web.pages import get_figure, get_problem, select_cycle, serve_page

SCENARIO = generate_scenario("demo", cycle_count=3, load=1.3)
TOPOLOGY = SCENARIO.topology
DALLAS, SEATTLE = map(TOPOLOGY.get_site_index, ("dallas", "seattle"))


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    """dallas-r2 is drained and seattle-r2 is down in cycle 1."""
    root = tmp_path_factory.mktemp("routers")
    faults = (
        Fault(FaultKind.ROUTER_DRAIN, TOPOLOGY.get_router_index("dallas-r2"), 1, 2),
        Fault(FaultKind.ROUTER_POWER_LOSS, TOPOLOGY.get_router_index("seattle-r2"), 1, 2),
    )
    write_scenario(replace(SCENARIO, faults=faults), root / "scenario")
    run_command("simulate", root / "scenario", "--output", root / "run")
    return root / "run"


@pytest.fixture(scope="module")
def url(run_directory):
    with serve_page(run_directory) as url:
        yield url


def read_node_names(page):
    return page.locator(pages.MAP).evaluate("map => map.networkMap.nodes.map(node => node.name)")


def test_the_map_shows_sites_and_opens_one_to_its_routers(page, url):
    page.goto(url)
    expect(page.locator("#facts")).to_contain_text("14 sites · 17 routers")
    assert read_node_names(page) == list(TOPOLOGY.site_names)
    page.mouse.click(*pages.read_site_pixels(page)[DALLAS])
    expect(page.locator("#detail h2")).to_have_text("site dallas")
    expect(page.locator("#detail .routers a")).to_have_text(["dallas-r1", "dallas-r2"])
    names = read_node_names(page)
    assert set(names) ^ set(TOPOLOGY.site_names) == {"dallas", "dallas-r1", "dallas-r2"}
    page.mouse.click(*pages.read_site_pixels(page)[names.index("dallas-r2")])
    expect(page.locator("#detail h2")).to_have_text("router dallas-r2")
    page.locator("#detail .site a").click()
    expect(page.locator("#detail h2")).to_have_text("site dallas")
    page.keyboard.press("Escape")
    expect(page.locator("#detail")).to_have_count(0)
    expect(page.locator(f"{pages.MAP} .label", has_text="dallas-r")).to_have_count(0)
    assert read_node_names(page) == list(TOPOLOGY.site_names)


def test_a_closed_site_shows_the_state_of_its_worst_router(page, url):
    page.goto(url)
    select_cycle(page, 2)
    normal_style = pages.read_site_style(page, SEATTLE)
    select_cycle(page, 1)
    expect(get_problem(page, "router drained")).to_contain_text("dallas-r2")
    expect(get_problem(page, "router unreachable")).to_contain_text("no traffic enters at it")
    expect(get_figure(page, "Routers on plan")).to_contain_text("16 / 17")
    expect(get_figure(page, "Links down")).to_contain_text("routers: 1")
    unreachable_color = page.evaluate("STATE_COLORS.unreachable")
    assert pages.read_site_style(page, SEATTLE)[0] == unreachable_color != normal_style[0]
    assert pages.read_site_style(page, DALLAS)[1]


def test_an_exported_demand_leads_to_its_target_site_and_back(page, run_directory, tmp_path):
    assert run_command("web", run_directory, "--output", tmp_path / "page.html") == 0
    page.goto((tmp_path / "page.html").as_uri())
    pages.open_match(page, "dallas-r2 seattle", "demand")
    expect(page.locator("#detail h2")).to_have_text("demand dallas-r2 → seattle")
    expect(page.locator("#detail .paths")).to_contain_text("seattle-r")
    page.get_by_role("link", name="reverse").click()
    expect(page.locator("#detail h2")).to_have_text("demand seattle-r1 → dallas")
    page.locator("#detail .target a").click()
    expect(page.locator("#detail h2")).to_have_text("site dallas")


def test_the_search_box_agrees_with_show_find(page, url, run_directory):
    network = read_network(run_directory / "deployment")
    layout = json.loads(msgspec.json.encode(build_layout(network)))
    page.goto(url)
    for query in "dallas", "site seattle", "router dal", "dal dal", "dal sea", "r2 tokyo", "o n":
        matches = page.evaluate("inputs => findMatches(...inputs)", [layout, query, 8])
        actual = [(each["subject"], tuple(each["sites"])) for each in matches]
        expected = [(each.subject, each.sites) for each in find_matches(network, query, 8)]
        assert actual == expected != []
    assert find_matches(network, "dallas", 8)[0].subject == "site"

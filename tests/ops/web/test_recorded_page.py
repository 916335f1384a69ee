"""The page of a finished run, served and exported, in a real browser."""

import json
import re
import shutil
from dataclasses import replace
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.deployment import Network
from geltrun.model.settings import Mode
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.ops.inspection.search import find_matches
from geltrun.ops.web import export
from geltrun.ops.web.layout import build_layout
from tests.bottleneck_network import A, B, C, D, write_bottleneck_scenario
from tests.commands import read_view, run_command
from tests.ops.web import pages
from tests.ops.web.pages import get_figure, get_problem, open_match, select_cycle, serve_page

HAS_OVERLOAD_COLOR = """canvas => {
    const pixels = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    return new Uint32Array(pixels.data.buffer).includes(0xff6438ff);
}"""
RENDER_MAP = """layout => {
    const scene = {...buildPeakLayer(layout, {link_peak_utilization: []}), paths: []};
    const map = html`<div id="network"><${MapView} layout=${layout} scene=${scene} /></div>`;
    preact.render(map, document.getElementById("root"));
}"""


@pytest.fixture(scope="module")
def fault_url(fault_run):
    with serve_page(fault_run) as url:
        yield url


def simulate_halved_traffic(source_run, directory):
    scenario = read_scenario(source_run / "scenario")
    traffic = replace(scenario.traffic, rate_gbps=scenario.traffic.rate_gbps / 2)
    write_scenario(replace(scenario, traffic=traffic), directory.parent / "halved")
    options = "--mode", "lp", "--deployment", source_run / "deployment", "--output", directory
    run_command("simulate", directory.parent / "halved", *options)


def test_the_file_is_self_contained_and_compares_the_modes(page, tmp_path):
    scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 2)
    runs, path, requested_urls = [tmp_path / mode for mode in Mode], tmp_path / "page.html", []
    for run in runs:
        run_command("simulate", scenario_directory, "--mode", run.name, "--output", run)
    assert run_command("web", runs[0], "--compare", *runs[1:], "--output", path) == 0
    page.on("request", lambda request: requested_urls.append(request.url))
    page.goto(path.as_uri())
    expect(page.locator(".promise", has_text="overload").locator(".badge")).to_have_text("held")
    expect(page.locator("#comparison h2")).to_have_text("Modes side by side")
    expect(page.locator(".run h3")).to_have_text(list(Mode))
    expect(page.locator(".run .violated")).to_have_text(["250.0%", "250.0%"])
    budgeted_map, _, lp_map = page.locator(".run .map canvas").all()
    page.wait_for_function(HAS_OVERLOAD_COLOR, arg=lp_map.element_handle())
    assert not budgeted_map.evaluate(HAS_OVERLOAD_COLOR)

    select_cycle(page, 0)
    page.locator("#demands a").first.click()
    expect(page.locator("#detail .row-title")).to_have_text(f"{A}→{B}→{C}")
    page.locator("#detail .limiting_link a").click()
    expect(page.locator("#link-history canvas")).to_have_count(2)
    assert page.locator("img").count() == 0
    assert requested_urls == [path.as_uri()]


def test_the_file_says_which_views_exceed_its_limits(page, fault_run, tmp_path, monkeypatch):
    monkeypatch.setattr(export, "MAX_DETAIL_COUNT", 1)
    monkeypatch.setattr(export, "MAX_CYCLE_COUNT", 2)
    assert run_command("web", fault_run, "--cycle", 2, "--output", tmp_path / "page.html") == 0
    page.goto((tmp_path / "page.html").as_uri())
    open_match(page, C, "site")
    expect(page.locator("#detail .banner")).to_contain_text("does not hold")
    page.get_by_role("slider").press("ArrowRight")
    expect(page.locator("#warning")).to_contain_text("does not hold")
    page.get_by_role("link", name="Dismiss").click()
    expect(page.locator("#figures h2")).to_have_text("whole run, cycles 0 to 7")


def test_runs_with_different_traffic_are_labelled(page, fault_run, tmp_path):
    simulate_halved_traffic(fault_run, tmp_path / "other")
    path = tmp_path / "page.html"
    assert run_command("web", fault_run, "--compare", tmp_path / "other", "--output", path) == 0
    page.goto(path.as_uri())
    expect(page.locator("#comparison h2")).to_have_text("Runs with different inputs")
    expect(page.locator("#comparison .banner")).to_contain_text("differ in traffic, so")


def test_the_cycle_option_selects_the_headline_figures(page, fault_run):
    with serve_page(fault_run, "--cycle", 3) as url:
        page.goto(url)
        expect(page.locator("#figures h2")).to_contain_text("cycle 3,")
        expect(get_figure(page, "Delivered")).to_contain_text("0.00% of 270.0 Gbps offered")
        page.get_by_role("button", name="Whole run").click()
        page.reload()
        expect(page.locator("#figures h2")).to_have_text("whole run, cycles 0 to 7")
        expect(get_figure(page, "Delivered").locator("strong")).to_contain_text("Gbps")


def test_another_run_into_the_directory_replaces_all_of_the_page(page, fault_run, tmp_path):
    directory = shutil.copytree(fault_run, tmp_path / "run")
    overload_badge = page.locator(".promise", has_text="overload").locator(".badge")
    with serve_page(directory) as url:
        page.goto(url)
        page.locator("#demands a").first.click()
        expect(overload_badge).to_have_text("held")
        expect(page.locator("#detail .offered_gbps dd")).to_have_text("250.0 Gbps")
        (directory / "report.json").unlink()
        expect(page.locator("#phase")).to_have_text("waiting")
        expect(page.locator(".figure, .promise")).to_have_count(0)
        simulate_halved_traffic(fault_run, directory)
        expect(overload_badge).to_have_text("violated")
        expect(get_problem(page, "overload promise violated")).to_be_visible()
        expect(page.locator("#facts")).to_contain_text("mode lp")
        expect(page.locator("#detail .offered_gbps dd")).to_have_text("125.0 Gbps")


def test_figures_are_stale_while_the_server_is_stopped(page, fault_run):
    with serve_page(fault_run) as url:
        page.goto(url)
        expect(page.locator("#phase")).to_have_text("finished")
    expect(page.locator(".promise .badge")).to_have_text(["stale"] * 5)
    expect(page.locator("#warning")).to_contain_text(re.compile(r"stale: ([2-9]|\d\d+) s old"))
    with serve_page(fault_run, port=urlsplit(url).port):
        expect(page.locator("#phase")).to_have_text("finished")
        expect(page.locator("#warning, .stale")).to_have_count(0)


def test_the_timeline_leads_to_each_fault_and_fallback(page, fault_url):
    page.goto(fault_url)
    expect(page.locator("#events tbody a")).to_contain_text(["fallback", "link down", "kill"])
    line_styles = {pages.read_line_style(page, 1)}
    page.locator(".lane a[title*='(link 1)']").click(position={"x": 5, "y": 5})
    expect(page.locator("#detail .heading")).to_contain_text("end of cycle 2")
    expect(page.locator("#detail .members .badge")).to_have_text(["down", "up"])
    expect(get_problem(page, "member down")).to_contain_text(f"{B} ↔ {C} (link 1)")
    line_styles.add(pages.read_line_style(page, 1))
    page.get_by_role("slider").press("ArrowRight")
    expect(get_problem(page, "link down")).to_have_count(2)
    assert len({*line_styles, pages.read_line_style(page, 1)}) == 3

    page.locator("#events").get_by_role("link", name="fallback").click()
    expect(page.locator("#detail .routers dd")).to_contain_text("safe")
    assert page.url.endswith("#cycle=4&show=slice&slice=1")
    page.go_back()
    page.reload()
    expect(page.locator("#detail .members .badge")).to_have_text(["down", "down"])


def test_the_map_describes_its_layer_and_opens_what_is_clicked(page, fault_run, fault_url):
    page.goto(f"{fault_url}#cycle=3")
    site_pixels = np.array(pages.read_site_pixels(page))
    page.mouse.move(*site_pixels[:2].mean(axis=0))
    expect(page.get_by_role("tooltip")).to_contain_text(f"{A} → {B}: 0.0%")
    page.get_by_role("button", name="Peak").press("Enter")
    peak = json.loads((fault_run / "report.json").read_text())["link_peak_utilization"][0]
    assert peak > 0.2
    expect(page.get_by_role("tooltip")).to_have_text(f"{A} ↔ {B}: peak {peak:.1%}")
    page.mouse.click(*site_pixels[3])
    expect(page.locator("#detail h2")).to_have_text(f"site {D}")
    assert page.locator("img").count() == 0


def test_each_panel_has_every_field_of_show(page, fault_run, fault_url, capsys):
    page.goto(fault_url)
    for text, label, selection in (
        ("ZÜRI", "site", ["router", B]),
        ("rich > 00", "link", ["link", B, C]),
        ("IMG 007", "demand", ["demand", A, C]),
    ):
        view = read_view(capsys, "show", fault_run, *selection)
        open_match(page, text, label)
        expect(page.locator("#detail h2")).to_have_text(f"{label} {' → '.join(selection[1:])}")
        for name, value in view.items():
            field = page.locator(f"#detail div.{name}")
            if isinstance(value, list) and value and isinstance(value[0], dict):
                expect(field.locator("tbody tr:not(.row-title)")).to_have_count(len(value))
            elif name.endswith("_gbps") and value:
                expect(field).to_contain_text(f"{value:.1f} Gbps")
            elif value is not None:
                expect(field).to_contain_text(value if isinstance(value, str) else "")
    page.locator("#detail .hop").last.click()
    page.locator("#link-history .u-over").last.hover()
    shares = page.locator("#link-history .u-legend").last
    expect(shares).to_contain_text(re.compile(r"slice 0\s*[\d.]+%\s*slice 1\s*[\d.]+%"))


def test_the_keyboard_finds_opens_follows_and_closes(page, fault_url):
    page.goto(fault_url)
    expect(page.locator("#links tbody a").first).to_have_text(f"{B} → {C}")
    page.keyboard.type("/1E")
    expect(page.get_by_role("option")).to_have_count(5)
    for key, title in (
        ("ArrowDown", None),
        ("Enter", f"link {D} → {C}"),
        *[("Tab", None)] * 3,
        ("Enter", f"site {C}"),
    ):
        page.keyboard.press(key)
        if title:
            expect(page.locator("#detail h2")).to_have_text(title)
            expect(page.locator("#detail table").first).to_be_visible()
    page.keyboard.press("Escape")
    expect(page.locator("#detail")).to_have_count(0)
    expect(page.get_by_role("combobox")).to_be_focused()


def test_the_search_box_agrees_with_show_find(page, fault_url):
    topology = generate_scenario("small", cycle_count=1).topology
    topology = replace(topology, circuit_ids={3: "Straße_7", 4: "Łódź-Ærø"})
    network = Network(topology, 2, np.arange(topology.site_count, dtype=np.int32) % 2, 8, 8)
    layout = json.loads(msgspec.json.encode(build_layout(network)))
    page.goto(fault_url)
    queries = "new york", "link 74", "slice 1", "router-6", "São > NEW y", "strasse", "7", "o n"
    for query in (*queries, "lodz aero", "site tokyo", "link dallas seattle", "demand tok fra"):
        matches = page.evaluate("inputs => findMatches(...inputs)", [layout, query, 8])
        actual = [(each["subject"], tuple(each["sites"]), each.get("alias")) for each in matches]
        expected = [
            (each.subject, each.sites, each.alias) for each in find_matches(network, query, 8)
        ]
        assert actual == expected != []
    for query, title in (
        ("slice 1", "slice 1"),
        ("router-2", f"site {C}"),
        (f"link {B} {C}", f"link {B} → {C}"),
        (f"site {D}", f"site {D}"),
        ("link 3", f"link {C} → {D}"),
    ):
        page.get_by_role("combobox").fill(query)
        page.keyboard.press("Enter")
        expect(page.locator("#detail h2")).to_have_text(title)


def test_the_layer_of_the_map_survives_a_selection_and_a_reload(page, fault_url):
    page.goto(fault_url)
    page.get_by_role("button", name="Peak").click()
    page.locator("#links a").first.click()
    page.reload()
    expect(page.locator("#detail h2")).to_contain_text("link")
    expect(page.get_by_role("button", name="Peak")).to_have_attribute("aria-pressed", "true")
    expect(page.locator("#network .heading")).to_contain_text("peak of cycles 0 to 7")


def test_problems_and_details_are_in_view_at_any_window_size(page, fault_url):
    for width, height in (360, 640), (800, 400), (1024, 700), (2560, 1440):
        page.set_viewport_size({"width": width, "height": height})
        page.goto(f"{fault_url}?width={width}#cycle=4")
        expect(page.locator("#attention li").first).to_be_in_viewport(ratio=1)
        page.locator("#demands a").first.click()
        expect(page.locator("#detail")).to_be_in_viewport(ratio=0.99)
        expect(page.locator("#detail .offered_gbps")).to_be_in_viewport(ratio=1)
        assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_a_bad_url_names_its_error(page, fault_url):
    for fragment, error in (
        ("cycle=99", "cycle is 99; expected 0 to 7"),
        ("time=noon", "time is 'noon'"),
        ("show=router&site=absent", "'absent' is not in the topology"),
        ("show=link", "expected router with 1"),
    ):
        page.goto(f"{fault_url}#{fragment}")
        expect(page.locator(".banner")).to_contain_text(error)


def test_no_label_covers_a_site_of_the_backbone(page, fault_url):
    topology = generate_scenario("backbone", cycle_count=1).topology
    layout = build_layout(Network(topology, 1, np.zeros(topology.site_count, np.int32), 8, 8))
    page.goto(fault_url)
    page.locator(pages.MAP).wait_for()
    page.evaluate(RENDER_MAP, json.loads(msgspec.json.encode(layout)))
    site_pixels = np.array(pages.read_site_pixels(page))
    boxes = [label.bounding_box() for label in page.locator(".label span").all()]
    assert len(boxes) >= 10
    for box in boxes:
        offsets = site_pixels - [box["x"], box["y"]]
        assert not ((offsets >= -1) & (offsets <= [box["width"], box["height"]])).all(axis=1).any()

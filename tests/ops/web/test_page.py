"""The web page in a real browser, and its server."""

import os
import signal
from contextlib import contextmanager
from dataclasses import replace
from http.client import HTTPConnection
from urllib.parse import urlsplit

import numpy as np
import pytest
from playwright.sync_api import expect

from geltrun.model.deployment import Network
from geltrun.model.settings import Mode
from geltrun.ops.web.layout import build_layout
from tests.bottleneck_network import A, B, C, start_tls_cluster, write_bottleneck_scenario
from tests.browser import open_page
from tests.commands import read_process_ids, run_command, start_command, wait_until
from tests.programs import require_program
from tests.topologies import build_topology

HAS_OVERLOAD_COLOR = """canvas => {
    const pixels = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    return new Uint32Array(pixels.data.buffer).includes(0xff6438ff);
}"""

expect.set_options(timeout=240_000)


@pytest.fixture(scope="module")
def mode_runs(tmp_path_factory):
    root = tmp_path_factory.mktemp("modes")
    scenario_directory = write_bottleneck_scenario(root / "scenario", 2)
    for mode in Mode:
        run_command("simulate", scenario_directory, "--mode", mode, "--output", root / mode)
    return [root / mode for mode in Mode]


@contextmanager
def serve_page(directory):
    with start_command("web", directory, "--port", 0) as server:
        line = server.stdout.readline()
        assert line.startswith("Serving http://127.0.0.1:"), line
        yield line.split()[-1]


def test_the_file_is_self_contained_and_compares_the_modes(mode_runs, tmp_path):
    path, requested_urls = tmp_path / "page.html", []
    assert run_command("web", mode_runs[0], "--compare", *mode_runs[1:], "--output", path) == 0
    with open_page(require_program("chromium")) as page:
        page.on("request", lambda request: requested_urls.append(request.url))
        page.goto(path.as_uri())
        expect(page.locator(".promise")).to_have_count(5)
        expect(page.locator(".promise", has_text="overload").locator(".badge")).to_have_text("held")
        expect(page.locator("#slices tbody tr")).to_have_count(2)
        expect(page.locator(".run h3")).to_have_text(list(Mode))
        expect(page.locator(".run .violated")).to_have_text(["250.0%", "250.0%"])
        budgeted_map, _, lp_map = page.locator(".run canvas").all()
        wait_until(lambda: lp_map.evaluate(HAS_OVERLOAD_COLOR))
        assert not budgeted_map.evaluate(HAS_OVERLOAD_COLOR)

        utilization_image = page.locator("#map").screenshot()
        page.get_by_role("button", name="Slice").click()
        wait_until(lambda: page.locator("#map").screenshot() != utilization_image)
        page.get_by_role("button", name="Peak").click()
        page.locator("#throughput svg").hover()
        expect(page.locator("#tooltip")).to_contain_text("offered: 270.0 Gbps")
        page.locator("#demands tbody tr").click()
        expect(page.locator("#selection td").first).to_have_text(f"{A} → {B} → {C}")
        x, y = page.evaluate("networkMap.projectPoint(...networkMap.points[0])")
        page.locator("#map").click(position={"x": x, "y": y})
        expect(page.locator("#selection-title")).to_have_text(A)
        page.get_by_label("Find a site").fill(B)
        expect(page.locator("#selection td").first).to_have_text(f"{B} → {C}")
        assert page.locator("img").count() == 0
    assert requested_urls == [path.as_uri()]


def test_the_live_page_follows_a_fault_and_then_shows_the_report(tmp_path):
    with (
        open_page(require_program("chromium")) as page,
        start_tls_cluster(tmp_path) as directory,
        serve_page(directory) as url,
    ):
        page.goto(url)
        expect(page.locator("#origin")).to_have_text("live")
        expect(page.locator(".figure", has_text="Routers on plan")).to_contain_text("4 / 4")
        expect(page.locator("#demands")).to_contain_text(f"{B} → {C}")
        os.kill(read_process_ids(directory)["controller-1"], signal.SIGSTOP)
        expect(page.locator("#unreachable")).to_contain_text("controller-1")
        expect(page.locator("#slices tbody tr").last).to_contain_text("safe")
        expect(page.locator(".promise", has_text="fallback")).to_contain_text("attention")
        run_command("report", directory, "--no-baselines")
        expect(page.locator("#origin")).to_have_text("finished")
        page.close()


def test_the_server_refuses_foreign_host_names_and_writes(mode_runs):
    def request_status(method, path, host):
        connection = HTTPConnection(urlsplit(url).netloc)
        connection.request(method, path, headers={"Host": host})
        with connection.getresponse() as response:
            return response.status

    with serve_page(mode_runs[0]) as url:
        assert request_status("GET", "/state.json", "localhost:8470") == 200
        assert request_status("GET", "/", "[::1]:8470") == 200
        assert request_status("GET", "/state.json", "localhost.example") == 403
        assert request_status("GET", "/", "127.0.0.1.example:8470") == 403
        assert request_status("GET", "/run.json", "localhost") == 404
        assert request_status("POST", "/", "localhost") == 501


def test_unsafe_options_are_refused(mode_runs, tmp_path, capsys):
    path = tmp_path / "notes.html"
    assert run_command("web", mode_runs[0], "--listen", "0.0.0.0", "--output", path) == 2
    assert "beyond loopback" in capsys.readouterr().err
    assert [run_command("web", mode_runs[0], "--output", path) for _ in range(2)] == [0, 0]
    path.write_text("notes")
    assert run_command("web", mode_runs[0], "--output", path) == 2
    assert path.read_text() == "notes"
    assert run_command("web", mode_runs[0], "--output", tmp_path / "absent" / "page.html") == 2
    assert "absent is not a directory" in capsys.readouterr().err


def test_a_site_without_coordinates_is_placed_between_its_neighbours():
    degrees = np.array([10.0, np.nan, 30.0])
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])
    topology = replace(topology, latitude=degrees, longitude=degrees)
    layout = build_layout(Network(topology, 1, np.zeros(3, np.int32), 8, 8))
    np.testing.assert_allclose(layout.positions, [[10, 10], [20, 20], [30, 30]], atol=1)

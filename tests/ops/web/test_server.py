"""The page's server, options and layout, without a browser."""

from dataclasses import replace
from http.client import HTTPConnection
from urllib.parse import urlsplit

import numpy as np

from geltrun.model.deployment import Network
from geltrun.ops.web.layout import build_layout
from tests.commands import run_command
from tests.ops.web.pages import serve_page
from tests.topologies import build_topology


def test_the_server_refuses_foreign_host_names_and_writes(fault_run):
    def request_status(method, path, host):
        connection = HTTPConnection(urlsplit(url).netloc)
        connection.request(method, path, headers={"Host": host})
        with connection.getresponse() as response:
            return response.status

    with serve_page(fault_run) as url:
        assert request_status("GET", "/state.json", "localhost:8470") == 200
        assert request_status("GET", "/", "[::1]:8470") == 200
        assert request_status("GET", "/state.json", "localhost.example") == 403
        assert request_status("GET", "/", "127.0.0.1.example:8470") == 403
        assert request_status("GET", "/run.json", "localhost") == 404
        assert request_status("GET", "/state.json?cycle=x", "localhost") == 400
        assert request_status("POST", "/", "localhost") == 501


def test_unsafe_options_are_refused(fault_run, tmp_path, capsys):
    path = tmp_path / "notes.html"
    assert run_command("web", fault_run, "--listen", "0.0.0.0", "--output", path) == 2
    assert "beyond loopback" in capsys.readouterr().err
    assert [run_command("web", fault_run, "--output", path) for _ in range(2)] == [0, 0]
    path.write_text("notes")
    assert run_command("web", fault_run, "--output", path) == 2
    assert path.read_text() == "notes"
    assert run_command("web", fault_run, "--output", tmp_path / "absent" / "page.html") == 2
    assert "absent is not a directory" in capsys.readouterr().err


def test_a_site_without_coordinates_is_placed_between_its_neighbours():
    degrees = np.array([10.0, np.nan, 30.0])
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])
    topology = replace(topology, latitude=degrees, longitude=degrees)
    layout = build_layout(Network(topology, 1, np.zeros(3, np.int32), 8, 8))
    np.testing.assert_allclose(layout.positions, [[10, 10], [20, 20], [30, 30]], atol=1)

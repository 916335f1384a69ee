"""``geltrun shadow`` with several routers per site, against a real Prometheus."""

import json

import pytest

from benchmarks.prometheus import Exporter, start_prometheus
from geltrun.storage.run_directory import RunDirectory
from tests.commands import read_view, run_command, start_command, wait_until
from tests.programs import require_program
from tests.shadow.test_shadow_command import wait_for_full_delivery
from tests.triangle_network import write_router_triangle

# By a router's name or address, to a site's name or anycast address.
RATES_GBPS = {
    ("a1", "B", "bulk"): 100.0,
    ("192.0.2.12", "192.0.2.2", "bulk"): 50.0,
    ("c", "A", "bulk"): 20.0,
}


def test_a_site_divides_its_live_traffic_among_the_routers_in_service(tmp_path, capsys):
    def read_offered_rates():
        views = (read_view(capsys, "show", directory.root, "router", name) for name in ("a1", "a2"))
        return [view["offered_gbps"] for view in views]

    require_program("prometheus")
    write_router_triangle(tmp_path)
    directory = RunDirectory(tmp_path / "output")
    with start_prometheus(tmp_path, Exporter(RATES_GBPS), scrape_interval_ms=250) as prometheus:
        command = [
            *("shadow", tmp_path / "links.csv", "--routers", tmp_path / "routers.csv"),
            *("--output", directory.root, "--slices", 2, "--identifiers", tmp_path),
            *("--cycle-seconds", 4, "--poll-seconds", 0.5, *prometheus.list_shadow_options()),
        ]
        with start_command(*command) as process:
            assert "Starting 5 emulated routers" in wait_for_full_delivery(process, 170)
            assert read_offered_rates() == pytest.approx([75, 75], rel=0.01)
            assert run_command("drain", directory.root, "--router", "a2", "--force") == 0
            assert read_offered_rates() == pytest.approx([150, 0], rel=0.01)
            assert run_command("undrain", directory.root, "--router", "a2") == 0
            wait_until(lambda: read_offered_rates() == pytest.approx([75, 75], rel=0.01))
            process.terminate()
            assert process.wait() == 0
        with start_command(*command) as process:
            assert "Resuming 5 emulated routers" in wait_for_full_delivery(process, 170)
    assert run_command("report", directory.root) == 0
    baseline = json.loads(directory.shadow_report_path.read_text())["shortest_path"]
    assert baseline["max_utilization"] == pytest.approx(1.5, rel=0.01)
    assert baseline["busiest_link"] == ["a1", "b1"]


def test_a_router_takes_traffic_once_it_has_a_circuit(tmp_path, capsys):
    def read_offered_rates():
        views = (read_view(capsys, "show", directory, "router", name) for name in ("a1", "a2"))
        return [view["offered_gbps"] for view in views]

    require_program("prometheus")
    (tmp_path / "links.csv").write_text("source,target,capacity_gbps,latency_ms\na1,b,100,1\n")
    (tmp_path / "routers.csv").write_text("router,site\na1,A\na2,A\nb,B\n")
    directory, exporter = tmp_path / "output", Exporter({("A", "B", "bulk"): 60.0})
    with start_prometheus(tmp_path, exporter, scrape_interval_ms=250) as prometheus:
        command = [
            *("shadow", tmp_path / "links.csv", "--routers", tmp_path / "routers.csv"),
            *("--output", directory, "--slices", 1, "--cycle-seconds", 4, "--poll-seconds", 0.5),
        ]
        with start_command(*command, *prometheus.list_shadow_options()) as process:
            wait_for_full_delivery(process, 60)
            assert read_offered_rates() == pytest.approx([60, 0], rel=0.01)
            circuit = "new", "a2", "b", "--capacity-gbps", 100, "--latency-ms", 1, "--force"
            assert run_command("circuit", "add", directory, *circuit) == 0
            wait_until(lambda: read_offered_rates() == pytest.approx([30, 30], rel=0.01))

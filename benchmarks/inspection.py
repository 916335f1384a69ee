"""Time status, show, the web page and the metrics, on running clusters and on finished runs."""

import argparse
import json
import shutil
import ssl
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

from playwright.sync_api import sync_playwright
from prometheus_client.parser import text_string_to_metric_families
from tabulate import tabulate

from benchmarks.commands import GELTRUN
from geltrun.node.certificates import METRICS_SERVER_NAME
from geltrun.node.inventory import read_inventory
from geltrun.storage.run_directory import RunDirectory

SCRAPED_ROUTER_COUNT = 20
WAIT_FOR_FRAME = "new Promise(done => requestAnimationFrame(() => requestAnimationFrame(done)))"
# Reading a pixel forces the browser to rasterize the frame.
MEASURE_REDRAW = """async (element) => {
    const start = performance.now();
    element.networkMap.setScene(element.networkMap.scene);
    await new Promise(requestAnimationFrame);
    element.querySelector(".leaflet-overlay-pane canvas").getContext("2d").getImageData(0, 0, 1, 1);
    return performance.now() - start;
}"""

Measurements = Iterator[tuple[str, list[float]]]


def scrape_metrics(directory: RunDirectory, node: str, client_name: str = "observer") -> str:
    entry = read_inventory(directory.inventory_path).entries[node]
    connection = HTTPConnection(entry.host, entry.metrics_port, timeout=30)
    connection.connect()
    if (certificates := directory.certificate_directory).exists():
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(certificates / "authority.pem")
        tls.load_cert_chain(
            certificates / f"{client_name}.pem", certificates / f"{client_name}.key"
        )
        connection.sock = tls.wrap_socket(connection.sock, server_hostname=METRICS_SERVER_NAME)
    connection.request("GET", "/metrics")
    with connection.getresponse() as response:
        return response.read().decode()


def measure_ms(action: Callable[[], object]) -> float:
    start_s = time.perf_counter()
    action()
    return 1000 * (time.perf_counter() - start_s)


def measure_directory(directory: Path, repeat_count: int) -> Measurements:
    status = json.loads(subprocess.check_output([*GELTRUN, "status", directory, "--json"]))
    source, target = (status["busiest_links"][0][end] for end in ("source", "target"))
    for command, *subject in (
        ["status"],
        ["show", "router", source],
        ["show", "link", source, target],
        ["show", "demand", source, target],
    ):
        run_command = partial(subprocess.check_output, [*GELTRUN, command, directory, *subject])
        name = " ".join([command, *subject[:1]])
        yield f"`{name}`, ms", [measure_ms(run_command) for _ in range(repeat_count)]
    yield from measure_page(directory, repeat_count)
    if status["origin"] == "live":
        yield "unreachable nodes", [len(status["unreachable_nodes"])]
        yield from measure_scrapes(RunDirectory(directory))


def measure_page(directory: Path, repeat_count: int) -> Measurements:
    def load_page() -> None:
        page.goto(url)
        page.locator("#network .map").wait_for()
        page.evaluate(WAIT_FOR_FRAME)

    def open_link(result_selector: str) -> None:
        page.locator("#links tbody a").first.click()
        page.locator(result_selector).wait_for()

    command = [*GELTRUN, "web", directory, "--port", "0"]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1440, "height": 900})
        start_s = time.perf_counter()
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
            try:
                url = server.stdout.readline().split()[-1]
                yield "`web` until it serves, ms", [1000 * (time.perf_counter() - start_s)]
                yield "page load, ms", [measure_ms(load_page) for _ in range(repeat_count)]
                redraw_map = partial(page.locator("#network .map").evaluate, MEASURE_REDRAW)
                yield "map redraw, ms", [redraw_map() for _ in range(repeat_count)]
                yield "link panel, ms", [measure_ms(partial(open_link, "#detail .members"))]
                yield "its history, ms", [measure_ms(partial(open_link, "#link-history"))]
                yield (
                    "first response, KiB",
                    [len(page.request.get(f"{url}state.json").body()) / 1024],
                )
            finally:
                server.kill()


def measure_scrapes(directory: RunDirectory) -> Measurements:
    nodes = [name for name in read_inventory(directory.inventory_path).entries if "router" in name]
    scrapes = [partial(scrape_metrics, directory, node) for node in nodes[:SCRAPED_ROUTER_COUNT]]
    yield "router scrape, ms", list(map(measure_ms, scrapes))
    results = [
        {family.name: family.samples for family in text_string_to_metric_families(scrape())}
        for scrape in scrapes
    ]
    yield "series per router", [sum(map(len, result.values())) for result in results]
    resident_mib = [result["process_resident_memory_bytes"][0].value / 2**20 for result in results]
    yield "router resident MiB", resident_mib


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="live or finished")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args(argv)
    rows: dict[str, dict[str, str]] = {}
    for directory in arguments.directories:
        for name, values in measure_directory(directory, arguments.repeats):
            cell = f"{statistics.median(values):,.0f}"
            cell += f" ({max(values):,.0f})" if len(values) > 1 else ""
            rows.setdefault(name, {"median (worst)": name})[directory.name] = cell
    print(tabulate(list(rows.values()), "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()

"""A shadow cluster takes samples again when it is resumed after a migration that adds a site.

With --control the migration adds only a circuit.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import GELTRUN, IS_CONTROL, run_reproduction


def write_inventory(workspace, shadow):
    entries = json.loads((shadow.directory / "inventory.json").read_text())["entries"]
    rows = [
        f"{node},{entry['host']},{entry['port']},{entry['metrics_port']},{entry['data_directory']}"
        for node, entry in entries.items()
    ]
    if not IS_CONTROL:
        ports = f"{workspace.allocate_port()},{workspace.allocate_port()}"
        rows.append(f"router-3,127.0.0.1,{ports},nodes/router-3")
    header = "node,host,port,metrics_port,data_directory"
    (workspace.root / "inventory.csv").write_text("\n".join([header, *rows]))


def check_promise(workspace):
    def list_series(time_s):
        yield {"source": "a", "target": "b"}, 40 * time_s

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    links = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
    shadow = Shadow(workspace, links, prometheus, 5)
    links.append(("c", "a" if IS_CONTROL else "d", 100))
    write_links(workspace.root / "links.csv", links)
    (workspace.root / "traffic.csv").write_text("source,target,rate_gbps\na,b,40\n")
    workspace.run_geltrun("import", "links.csv", "recent", "--traffic", "traffic.csv")
    options = "--from", "shadow", "--workers", 1, "--training-samples", 8
    workspace.run_geltrun("provision", "recent", "new", *options)
    write_inventory(workspace, shadow)
    options = "--to", "new", "--inventory", "inventory.csv"
    result = workspace.run_geltrun("migrate", "prepare", "shadow", *options, check=False)
    if result.returncode == 2 and "shadow cluster" in result.stderr and not IS_CONTROL:
        return False, f"the migration was refused: {result.stderr}"
    workspace.run_geltrun("migrate", "commit", "shadow", "--to", "new")
    processes = [shadow.process]
    if not IS_CONTROL:
        arguments = [GELTRUN, "node", "shadow", "router-3"]
        processes.append(workspace.start_process("router-3", arguments))
    workspace.run_geltrun("migrate", "finish", "shadow", "--to", "new")
    for process in processes:
        process.terminate()
        process.wait()
    workspace.start_process("resumed", shadow.arguments)
    output_path, deadline_s = workspace.root / "resumed.out", time.monotonic() + 45
    while "Gbps offered" not in output_path.read_text() and time.monotonic() < deadline_s:
        time.sleep(1)
    output = output_path.read_text()
    return "Gbps offered" not in output, f"expected a sample; the output ends with {output[-200:]}"


run_reproduction(check_promise)

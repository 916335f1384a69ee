"""A shadow cluster of three sites, and a deployment that adds a circuit or a fourth site."""

import json
import signal

from harness.monitored_cluster import write_links
from harness.prometheus import Exporter, Prometheus, Shadow

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]


def prepare_migration(workspace, adds_site):
    """Return the running cluster, after ``migrate prepare --to new``."""

    def list_series(time_s):
        yield {"source": "a", "target": "b"}, 40 * time_s

    prometheus = Prometheus.scrape_exporter(workspace, Exporter(workspace, list_series))
    shadow = Shadow(workspace, LINKS, prometheus)
    write_links(workspace.root / "new-links.csv", [*LINKS, ("c", "d" if adds_site else "a", 100)])
    workspace.write_csv("traffic.csv", "source,target,rate_gbps", [("a", "b", 40)])
    workspace.run_geltrun("import", "new-links.csv", "recent", "--traffic=traffic.csv")
    options = "--from=shadow", "--workers=1", "--training-samples=8"
    workspace.run_geltrun("provision", "recent", "new", *options)
    columns = "host", "port", "metrics_port", "data_directory"
    entries = json.loads((shadow.directory / "inventory.json").read_text())["entries"]
    rows = [(node, *map(entry.get, columns)) for node, entry in entries.items()]
    if adds_site:
        ports = workspace.allocate_port(), workspace.allocate_port()
        rows.append(("router-3", "127.0.0.1", *ports, "nodes/router-3"))
    workspace.write_csv("inventory.csv", ",".join(["node", *columns]), rows)
    workspace.run_geltrun("migrate", "prepare", "shadow", "--to=new", "--inventory=inventory.csv")
    return shadow


def restart_shadow(shadow, topology_path):
    """Return at once. The output of earlier starts is discarded."""
    shadow.process.send_signal(signal.SIGINT)
    shadow.process.wait(60)
    shadow.arguments[2] = topology_path
    shadow.workspace.get_output_path("shadow").unlink()
    shadow.process = shadow.workspace.start_process("shadow", shadow.arguments)

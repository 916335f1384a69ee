"""Nodes without certificates or `--insecure` send tokens beyond loopback after a site is added.

The script runs in a private network namespace, in which 192.0.2.1 is a local address. The control
has that address in the inventory before the nodes start.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

if "IN_NETWORK_NAMESPACE" not in os.environ:
    os.environ["IN_NETWORK_NAMESPACE"] = "1"
    options = ["--net", *["--map-root-user"] * bool(os.geteuid())]
    os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc

from harness.installed_cluster import BUNDLES, SITE_NAMES, run_experiment, write_links_csv

HOST, PORT = "192.0.2.1", 25500


class CallerRecorder(grpc.GenericRpcHandler):
    def __init__(self):
        self.callers = set()

    def service(self, details):
        metadata = dict(details.invocation_metadata)
        if "geltrun-token" in metadata and metadata["geltrun-caller"] != "operator":
            self.callers.add(metadata["geltrun-caller"])


def check_guard(cluster, arguments):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    server = grpc.server(ThreadPoolExecutor(2), [recorder := CallerRecorder()])
    server.add_insecure_port(f"{HOST}:{PORT}")
    server.start()
    cluster.provision()
    write_links_csv(cluster.root / "new.csv", [*SITE_NAMES, "zrh"], [*BUNDLES, (6, 1), (6, 4)])
    cluster.run_geltrun("import", "new.csv", "new-scenario", "--slices", 2)
    cluster.run_geltrun("provision", "new-scenario", "new", "--from", "deployment", "--workers", 1)
    cluster.configure(dict.fromkeys(cluster.list_nodes(), 0), has_tls=False, start_delay_s=10)
    path = cluster.get_machine_directory(0) / "inventory.json"
    if arguments.control:
        inventory = json.loads(path.read_text())
        inventory["entries"]["router-6"] = {"host": HOST, "port": PORT, "data_directory": "data"}
        path.write_text(json.dumps(inventory))
    supervisor = cluster.start_machine(0)
    if not arguments.control:
        cluster.start_observer()
        cluster.wait_for_plans()
        with (cluster.root / "inventory.csv").open("a") as file:
            file.write(f"router-6,{HOST},{PORT},,data\n")
        prepare = "migrate", "prepare", "cluster", "--to", "new", "--inventory", "inventory.csv"
        cluster.run_geltrun(*prepare, check=False)
        shutil.copy(cluster.directory / "inventory.json", path)
        cluster.run_geltrun(*prepare, check=False)
    time.sleep(8)
    return recorder.callers, (
        f"expected: no node sends a token to {HOST} in plain text; observed: "
        f"{sorted(recorder.callers)} did, supervisor exit status {supervisor.poll()}"
    )


run_experiment(check_guard)

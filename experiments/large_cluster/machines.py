"""The inventory of the drill on many machines, and the collection of their logs."""

import csv
import itertools
import json
import re
import shutil
import tarfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.request import urlopen

import numpy as np
import psutil

from experiments.large_cluster.drill import (
    CONTROLLERS_PER_SLICE,
    REGION_COUNT,
    Step,
    assign_regions,
)
from geltrun.model.deployment import Network
from geltrun.model.node import Role
from geltrun.node.inventory import list_nodes

FIRST_PORT, LOG_PORT = 7000, 6999
DOWNLOAD_THREAD_COUNT, DOWNLOAD_TIMEOUT_S = 32, 60
USAGE_DIRECTORY_NAME = "usage"


def write_inventory(
    network: Network, steps: list[Step], hosts_path: Path, data_root: str, path: Path
) -> None:
    """``hosts_path`` has rows of ``host,region,role``. Hosts of a region and role take turns.

    A leader is in the region with most of its routers, and its standby in the next one.
    Replayers stand for the users, so their hosts have no region and take no fault.
    Hosts of the role ``single-router`` get the routers of the step "power loss".
    """
    hosts = defaultdict(list)
    with hosts_path.open() as file:
        for row in csv.DictReader(file):
            hosts[row["role"], row["region"]].append(row["host"])
    turns = {key: itertools.cycle(names) for key, names in hosts.items()}
    ports = defaultdict(lambda: itertools.count(FIRST_PORT))
    router_region, rows = assign_regions(network.topology), []
    single_routers = {each for step in steps if step.name == "power loss" for each in step.targets}
    for node in list_nodes(network, controllers_per_slice=CONTROLLERS_PER_SLICE):
        role, region = node.role.value, ""
        if node.role is Role.ROUTER:
            region = router_region[node.index]
            if node.index in single_routers and ("single-router", str(region)) in turns:
                role = "single-router"
        elif node.role is Role.CONTROLLER:
            counts = np.bincount(router_region[network.router_slice == node.index])
            region = (counts.argmax() + node.instance) % REGION_COUNT
        host = next(turns[role, str(region)])
        rows.append([node, host, next(ports[host]), f"{data_root}/{node}"])
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([["node", "host", "port", "data_directory"], *rows])


def write_usage(cluster_directory: Path) -> None:
    """Record the use of resources of each node since its last start, without child processes."""
    usage_directory = cluster_directory / USAGE_DIRECTORY_NAME
    usage_directory.mkdir(exist_ok=True)
    for row in json.loads((cluster_directory / "processes.json").read_text()):
        process, status = psutil.Process(row["pid"]), Path(f"/proc/{row['pid']}/status").read_text()
        usage = {
            "role": row["role"],
            "cores": sum(process.cpu_times()[:2]) / (time.time() - process.create_time()),
            "peak_mib": int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) / 1024,
        }
        (usage_directory / f"{row['node']}.json").write_text(json.dumps(usage))


def summarize_memory(cluster_directory: Path) -> str:
    """Return the median and the maximum of each role's private MiB on this machine."""
    private_mib = defaultdict(list)
    with suppress(OSError):
        for row in json.loads((cluster_directory / "processes.json").read_text()):
            with suppress(psutil.Error):
                private_bytes = psutil.Process(row["pid"]).memory_full_info().uss
                private_mib[row["role"]].append(private_bytes / 2**20)
    return "; ".join(
        f"{role} {np.median(mib):.1f}, {max(mib):.1f}" for role, mib in private_mib.items()
    )


def serve_logs(cluster_directory: Path) -> None:
    """Answer each request with an archive of this machine's logs. There is no authentication."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            with tarfile.open(fileobj=self.wfile, mode="w|", bufsize=2**20) as archive:
                for name in "logs", USAGE_DIRECTORY_NAME:
                    archive.add(cluster_directory / name, name)

    with HTTPServer(("", LOG_PORT), Handler) as server:
        server.serve_forever()


def collect_logs(cluster_directory: Path, output_directory: Path) -> None:
    """Copy ``cluster_directory`` with the logs of every host that runs ``serve_logs``."""

    def download_logs(host: str) -> None:
        with (
            urlopen(f"http://{host}:{LOG_PORT}", timeout=DOWNLOAD_TIMEOUT_S) as response,
            tarfile.open(fileobj=response, mode="r|", bufsize=2**20) as archive,
        ):
            archive.extractall(output_directory, filter="data")

    shutil.copytree(cluster_directory, output_directory, dirs_exist_ok=True)
    for name in "logs", USAGE_DIRECTORY_NAME:
        (output_directory / name).mkdir(exist_ok=True)
    entries = json.loads((cluster_directory / "inventory.json").read_text())["entries"]
    hosts = sorted({entry["host"] for entry in entries.values()})
    with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as executor:
        futures = {host: executor.submit(download_logs, host) for host in hosts}
    if errors := {host: error for host, each in futures.items() if (error := each.exception())}:
        raise SystemExit(f"no logs from {len(errors)} of {len(hosts)} hosts: {errors}")

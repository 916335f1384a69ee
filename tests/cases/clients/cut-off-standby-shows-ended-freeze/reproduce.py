"""`status` shows no freeze after `unfreeze`. --control does not cut the standby off."""

import asyncio
import json
import shutil
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import (
    IS_CONTROL,
    HarnessError,
    print_log,
    require_condition,
    run_reproduction,
)

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("c", "a"): 20.0}] * 20
STANDBY = "controller-0-1"


async def serve_proxies(port_pairs, is_cut):
    async def copy_stream(reader, writer):
        while content := await reader.read(2**16):
            while is_cut.is_set():
                await asyncio.sleep(0.1)
            writer.write(content)
        writer.close()

    for port, target_port in port_pairs:

        async def handle_connection(reader, writer, target_port=target_port):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
            streams = copy_stream(reader, target_writer), copy_stream(target_reader, writer)
            await asyncio.gather(*streams, return_exceptions=True)

        await asyncio.start_server(handle_connection, "127.0.0.1", port)
    await asyncio.Future()


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC, standbys=[STANDBY])
    directory = shutil.copytree(cluster.directory, workspace.root / "standby")
    inventory, port_pairs = json.loads((directory / "inventory.json").read_text()), []
    for name in cluster.routers:
        inventory["entries"][name]["port"] = port = workspace.allocate_port()
        port_pairs.append((port, cluster.ports[name]))
    (directory / "inventory.json").write_text(json.dumps(inventory))
    proxies = serve_proxies(port_pairs, is_cut := threading.Event())
    threading.Thread(target=asyncio.run, args=[proxies], daemon=True).start()
    cluster.start_nodes(excluded=[STANDBY])
    cluster.wait_for_plans()
    cluster.start_node(STANDBY, directory=directory)
    require_condition(
        lambda: cluster.fetch_metrics(STANDBY)["geltrun_controller_standby"], 60, STANDBY
    )
    workspace.run_geltrun("freeze", "cluster", "--slice", 0)
    time.sleep(5)
    if not IS_CONTROL:
        is_cut.set()
    print_log(workspace.run_geltrun("unfreeze", "cluster", "--slice", 0).stdout)
    time.sleep(45)  # longer than one lease
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    if any("is_frozen" in name for name in cluster.fetch_metrics("controller-0")):
        raise HarnessError("the leader is still frozen")
    return status["frozen_slices"], (
        f"expected no frozen slice; observed {status['frozen_slices']} and {status['slices'][0]}"
    )


run_reproduction(check_promise)

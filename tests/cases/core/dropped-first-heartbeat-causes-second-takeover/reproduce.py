"""C68: after the leader's death, exactly one of its two standbys takes over.

Proxies add 40 ms each way between the controllers and the routers. --control adds no delay.
"""

import asyncio
import json
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import build_cluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

CONTROLLERS = "controller-0", "controller-0-1", "controller-0-2"
DELAY_S, TRIAL_COUNT = 0.0 if IS_CONTROL else 0.04, 5


async def start_proxy(host, port, target_port):
    async def copy_stream(reader, writer):
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(1 << 16):
                loop.call_later(DELAY_S, writer.write, data)
        except OSError:
            pass
        loop.call_later(DELAY_S + 0.001, writer.close)

    async def serve_connection(reader, writer):
        try:
            target_reader, target_writer = await asyncio.open_connection(host, target_port)
        except OSError:
            writer.close()
            return
        await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    return await asyncio.start_server(serve_connection, host, port)


def count_takeovers(cluster):
    lines = {node: cluster.read_output(node).splitlines() for node in CONTROLLERS}
    return {n: [e for e in lines[n] if "LeadershipChanged" in e] for n in CONTROLLERS}


def reproduce_bug(workspace):
    links, rates = [(0, 1, 100, 100), (1, 2, 100, 100), (0, 2, 100, 100)], {(0, 1): 20, (1, 2): 20}
    options = {"cycle_s": 300, "slice_count": 1, "standbys": CONTROLLERS[1:]}
    with build_cluster(workspace, links, rates, rates, **options) as cluster:
        directory = shutil.copytree(cluster.directory, workspace.root / "controllers")
        inventory = json.loads((directory / "inventory.json").read_text())
        servers = []
        for row in (inventory["entries"][node] for node in cluster.routers):
            target_port, row["port"] = int(row["port"]), workspace.allocate_port()
            servers.append(
                cluster.run_coroutine(start_proxy(row["host"], row["port"], target_port))
            )
        (directory / "inventory.json").write_text(json.dumps(inventory))
        cluster.node_directories = dict.fromkeys(CONTROLLERS, directory)
        cluster.start_cluster()
        counts = []
        for _ in range(TRIAL_COUNT):
            time.sleep(7)
            states = {node: cluster.get_controller_state(node) for node in CONTROLLERS}
            leader = next(node for node, e in states.items() if e and not e.is_standby)
            before = count_takeovers(cluster)
            cluster.kill_node(leader)
            time.sleep(11)
            new = [
                e for n, lines in count_takeovers(cluster).items() for e in lines[len(before[n]) :]
            ]
            print_log(
                f"killed {leader}:",
                [
                    (e["node"], e["time"][17:23], e["is_standby"])
                    for e in map(json.loads, sorted(new))
                ],
            )
            counts.append((len(new) + 1) // 2)  # Each further takeover also deposes a leader.
            cluster.start_node(leader)
    return max(counts) > 1, "one takeover for each death", f"takeovers {counts}"


run_reproduction(reproduce_bug)

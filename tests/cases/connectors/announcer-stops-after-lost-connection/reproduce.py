"""K23, K20: once GoBGP is reachable again, every policy is announced, however its connection was
lost.

The bug is a race of about 1 in 300 connections that are lost during a call. So a TCP proxy in front
of gobgpd resets every announcement of 8 controllers for up to 200 s, and then relays normally.
With --control it never resets a connection.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import itertools
import select
import socket
import struct
import threading
from contextlib import suppress

from harness.bgp import Gobgp
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, require_condition, run_reproduction

SITES = "abcdefgh"
LINKS = [(SITES[index - 1], SITES[index], 100) for index in range(len(SITES))]
TRAFFIC = [dict.fromkeys(itertools.permutations(SITES, 2), 1.0)] * 40
ORIGIN_ATTRIBUTE = bytes([0x40, 1, 1, 0])  # occurs only in an announcement


def check_promise(workspace):
    daemon, proxy_port = Gobgp(workspace), workspace.allocate_port()
    listener, is_resetting, reset_times_s = (
        socket.create_server(("127.0.0.1", proxy_port)),
        not IS_CONTROL,
        [],
    )

    def relay_connection(client):
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with (
            suppress(OSError),
            client,
            socket.create_connection(("127.0.0.1", daemon.api_port)) as server,
        ):
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                if source is client and is_resetting and ORIGIN_ATTRIBUTE in data:
                    client.close()
                    reset_times_s.append(time.monotonic())
                    return
                (server if source is client else client).sendall(data)

    def accept_connections():
        while True:
            threading.Thread(
                target=relay_connection, args=listener.accept()[:1], daemon=True
            ).start()

    def count_warnings():
        return [
            (workspace.root / f"controller-{index}.out").read_text().count("GoBGP")
            for index in range(8)
        ]

    threading.Thread(target=accept_connections, daemon=True).start()
    options = "--gobgp-port", proxy_port, "--gnmi-reads", "--shares", "static"
    cluster = MonitoredCluster(
        workspace, LINKS, TRAFFIC, slice_count=8, cycle_s=15, options=options, start_delay_s=30
    )
    cluster.start_nodes()
    cluster.wait_for_plans()
    counts = count_warnings()
    for _ in range(40):  # Stop early once a controller no longer retries.
        time.sleep(5)
        previous_counts, counts = counts, count_warnings()
        if any(previous == count for previous, count in zip(previous_counts, counts, strict=False)):
            break
    is_resetting = False
    with suppress(HarnessError):
        require_condition(lambda: len(daemon.peer.routes) == 56, 45, "56 policies")
    cluster.wait_for_plans(1)
    if not daemon.peer.is_established or any(
        node.poll() is not None for node in cluster.processes.values()
    ):
        raise HarnessError("a process has exited, or the BGP session is down")
    missing_headends = sorted(set(range(8)) - {key[0] for key in daemon.peer.routes})
    return len(daemon.peer.routes) < 56, (
        f"expected 56 policies at the peer within 3 cycles of the last of {len(reset_times_s)} "
        "resets;"
        f" observed {len(daemon.peer.routes)}; headends without any: {missing_headends}"
    )


run_reproduction(check_promise)

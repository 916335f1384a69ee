"""On Open vSwitch, all datagrams of a UDP connection take one path. It needs root.

Each connection sends a small datagram and a fragmented one. With --control, both are small.
"""

import socket
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.drivers.ovs.namespaces import open_socket
from harness.switch_cluster import PAYLOAD, SwitchCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
CONNECTION_COUNT, MARKER, ETH_P_ALL = 64, b"marker", 3
DATAGRAM_BYTES = 500, 500 if IS_CONTROL else 2000


def check_promise(workspace):
    cluster = SwitchCluster(workspace, LINKS, {("a", "b"): 150.0})
    cluster.add_stream("a", "b", 150.0)
    stream = cluster.add_stream("a", "b", 0.0, CONNECTION_COUNT)
    cluster.start_nodes()
    cluster.wait_for_plans()
    time.sleep(10)

    captures, interfaces = {}, defaultdict(set)  # the latter by source port
    for name in "bundle0", "bundle2":
        captures[name] = open_socket(
            cluster.get_switch_directory(0) / "namespace", socket.AF_PACKET
        )
        captures[name].bind((name, ETH_P_ALL))
        captures[name].setblocking(False)
    payload = PAYLOAD.pack(stream.index, 0.0) + MARKER
    for sender in stream.sockets:
        for size in DATAGRAM_BYTES:
            sender.sendto(payload.ljust(size), stream.address)
        time.sleep(0.05)
        for name, capture in captures.items():
            with suppress(BlockingIOError):
                while frame := capture.recv(2000):
                    if MARKER in frame:
                        interfaces[frame[34:36]].add(name)
    if len(set().union(*interfaces.values())) < 2:
        raise HarnessError("the pair is not split over both paths")
    split_count = sum(len(names) > 1 for names in interfaces.values())
    return (
        split_count > 2,
        "one path each",
        f"{split_count} of {len(interfaces)} connections use two",
    )


run_reproduction(check_promise)

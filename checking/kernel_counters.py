"""Reads a packet network's traffic from the kernel, with no help from geltrun's nodes or logs."""

import socket
import struct
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from geltrun.drivers.ovs.namespaces import enter_namespace
from geltrun.drivers.ovs.switch import get_bundle_interface
from geltrun.lab.packets.layout import FRAME_BYTES, Layout, get_host_interface
from geltrun.model.topology import Topology

_NETLINK_HEADER = struct.Struct("=IHH8x")  # length, type, flags
_TC_MESSAGE = struct.Struct("=4xi4xI4x")  # interface index, parent
_TC_STATISTICS = struct.Struct("=QII16xI")  # sent bytes and packets, dropped packets, queued bytes
_QDISC_DUMP = _NETLINK_HEADER.pack(36, 38, 0x301) + bytes(_TC_MESSAGE.size)
_NLMSG_DONE, _TCA_STATS, _TC_H_ROOT = 3, 3, 0xFFFFFFFF


@dataclass(frozen=True)
class KernelSample:
    """Bytes of Ethernet frames."""

    time_s: np.ndarray  # [arc], Unix time at which its queue was read
    offered: np.ndarray  # [arc], to the queue: sent, queued or dropped
    dropped: np.ndarray  # [arc]; the kernel counts packets, which are taken to be the scenario's
    host_sent: np.ndarray  # [router], into its access port
    host_received: np.ndarray  # [router]


class KernelCounters(ExitStack):
    def __init__(self, layout: Layout, topology: Topology) -> None:
        super().__init__()
        self._topology, self._routers, self._host_files = topology, [], []
        for router in range(topology.router_count):
            with enter_namespace(layout.get_switch(router).namespace_path):
                netlink = self.enter_context(socket.socket(socket.AF_NETLINK, socket.SOCK_RAW))
                arcs = {
                    socket.if_nametoindex(get_bundle_interface(arc // 2)): arc
                    for arc in topology.find_outgoing_arcs(router).tolist()
                }
            self._routers.append((netlink, arcs))
        for router_index in range(topology.site_count):
            with enter_namespace(layout.get_host_namespace(router_index)):
                file = self.enter_context(Path("/proc/thread-self/net/dev").open("rb", buffering=0))  # noqa: SIM115
            self._host_files.append(file)

    def read_sample(self) -> KernelSample:
        time_s, offered, dropped = np.zeros((3, self._topology.arc_count))
        for netlink, arcs in self._routers:
            for index, (sent_bytes, _, drop_count, queued_bytes) in _read_root_queues(netlink):
                if (arc := arcs.get(index)) is not None:
                    time_s[arc], dropped[arc] = time.time(), drop_count * FRAME_BYTES
                    offered[arc] = sent_bytes + queued_bytes + dropped[arc]
        # In this order, no packet counts as received but not as sent.
        received, sent = self._read_hosts(column=1), self._read_hosts(column=9)
        return KernelSample(time_s, offered, dropped, sent, received)

    def _read_hosts(self, column: int) -> np.ndarray:
        values = {}
        for file in self._host_files:
            file.seek(0)
            lines = file.read().decode().replace(":", " ").splitlines()[2:]
            values |= {row[0]: float(row[column]) for row in map(str.split, lines)}
        return np.array([values[get_host_interface(each)] for each in range(len(self._routers))])


def _read_root_queues(netlink: socket.socket) -> list[tuple[int, tuple[int, ...]]]:
    """Return the interface index and the statistics of each root qdisc; see rtnetlink(7)."""
    netlink.send(_QDISC_DUMP)
    queues = []
    while content := netlink.recv(1 << 16):
        while content:
            length, message_type, _ = _NETLINK_HEADER.unpack_from(content)
            if message_type == _NLMSG_DONE:
                return queues
            index, parent = _TC_MESSAGE.unpack_from(content, _NETLINK_HEADER.size)
            offset = _NETLINK_HEADER.size + _TC_MESSAGE.size
            while parent == _TC_H_ROOT and offset < length:
                size, attribute = struct.unpack_from("=HH", content, offset)
                if attribute == _TCA_STATS:
                    queues.append((index, _TC_STATISTICS.unpack_from(content, offset + 4)))
                offset += size + -size % 4
            content = content[length + -length % 4 :]
    return queues

"""Sends UDP packets into a router's access port, at a constant rate to each site and class."""

import socket
import struct

import numpy as np

from geltrun.drivers.ovs.namespaces import open_socket
from geltrun.drivers.ovs.pipeline import (
    BUCKET_OFFSET,
    CLASS_DSCP,
    ETH_TYPE_IPV4,
    HOST_ADDRESS,
    get_site_prefix,
)
from geltrun.drivers.ovs.switch import ETH_TYPE_ANNOUNCEMENT, decode_announcement
from geltrun.lab.packets.layout import FRAME_BYTES, Layout, get_host_interface
from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.ingress import IngressState
from geltrun.model.topology import Topology

BATCH_INTERVAL_S = 0.01
# After a longer stall, the older packets are never sent. As a burst they would be another workload.
MAX_BACKLOG_S = 0.03
DISCARD_PORT = 9
# No interface has this address of a site's network, so its host counts the packets and drops them.
SINK_HOST = 2

_SOURCE_PORT = struct.Struct("!H")
_SOURCE_PORT_OFFSET = 34


def build_frame(source_site: int, target_site: int, traffic_class: TrafficClass) -> bytearray:
    addresses = (get_site_prefix(site) + SINK_HOST for site in (source_site, target_site))
    fields = CLASS_DSCP[traffic_class] << 2, FRAME_BYTES - 14, 64, socket.IPPROTO_UDP, *addresses
    header = bytearray(struct.pack("!BBH4xBB2xII", 0x45, *fields))
    header[10:12] = (0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF).to_bytes(2)
    frame = bytearray(HOST_ADDRESS.to_bytes(6) * 2 + ETH_TYPE_IPV4.to_bytes(2) + header)
    frame += struct.pack("!4H", 0, DISCARD_PORT, FRAME_BYTES - _SOURCE_PORT_OFFSET, 0)
    return frame.ljust(FRAME_BYTES, b"\0")


class PacketSender:
    """Each packet of a pair has the next even source port, as if the pair had many connections."""

    def __init__(self, layout: Layout, topology: Topology, router: int) -> None:
        self.site = site = int(topology.router_site[router])
        self._packets_per_gigabit = layout.kbps_per_gbps * 125 / FRAME_BYTES
        self._socket = open_socket(layout.get_host_namespace(site), socket.AF_PACKET)
        self._socket.bind((get_host_interface(router), ETH_TYPE_ANNOUNCEMENT))
        self._socket.setblocking(False)
        self._frames = [
            build_frame(site, target, each)
            for each in TrafficClass
            for target in range(topology.site_count)
        ]
        self._packet_rate = np.zeros((CLASS_COUNT, topology.site_count))
        # The packets due so far. A random start keeps the pairs out of step.
        self._due_count = np.random.default_rng(router).uniform(0, 2**15, len(self._frames))

    def close(self) -> None:
        self._socket.close()

    def set_rates(self, rate_gbps: FloatArray) -> None:
        """``rate_gbps`` is ``[site]`` or ``[class, site]``. Traffic inside the site is not sent."""
        rows = slice(None) if rate_gbps.ndim == 2 else int(TrafficClass.DEFAULT)
        self._packet_rate[:] = 0.0
        self._packet_rate[rows] = rate_gbps * self._packets_per_gigabit
        self._packet_rate[:, self.site] = 0.0

    def send_packets(self, elapsed_s: float) -> None:
        first = self._due_count.astype(np.int64)
        self._due_count += self._packet_rate.ravel() * min(max(elapsed_s, 0.0), MAX_BACKLOG_S)
        end, send = self._due_count.astype(np.int64), self._socket.send
        pairs = np.flatnonzero(end > first)
        for pair, start, stop in np.column_stack([pairs, first[pairs], end[pairs]]).tolist():
            frame = self._frames[pair]
            for index in range(start, stop):
                _SOURCE_PORT.pack_into(frame, _SOURCE_PORT_OFFSET, index << BUCKET_OFFSET & 0xFFFF)
                try:
                    send(frame)
                except OSError:  # The interface is down, or the kernel's backlog is full.
                    break

    def receive_announcement(self) -> IngressState | None:
        """Return the router's newest one, if any has arrived since the last call."""
        state = None
        try:
            while True:
                state = decode_announcement(self._socket.recv(FRAME_BYTES))
        except (OSError, ValueError):
            return state

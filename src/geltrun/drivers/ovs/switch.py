"""What the driver expects of a switch and its machine, and what it reads from the kernel."""

import fcntl
import socket
import struct
from collections.abc import Iterable
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

from geltrun.drivers.ovs.namespaces import enter_namespace
from geltrun.drivers.ovs.openflow import encode_output, encode_packet_out
from geltrun.drivers.ovs.pipeline import ACCESS_PORT, HOST_ADDRESS
from geltrun.model.ingress import IngressState

BRIDGE_NAME = "br0"
ACCESS_INTERFACE = "access"
# The agent sends its ``IngressState`` out of the access port, in place of a routing protocol.
ETH_TYPE_ANNOUNCEMENT = 0x88B5  # IEEE 802, for local experiments
ANNOUNCEMENT_INTERVAL_S = 0.5
ANNOUNCEMENT_HEADER = HOST_ADDRESS.to_bytes(6) * 2 + ETH_TYPE_ANNOUNCEMENT.to_bytes(2)

_RTMGRP_LINK = 1
_SOL_NETLINK, _NETLINK_NO_ENOBUFS = 270, 5
_SIOCGIFFLAGS = 0x8913
_IFF_RUNNING = 0x40
_INTERFACE_REQUEST = struct.Struct("16sH22x")


@dataclass(frozen=True)
class Switch:
    """The bridge ``br0``, with an interface for each outgoing arc and one for the site's hosts."""

    directory: Path  # the daemons' ``OVS_RUNDIR``
    kbps_per_gbps: float  # the rate of packets that represents 1 Gbps of the deployment

    @property
    def namespace_path(self) -> Path:
        """A symbolic link to the switch's network namespace. Without it, that is the agent's."""
        return self.directory / "namespace"

    @property
    def openflow_path(self) -> Path:
        return self.directory / f"{BRIDGE_NAME}.mgmt"

    @property
    def control_path(self) -> Path:
        return self.directory / "ovs-vswitchd.ctl"


def get_bundle_interface(bundle: int) -> str:
    """It carries the bundle's packets, at the capacity of the live members."""
    return f"bundle{bundle}"


def get_link_interface(link: int) -> str:
    """It carries no packets. Its carrier is the signal of that member of a bundle."""
    return f"link{link}"


def encode_announcement(state: IngressState) -> bytes:
    """Return the OpenFlow message that sends it."""
    return encode_packet_out(encode_output(ACCESS_PORT), ANNOUNCEMENT_HEADER + state.encode())


def decode_announcement(frame: bytes) -> IngressState:
    return IngressState(frame[len(ANNOUNCEMENT_HEADER) :].rstrip(b"\0").decode())


class InterfaceMonitor:
    """``notifications`` becomes readable when an interface changes."""

    def __init__(self, namespace_path: Path) -> None:
        with enter_namespace(namespace_path) if namespace_path.is_symlink() else nullcontext():
            self.notifications = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
            self._counters = Path("/proc/thread-self/net/dev").open("rb", buffering=0)  # noqa: SIM115
        # An overflow would otherwise set POLLERR, after which libuv stops polling the socket.
        self.notifications.setsockopt(_SOL_NETLINK, _NETLINK_NO_ENOBUFS, 1)
        self.notifications.bind((0, _RTMGRP_LINK))
        self.notifications.setblocking(False)

    def close(self) -> None:
        self.notifications.close()
        self._counters.close()

    def find_failed_links(self, links: Iterable[int]) -> frozenset[int]:
        """Discard the notifications, and return the links without a carrier or an interface."""
        with suppress(BlockingIOError):
            while self.notifications.recv(1):
                pass
        return frozenset(link for link in links if not self._has_carrier(link))

    def read_sent_bytes(self) -> dict[str, int]:
        """Return the bytes that have left each interface's queues."""
        self._counters.seek(0)
        rows = (
            line.replace(":", " ").split()
            for line in self._counters.read().decode().splitlines()[2:]
        )
        return {row[0]: int(row[9]) for row in rows}

    def _has_carrier(self, link: int) -> bool:
        request = _INTERFACE_REQUEST.pack(get_link_interface(link).encode(), 0)
        with suppress(OSError):
            reply = fcntl.ioctl(self.notifications, _SIOCGIFFLAGS, request)
            return bool(_INTERFACE_REQUEST.unpack(reply)[1] & _IFF_RUNNING)
        return False

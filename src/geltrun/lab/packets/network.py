"""Builds a topology from namespaces, switches and shaped veth links, and fails its links.

Each router is a namespace with a switch, and each site a namespace with a host. A bundle is one
veth pair at the capacity of its live members, as if they shared its traffic perfectly. Each member
is another pair, which has only a carrier.
"""

import asyncio
import itertools
import os
import socket
import subprocess
import time
from collections import defaultdict
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from ipaddress import IPv4Address
from pathlib import Path

import numpy as np

from geltrun.drivers.ovs.connection import OpenFlowConnection
from geltrun.drivers.ovs.pipeline import ACCESS_PORT, HOST_ADDRESS, TAG_OFFSET, get_site_prefix
from geltrun.drivers.ovs.switch import (
    ACCESS_INTERFACE,
    BRIDGE_NAME,
    Switch,
    encode_announcement,
    get_bundle_interface,
    get_link_interface,
)
from geltrun.lab.packets.layout import FRAME_BYTES, LAYOUT_FILE_NAME, Layout, get_host_interface
from geltrun.lab.packets.system import Sandbox, enlarge_packet_buffers, run_program
from geltrun.model.classes import TrafficClass
from geltrun.model.errors import RunError
from geltrun.model.ingress import IngressState
from geltrun.model.topology import Topology
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.storage.run_directory import write_json

SHAPER_BURST_S = 0.02  # it passes a sender's batch of packets at once
QUEUE_S = 0.1  # of each class, at the capacity of all members
MIN_QUEUE_PACKETS = 16
MAX_FRAME_BYTES = 1514
START_TIMEOUT_S = 60
# The kernel delays the loss of a carrier by up to 1 s if both ends have the same interface index.
FIRST_INTERFACE_INDEX = 1000

_LOG_OPTIONS = "-vsyslog:off", "-vconsole:warn"


def get_host_address(site: int) -> IPv4Address:
    return IPv4Address(get_site_prefix(site) + 1)


def route_host_traffic(layout: Layout, site: int, router: int) -> None:
    """Send the traffic of the programs in the site's namespace through ``router``."""
    route = f"10.0.0.0/8 dev {get_host_interface(router)} src {get_host_address(site)}"
    run_program(layout.get_host_namespace(site), ["ip", "route", "replace", *route.split()])


@contextmanager
def create_network(
    topology: Topology, kbps_per_gbps: float, link_path: Path | None = None
) -> Iterator["PacketNetwork"]:
    """Its switches have no flows. ``link_path`` links to ``layout.directory`` during the block."""
    raise_descriptor_limit()
    with closing(Sandbox(link_path)) as sandbox:
        network = PacketNetwork(topology, Layout(str(sandbox.directory), kbps_per_gbps), sandbox)
        try:
            network.build()
        except OSError as error:
            raise RunError(f"cannot build the packet network: {error}") from error
        yield network


class PacketNetwork:
    def __init__(self, topology: Topology, layout: Layout, sandbox: Sandbox) -> None:
        self.topology, self.layout, self._sandbox = topology, layout, sandbox
        self._failed_links: frozenset[int] = frozenset()
        self._daemons: dict[int, subprocess.Popen[bytes]] = {}  # each router's ovs-vswitchd
        self._databases: dict[int, subprocess.Popen[bytes]] = {}  # and its ovsdb-server

    def build(self) -> None:
        routers, sites = range(self.topology.router_count), range(self.topology.site_count)
        for switch in map(self.layout.get_switch, routers):
            switch.directory.mkdir()
            self._sandbox.add_namespace(switch.namespace_path)
        for site in sites:
            self._sandbox.add_namespace(self.layout.get_host_namespace(site))
        run_program(self._get_namespace(0), ["ip", "-batch", "-"], self._list_veth_commands())
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            list(executor.map(self._configure_host, sites))
            list(executor.map(self._configure_router, routers))
        write_json(self.layout, Path(self.layout.directory, LAYOUT_FILE_NAME))

    def set_failed_links(self, failed_links: Collection[int]) -> None:
        """A bundle's capacity changes just before the signal of its member."""
        topology, failed_links = self.topology, frozenset(failed_links)
        capacity_gbps = topology.compute_arc_capacity(failed_links)
        is_changed = capacity_gbps != topology.compute_arc_capacity(self._failed_links)
        shaping, signals = defaultdict[int, list[str]](list), defaultdict[int, list[str]](list)
        for arc in np.flatnonzero(is_changed & (topology.arc_tail != topology.arc_head)).tolist():
            router = int(topology.arc_tail[arc])
            if capacity_gbps[arc]:
                shaping[router] += self._list_class_commands(arc, capacity_gbps[arc])
            if arc % 2 == 0 or not is_changed[arc ^ 1]:
                state = "up" if capacity_gbps[[arc, arc ^ 1]].any() else "down"
                signals[router].append(f"link set {get_bundle_interface(arc // 2)} {state}")
        for link in sorted(failed_links ^ self._failed_links):
            router = int(topology.arc_tail[2 * topology.link_bundle[link]])
            state = "down" if link in failed_links else "up"
            signals[router].append(f"link set {get_link_interface(link)} {state}")
        for program, commands in ("tc", shaping), ("ip", signals):
            for router, lines in commands.items():
                run_program(self._get_namespace(router), [program, "-batch", "-"], lines)
        self._failed_links = failed_links

    def list_stopped_switches(self) -> list[int]:
        return [router for router, daemon in self._daemons.items() if daemon.poll() is not None]

    def restart_switch(self, router: int) -> None:
        """It loses its flows and its counters."""
        self._daemons[router].kill()
        self._daemons[router].wait()
        if self._databases[router].poll() is not None:
            self._start_database(router)
        self._start_switch(router)

    def _get_namespace(self, router: int) -> Path:
        return self.layout.get_switch(router).namespace_path

    def _list_veth_commands(self) -> Iterator[str]:
        def format_command(*ends: tuple[str, Path]) -> str:
            first, second = (f"name {n} index {next(indexes)} netns {path}" for n, path in ends)
            return f"link add {first} type veth peer {second}"

        topology, indexes = self.topology, itertools.count(FIRST_INTERFACE_INDEX)
        for bundle, ends in enumerate(topology.arc_tail.reshape(-1, 2).tolist()):
            first, second = map(self._get_namespace, ends)
            if first != second:
                name = get_bundle_interface(bundle)
                yield format_command((name, first), (name, second))
            for name in map(get_link_interface, topology.find_bundle_links(bundle)):
                yield format_command((name, first), (name + "b" * (first == second), second))
        for router, site in enumerate(topology.router_site.tolist()):
            yield format_command(
                (ACCESS_INTERFACE, self._get_namespace(router)),
                (get_host_interface(router), self.layout.get_host_namespace(site)),
            )

    def _configure_host(self, site: int) -> None:
        path, routers = self.layout.get_host_namespace(site), self.topology.find_site_routers(site)
        lines = ["link set lo up", f"address add {get_host_address(site)}/32 dev lo"]
        for name in map(get_host_interface, routers):
            lines.append(f"link set {name} address {HOST_ADDRESS.to_bytes(6).hex(':')} arp off up")
            # The userspace datapath neither completes checksums nor segments packets.
            run_program(path, ["ethtool", "-K", name, "tx", "off"])
        run_program(path, ["ip", "-batch", "-"], lines)
        route_host_traffic(self.layout, site, routers[0])

    def _configure_router(self, router: int) -> None:
        topology, switch = self.topology, self.layout.get_switch(router)
        arcs, path = topology.find_outgoing_arcs(router).tolist(), switch.namespace_path
        ports = {get_bundle_interface(arc // 2): port for port, arc in enumerate(arcs, 1)}
        ports[ACCESS_INTERFACE] = ACCESS_PORT
        names = [*ports, *map(get_link_interface, topology.find_router_links(router))]
        is_loop = (topology.link_source == router) & (topology.link_target == router)
        names += [f"{get_link_interface(link)}b" for link in np.flatnonzero(is_loop).tolist()]
        capacity_gbps = topology.compute_arc_capacity()
        queues = (self._list_queue_commands(arc, capacity_gbps[arc]) for arc in arcs)
        run_program(path, ["tc", "-batch", "-"], itertools.chain(*queues))
        run_program(path, ["ip", "-batch", "-"], (f"link set {name} up" for name in names))

        run_program(path, ["ovsdb-tool", "create", switch.directory / "conf.db"])
        self._start_database(router)
        settings = (
            "init -- set Open_vSwitch . other_config:n-handler-threads=1"
            " other_config:n-revalidator-threads=1 other_config:stats-update-interval=3600000"
            f" -- add-br {BRIDGE_NAME} -- set bridge {BRIDGE_NAME} datapath_type=netdev"
            " fail_mode=secure"
        )
        for name, port in ports.items():
            # Without a QoS record of this type, Open vSwitch would delete the port's queues.
            settings += (
                f" -- add-port {BRIDGE_NAME} {name} qos=@{name} -- --id=@{name} create qos"
                f" type=linux-noop -- set interface {name} ofport_request={port}"
            )
        _run_vsctl(switch, ["--no-wait", *settings.split()])
        self._start_switch(router)

    def _start_database(self, router: int) -> None:
        switch = self.layout.get_switch(router)
        command = "ovsdb-server", switch.directory / "conf.db", f"--remote=p{_get_database(switch)}"
        self._databases[router] = server = self._sandbox.start_daemon(
            switch.namespace_path, [*command, *_LOG_OPTIONS], _get_environment(switch)
        )
        _wait_for_socket(switch.directory / "db.sock", server)  # ovs-vsctl retries only after 1 s.

    def _start_switch(self, router: int) -> None:
        """If it fails, the switch is left stopped."""
        switch = self.layout.get_switch(router)
        command = [
            "ovs-vswitchd",
            "--disable-system",
            "--pidfile",
            f"--unixctl={switch.control_path}",
        ]
        self._daemons[router] = daemon = self._sandbox.start_daemon(
            switch.namespace_path, [*command, *_LOG_OPTIONS], _get_environment(switch)
        )
        try:
            # The daemon serves that socket only once it has added the bridge's ports.
            _wait_for_socket(switch.openflow_path, daemon, self._databases[router])
            asyncio.run(_send_first_packet(switch))
            enlarge_packet_buffers(daemon.pid)
        except (RunError, OSError, EOFError) as error:
            daemon.kill()
            messages = (switch.directory / "ovs-vswitchd.log").read_text().splitlines()[-2:]
            raise RunError(
                f"the switch of router-{router} did not start: {error}; {messages}"
            ) from error

    def _list_queue_commands(self, arc: int, capacity_gbps: float) -> Iterator[str]:
        """One queue per class, in strict priority.

        A queue drops its oldest packet. Refusing the newest would make the switch drop the rest of
        its batch, which no counter of the kernel would show.
        """
        device = f"dev {get_bundle_interface(arc // 2)}"
        byte_rate = capacity_gbps * self.layout.kbps_per_gbps * 125
        limit = max(round(byte_rate * QUEUE_S / FRAME_BYTES), MIN_QUEUE_PACKETS)
        yield f"qdisc add {device} root handle 1: htb default {TrafficClass.DEFAULT + 1}"
        yield from self._list_class_commands(arc, capacity_gbps)
        for each in TrafficClass:
            yield f"qdisc add {device} parent 1:{each + 1} pfifo_head_drop limit {limit}"
            # The Ethernet destination starts 14 bytes before the IP header.
            rule = f"u32 match u8 {each << TAG_OFFSET - 40} 0xfc at -14 flowid 1:{each + 1}"
            yield f"filter add {device} parent 1: protocol all prio 1 {rule}"

    def _list_class_commands(self, arc: int, capacity_gbps: float) -> Iterator[str]:
        bit_rate = max(round(capacity_gbps * self.layout.kbps_per_gbps * 1000), 8)
        burst = round(bit_rate / 8 * SHAPER_BURST_S) + MAX_FRAME_BYTES
        command = f"class replace dev {get_bundle_interface(arc // 2)}"
        ceiling = f"ceil {bit_rate} cburst {burst} quantum {MAX_FRAME_BYTES}"
        yield f"{command} parent 1: classid 1:10 htb rate {bit_rate} burst {burst} {ceiling}"
        for each in TrafficClass:  # They have no rate of their own, and borrow by priority.
            options = f"rate 8 burst 1 {ceiling} prio {each:d}"
            yield f"{command} parent 1:10 classid 1:{each + 1} htb {options}"


def _get_database(switch: Switch) -> str:
    return f"unix:{switch.directory}/db.sock"


def _get_environment(switch: Switch) -> dict[str, str]:
    return {f"OVS_{name}DIR": str(switch.directory) for name in ("RUN", "LOG", "DB", "SYSCONF")}


def _run_vsctl(switch: Switch, arguments: list[str]) -> None:
    options = f"--db={_get_database(switch)}", "--retry", f"--timeout={START_TIMEOUT_S}"
    run_program(switch.namespace_path, ["ovs-vsctl", *options, "-vsyslog:off", *arguments])


def _wait_for_socket(path: Path, *daemons: subprocess.Popen[bytes]) -> None:
    """Raise ``RunError`` as soon as one of ``daemons`` has ended."""
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while True:
        with socket.socket(socket.AF_UNIX) as client:
            if not client.connect_ex(str(path)):
                return
        if any(daemon.poll() is not None for daemon in daemons):
            raise RunError(f"a daemon ended before {path} was open")
        if time.monotonic() > deadline_s:
            raise RunError(f"{path} was not open within {START_TIMEOUT_S} s")
        time.sleep(0.005)


async def _send_first_packet(switch: Switch) -> None:
    """The switch opens its sending socket for its first packet."""
    async with asyncio.timeout(START_TIMEOUT_S):
        with closing(await OpenFlowConnection.open(switch.openflow_path)) as connection:
            await connection.send_messages(encode_announcement(IngressState.UNREADY))

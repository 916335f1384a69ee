"""Real router and replayer services in one event loop, over loopback with mutual TLS.

The network is a square: site 0 reaches site 3 through site 1 or site 2.
"""

import asyncio
import dataclasses
import functools
import time
from contextlib import ExitStack

import numpy as np

from geltrun.lab.dataplane.service import EmulatedRouterService
from geltrun.lab.emulator.replayer import serve_replayer
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.deployment import Deployment, Network, PlanningModel
from geltrun.model.messages import Fence
from geltrun.model.node import NodeId, Role
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, Allowance, Plan, PolicyTable, Routing
from geltrun.model.scenario import Scenario
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings
from geltrun.model.traffic import TrafficSeries
from geltrun.node.authentication import Authenticator
from geltrun.node.certificates import issue_certificates
from geltrun.node.context import NodeContext
from geltrun.node.inventory import Inventory, InventoryEntry, get_node_slice, list_nodes
from geltrun.node.transport import OBSERVER, OPERATOR, Connector, read_credentials
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.router.core import build_initial_record
from geltrun.storage.deployment import write_deployment
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.store import SqliteStore
from tests.router.fluid_network import find_arcs
from tests.topologies import build_topology

TIMEOUT_S = 60
OFFERED_GBPS = 30
TOPOLOGY = build_topology([(0, 1, 100, 1), (1, 3, 100, 1), (0, 2, 100, 1), (2, 3, 100, 1)])
PATHS = PathSet.from_lists([[find_arcs(TOPOLOGY, [0, 1, 3]), find_arcs(TOPOLOGY, [0, 2, 3])]])
TRAFFIC = TrafficSeries(np.int32([0]), np.int32([3]), np.full((1, 1), float(OFFERED_GBPS)), 0, 300)
DEPLOYMENT = Deployment(
    "square",
    Network(TOPOLOGY, 2, np.int32([0, 0, 1, 1]), 8, 100),
    np.full((2, TOPOLOGY.arc_count), 0.5),
    PlanningModel(TRAFFIC.get_demands(0), np.zeros(1), PATHS, np.ones(TOPOLOGY.arc_count, bool)),
    (Routing(NO_POLICIES, Allowance.from_dense(np.zeros(0))),) * TOPOLOGY.site_count,
)
ROUTING = Routing(
    PolicyTable(np.int32([3]), np.array([40.0]), PATHS, np.uint32([1, 0])),
    Allowance.from_dense(DEPLOYMENT.share[0]),
)
NODES = list_nodes(DEPLOYMENT.network)


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(**arguments):
        asyncio.run(asyncio.wait_for(test(**arguments), TIMEOUT_S))

    return run_test


class LoopbackCluster:
    """An async context manager that runs the nodes in ``names``."""

    def __init__(self, root, names, faults=(), cycle_s=5.0, has_unix_streams=False):
        self._has_unix_streams = has_unix_streams
        self.directory = RunDirectory(root)
        self.settings = ClusterSettings(epoch_s=time.time(), cycle_s=cycle_s, clock_error_s=0.01)
        self._names = names
        self._scenario = Scenario(TOPOLOGY, TRAFFIC, TRAFFIC, 2, faults=faults)
        self._tasks = {}
        self._channels = []
        self._port_reservations = ExitStack()
        entries = self._port_reservations.enter_context(reserve_loopback_ports(NODES)).entries
        self._inventory = Inventory(
            {name: InventoryEntry(each.host, each.port, name) for name, each in entries.items()}
        )
        slices = {str(node): get_node_slice(DEPLOYMENT.network, node) for node in NODES}
        slices |= {OBSERVER: None, OPERATOR: None}
        issue_certificates(slices, self.directory.certificate_directory, root / "authority", 1)
        write_deployment(DEPLOYMENT, self.directory.deployment_directory)
        for site in range(TOPOLOGY.site_count):
            store = SqliteStore(self._build_context(f"router-{site}").store_path)
            store.save(build_initial_record(DEPLOYMENT.build_router_config(site)))
            store.close()

    async def __aenter__(self):
        for name in self._names:
            self.start_node(name)
        return self

    async def __aexit__(self, *_):
        for channel in self._channels:
            await channel.close()
        for name in list(self._tasks):
            await self.stop_node(name)
        self._port_reservations.close()

    def start_node(self, name, is_supervised=True, **router_options):
        context = self._build_context(name)
        if not is_supervised:
            context = dataclasses.replace(context, unix_peers=frozenset())
        context.data_directory.mkdir(exist_ok=True)
        is_router = context.node.role is Role.ROUTER
        service = (
            EmulatedRouterService(context, **router_options).run_forever()
            if is_router
            else serve_replayer(context, self._scenario)
        )
        self._tasks[name] = asyncio.create_task(service)

    async def stop_node(self, name):
        task = self._tasks.pop(name)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled(), task.result()

    def get_address(self, name):
        return self._inventory.entries[name].address

    async def connect(self, caller, name, interceptors=()):
        connector = dataclasses.replace(self._build_connector(caller), interceptors=interceptors)
        channel = connector.open_channel(NodeId.from_name(name))
        self._channels.append(channel)
        await channel.channel_ready()
        return channel

    async def wait_for_state(self, name, is_expected):
        client = RouterClient(await self.connect(OBSERVER, name))
        while not is_expected(state := await client.get_state(TIMEOUT_S)):
            await asyncio.sleep(0.02)
        return state

    async def install_plan(self, version=1, **changes):
        """Send site 0's traffic through site 1, with the path through site 2 as a backup."""
        client = RouterClient(await self.connect("controller-0", "router-0"))
        fence = Fence("square", 0, 0, election_id=1 if version == 1 else 0)
        boot_nonce = (await client.send_request(fence, TIMEOUT_S)).status.boot_nonce
        cycle = self.settings.get_cycle(time.time())
        end_s = self.settings.get_cycle_start(cycle + LEASE_CYCLES)
        plan = Plan("square", 0, 0, 1, version, cycle, end_s, end_s, boot_nonce, ROUTING)
        return await client.send_request(dataclasses.replace(plan, **changes), TIMEOUT_S)

    def _build_connector(self, name):
        credentials = read_credentials(self.directory.certificate_directory, name)
        if self._has_unix_streams:
            return Connector(self._inventory, None, Authenticator("square", name, b"cluster key"))
        return Connector(self._inventory, credentials, Authenticator("square", name))

    def _build_context(self, name):
        return NodeContext(
            NodeId.from_name(name),
            self.settings,
            self.directory.deployment_directory,
            self.directory.root / name,
            EventLogWriter(self.directory.get_event_log_path(name)),
            self._build_connector(name),
            self.get_address(name),
            unix_peers=frozenset(NODES if self._has_unix_streams else ()),
        )

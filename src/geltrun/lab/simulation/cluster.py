"""The controllers and routers of some slices, and the network between them.

Only link state and shares pass between slices, and neither depends on a plan. So one slice can be
simulated alone: if the other routers only speak those two protocols, it behaves as in the whole.
It can also replay its shares from a ``share_timeline``.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from functools import partial
from itertools import product

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from geltrun.controller.core import BuildController, Controller
from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.lab.emulator.readings import RouterReadings
from geltrun.lab.ingress.emulator import IngressEmulator
from geltrun.lab.simulation.environment import Environment, Machine
from geltrun.lab.simulation.flooding import LinkLayer, LinkStateSpeaker, TransitSpeaker
from geltrun.lab.simulation.processes import ControllerProcess, Process, RouterProcess
from geltrun.lab.simulation.scheduler import Action, Scheduler
from geltrun.lab.simulation.share_network import ShareNetwork, TransitShareSpeaker
from geltrun.lab.simulation.share_timeline import ShareChange
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Deployment, RouterConfig
from geltrun.model.events import EventSink, FaultChanged
from geltrun.model.flows import TrafficReading
from geltrun.model.ingress import IngressState
from geltrun.model.limits import MAX_CONTROLLERS_PER_SLICE
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.router import core as router_core
from geltrun.router.intent import refuse_migration
from geltrun.router.native.loader import load_kernels
from geltrun.router.synchronization import Synchronizer

# Control traffic follows the lowest-latency route of the intact topology, within these bounds.
MIN_CONTROL_DELAY_S = 0.0005
MAX_CONTROL_DELAY_S = 0.25


class SimulatedCluster:
    def __init__(
        self,
        scenario: Scenario,
        deployment: Deployment,
        settings: ClusterSettings,
        slices: Collection[int],
        open_log: Callable[[str], EventSink],
        environment: Environment | None = None,
        build_controller: BuildController = Controller,
        has_share_agents: bool = False,
    ) -> None:
        """``open_log`` is called once per writer name. No node runs before ``start_nodes``."""
        load_kernels()
        self.scenario = scenario
        self.deployment = deployment
        self.settings = settings
        self.environment = environment or Environment()
        self.scheduler = Scheduler(settings.epoch_s)
        network = deployment.network
        self.link_layer = LinkLayer(network.topology, self.scheduler)
        self.supervisor_log = open_log(f"supervisor-{min(slices, default=0)}")
        own_routers = [each for index in slices for each in network.find_slice_routers(index)]
        self.ingress = IngressEmulator(scenario, settings, own_routers, self.supervisor_log)
        self.share_network = None
        if has_share_agents:
            readings = RouterReadings(scenario, self.ingress.timeline)
            self.share_network = ShareNetwork(
                network, settings, self.environment, self.link_layer, self.scheduler, readings
            )
        self._replays_shares = False
        self.slice_routers = {index: network.find_slice_routers(index) for index in slices}
        self.feeds = {
            index: TelemetryFeed(
                scenario,
                network.router_slice,
                index,
                settings.read_interval_s,
                self.ingress.timeline,
            )
            for index in slices
        }
        self.routers: dict[int, RouterProcess] = {}  # the running ones, by router
        self.controllers: dict[int, list[ControllerProcess]] = {index: [] for index in slices}
        self.partitioned_controllers: set[NodeId] = set()
        self.machines: dict[NodeId, Machine] = {}
        self._build_controller = build_controller
        self._control_delay_s: dict[tuple[int, int], float] = {}  # by instance and router
        self._start_count: Counter[tuple[Role, int]] = Counter()
        for index, routers in self.slice_routers.items():
            self._control_delay_s |= compute_control_delays(network.topology, routers)
            for node in (
                *self.list_controller_nodes(index),
                *(NodeId(Role.ROUTER, s) for s in routers),
            ):
                record = self.build_initial_record(node)
                self.machines[node] = Machine(node, open_log(str(node)), record, record)

    def get_cycle(self) -> int:
        # The nanosecond keeps a rounding error at a cycle's start from selecting the previous one.
        return self.settings.get_cycle(self.scheduler.now_s + 1e-9)

    def get_offered_rates(self, router: int) -> FloatArray:
        """Return a router's present part of ``Scenario.get_offered_rates``."""
        settings, now_s, cycle = self.settings, self.scheduler.now_s, self.get_cycle()
        fraction = float(self.ingress.timeline.get_fractions(settings.get_offset(0, now_s))[router])
        site, offset_s = (
            self.scenario.topology.router_site[router],
            settings.get_offset(cycle, now_s),
        )
        return self.scenario.get_offered_rates(site, cycle, offset_s) * fraction

    def list_controller_nodes(self, slice_index: int) -> list[NodeId]:
        instances = range(self.scenario.controllers_per_slice)
        return [NodeId(Role.CONTROLLER, slice_index, instance) for instance in instances]

    def find_controller(self, node: NodeId) -> ControllerProcess | None:
        return next((each for each in self.controllers[node.index] if each.node == node), None)

    def find_process(self, node: NodeId) -> Process | None:
        is_router = node.role is Role.ROUTER
        return self.routers.get(node.index) if is_router else self.find_controller(node)

    def start_nodes(self) -> None:
        routers = range(self.deployment.network.topology.router_count)
        self.link_layer.attach_speakers(
            {router: self._create_speaker(router, is_first_start=True) for router in routers}
        )
        for index in self.controllers:
            for node in self.list_controller_nodes(index):
                self.start_controller(self.machines[node])
        self._schedule_row(1)
        self._schedule_cycle(1)
        for time_s in self.ingress.list_change_times():
            self.scheduler.call_at(time_s, self._update_ingress)

    def start_router(self, router: int) -> None:
        self.link_layer.attach_speakers({router: self._create_speaker(router)})

    def stop_router(self, router: int) -> None:
        machine = self.machines.get(NodeId(Role.ROUTER, router))
        self.link_layer.detach_speaker(
            router, bool(machine and machine.device and machine.device.is_running())
        )
        if self.share_network:
            del self.share_network.speakers[router]
        if router in self.routers:
            process = self.routers.pop(router)
            process.is_alive, process.machine.stopped_at_s = False, self.scheduler.now_s
            self.report_ingress_state(router, None)

    def report_ingress_state(self, router: int, state: IngressState | None) -> None:
        self.ingress.report_state(router, state)
        if self.ingress.has_moves:  # after the other changes of this instant
            self.scheduler.call_later(0.0, self._update_ingress)

    def replay_shares(self, changes: Iterable[ShareChange]) -> None:
        def apply_change(change: ShareChange) -> None:
            if router := self.routers.get(change.site):
                router.run_step(partial(router.core.set_shares, change.shares))
            if change.advertisements and (speaker := self.link_layer.speakers.get(change.site)):
                speaker.originate_advertisements(change.advertisements)

        self._replays_shares = True
        for change in changes:
            if change.advertisements or NodeId(Role.ROUTER, change.site) in self.machines:
                self.scheduler.call_at(change.time_s, partial(apply_change, change))

    def schedule_short_readings(self, readings: RouterReadings, cycle: int) -> None:
        def deliver_readings(arrives_at_s: float, rate_gbps: FloatArray) -> None:
            for router_index, router in list(self.routers.items()):
                arrival_s = self.settings.get_offset(0, arrives_at_s)
                router_gbps = readings.select_short_reading(router_index, arrival_s, rate_gbps)
                router.receive_short_reading(TrafficReading(arrives_at_s, router_gbps))

        cycle_s = self.scenario.cycle_s
        for time_s, rate_gbps in readings.list_short_readings(
            cycle * cycle_s, (cycle + 1) * cycle_s
        ):
            arrives_at_s = self.settings.get_time(0, time_s)
            self.scheduler.call_at(arrives_at_s, partial(deliver_readings, arrives_at_s, rate_gbps))

    def start_controller(
        self, machine: Machine, build_controller: BuildController | None = None
    ) -> ControllerProcess:
        process = ControllerProcess(self, machine)
        self.controllers[machine.node.index].append(process)
        process.run_step(partial(process.start_core, build_controller or self._build_controller))
        self.connect_controller(process)
        return process

    def stop_controller(self, process: ControllerProcess) -> None:
        self.controllers[process.node.index].remove(process)
        process.is_alive = False

    def connect_controller(self, process: ControllerProcess) -> None:
        process.schedule_step(
            self.environment.draw_read_delay(process.node), process.read_telemetry
        )
        for router_index in self.slice_routers[process.node.index]:
            if router := self.routers.get(router_index):
                router.schedule_step(0.0, router.push_status)

    def erase_memory(self, node: NodeId) -> None:
        """Discard what survives a restart of the process, but no power loss of its machine."""
        if node in self.machines:
            self.machines[node].has_rebooted = True
            self.machines[node].boot_count += 1

    def step_wall_clock(self, node: NodeId, step_s: float) -> None:
        self.machines[node].wall_clock_error_s += step_s
        if process := self.find_process(node):
            process.step_clock(step_s)

    def crash_process(self, process: Process, delay_s: float | None = None) -> None:
        """Stop ``process``, and start it again after ``delay_s``, by default the environment's."""
        node, record = process.node, process.machine.record
        process.machine.record = self.environment.draw_surviving_record(process.machine)
        if self.environment.draw_power_loss(node):
            self.erase_memory(node)
        start_process: Action
        if isinstance(process, ControllerProcess):
            self.stop_controller(process)
            start_process = partial(self.start_controller, process.machine)
            kind = FaultKind.CONTROLLER_KILL
        else:
            self.stop_router(node.index)
            start_process = partial(self.start_router, node.index)
            is_intact = process.machine.record is record
            kind = FaultKind.ROUTER_RESTART if is_intact else FaultKind.ROUTER_DISK_LOSS

        def restart_process() -> None:
            self.log_external_fault(kind, node.index, is_active=False, instance=node.instance)
            start_process()

        self.log_external_fault(kind, node.index, is_active=True, instance=node.instance)
        if delay_s is None:
            delay_s = self.environment.draw_restart_delay(node)
        self.scheduler.call_later(delay_s, restart_process)

    def log_external_fault(
        self, kind: FaultKind, target: int, is_active: bool, instance: int = 0
    ) -> None:
        self.supervisor_log(
            FaultChanged(self.scheduler.now_s, kind, target, is_active, True, instance)
        )

    def send_message(self, sender: Machine, receiver: Machine, deliver_message: Action) -> None:
        """Carry one message between a controller and one of its routers."""
        controller, router = sorted([sender.node, receiver.node])
        if controller not in self.partitioned_controllers:
            for extra_delay_s in self.environment.draw_message_delays(sender, receiver):
                delay_s = self._control_delay_s[controller.instance, router.index] + extra_delay_s
                self.scheduler.call_later(delay_s, deliver_message)

    def build_initial_record(self, node: NodeId) -> bytes:
        deployment = self.deployment
        if node.role is Role.ROUTER:
            return router_core.build_initial_record(deployment.build_router_config(node.index))
        return b""  # a controller has no store

    def load_router_config(self, router: int, selection: LoadedDeployments) -> RouterConfig:
        """A cluster with several deployments overrides this."""
        return refuse_migration(selection)

    def create_nonce(self, node: NodeId) -> int:
        self._start_count[node.role, node.index] += 1
        return self._start_count[node.role, node.index]

    def _create_speaker(self, router_index: int, is_first_start: bool = False) -> LinkStateSpeaker:
        machine = self.machines.get(NodeId(Role.ROUTER, router_index))
        if machine is None:
            synchronizer = Synchronizer(
                self.deployment.network.topology, router_index, self.settings, is_first_start
            )
            if self.share_network:
                config = self.deployment.build_router_config(router_index)
                return TransitShareSpeaker(config, synchronizer, self.share_network, is_first_start)
            return TransitSpeaker(router_index, synchronizer, self.link_layer, self.scheduler)
        router = self.routers[router_index] = RouterProcess(self, machine, is_first_start)
        if self.share_network:
            self.share_network.attach_speaker(router_index, router)
        elif self._replays_shares:
            router.core.clear_shares()
        router.schedule_step(0.0, partial(self._offer_traffic, router))
        router.schedule_step(0.0, router.push_status)
        return router

    def _offer_traffic(self, router: RouterProcess, now_s: float) -> None:
        router.core.set_offered(self.get_offered_rates(router.node.index), now_s)

    def _update_ingress(self) -> None:
        def offer_traffic(index: int) -> None:
            if router := self.routers.get(index):
                router.run_step(partial(self._offer_traffic, router))

        for index in self.ingress.update(self.scheduler.now_s):
            self.scheduler.call_later(self.ingress.delay_s, partial(offer_traffic, index))

    def _schedule_row(self, row: int) -> None:
        def start_row() -> None:
            self._schedule_row(row + 1)
            for router in self.routers.values():
                router.schedule_step(0.0, partial(self._offer_traffic, router))

        cycle, index = divmod(row, self.scenario.rows_per_cycle)
        start_s = self.settings.get_time(cycle, index * self.scenario.traffic.interval_s)
        self.scheduler.call_at(start_s, start_row)

    def _schedule_cycle(self, cycle: int) -> None:
        def start_cycle() -> None:
            self._schedule_cycle(cycle + 1)
            for processes in self.controllers.values():
                for process in processes:
                    delay_s = self.environment.draw_read_delay(process.node)
                    process.schedule_step(delay_s, process.read_telemetry)

        self.scheduler.call_at(self.settings.get_cycle_start(cycle), start_cycle)


def compute_control_delays(topology: Topology, routers: list[int]) -> dict[tuple[int, int], float]:
    """Return the one-way delay between each controller instance and each of ``routers``.

    Instance 0 is at the most central router, and each other one is farthest from those before it.
    """
    graph = csr_array(
        (topology.arc_latency_ms / 1000, (topology.arc_tail, topology.arc_head)),
        shape=(topology.router_count, topology.router_count),
    )
    delay_s = dijkstra(graph, indices=routers)[:, routers]
    delay_s = np.clip(delay_s, MIN_CONTROL_DELAY_S, MAX_CONTROL_DELAY_S)
    rows = [delay_s.max(axis=1).argmin()]
    while len(rows) < MAX_CONTROLLERS_PER_SLICE:
        rows.append(delay_s[rows].min(axis=0).argmax())
    keys = product(range(MAX_CONTROLLERS_PER_SLICE), routers)
    return dict(zip(keys, delay_s[rows].ravel().tolist(), strict=True))

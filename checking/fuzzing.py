"""Random fault schedules. A seed determines the network, the faults and every event.

Each schedule enables a random subset of the fault kinds (swarm testing): with all kinds always on,
frequent faults would keep the slice from the states in which the rare ones matter.
"""

import random
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import product

from checking.contended_network import (
    EDGE_SLICE,
    build_adversarial_controller,
    build_contended_network,
)
from checking.invariants import CheckedCluster
from geltrun.controller.core import Controller
from geltrun.lab.simulation.environment import Environment, Machine, WriteOutcome
from geltrun.lab.simulation.processes import ControllerProcess
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.deployment import Deployment
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMessage
from geltrun.router.clock import MAX_RESPONSE_DELAY_S

# Short cycles make a clock error and a retry a large part of a lease.
SETTINGS = ClusterSettings(cycle_s=20.0, interval_s=300.0, clock_error_s=1.0)
FAULT_CYCLE_COUNTS = (2, 4, 4, 8, 12)  # faults start in the first cycles; a schedule draws one
MAX_OUTAGE_CYCLES = 8
MAX_RECOVERY_CYCLES = 2
# A deposed instance may be on standby for this long when the other one stops.
MAX_STANDBY_CYCLES = 6
# Two tolerated errors on each side of a comparison, and the delay of the response.
MIN_DETECTED_CLOCK_FAULT_S = 4 * SETTINGS.clock_error_s + MAX_RESPONSE_DELAY_S

# Returns the action that ends the fault, if one is needed.
StartFault = Callable[[], Action | None]


class RandomEnvironment(Environment):
    def __init__(self, generator: random.Random, get_time: Callable[[], float]) -> None:
        self._generator = generator
        self._get_time = get_time
        self._probabilities = {
            kind: generator.choice([0.0, 0.0, highest / 8, highest])
            for kind, highest in {
                "message_loss": 0.4,
                "message_delay": 0.3,
                "message_duplication": 0.3,
                "share_message_loss": 0.5,
                "share_message_delay": 0.3,
                "share_message_duplication": 0.1,
                "slow_write": 0.2,
                "failed_write": 0.1,
                "crash_in_write": 0.06,
                "crash_between_steps": 0.015,
                "slow_solve": 0.3,
                "late_read": 1.0,
                "empty_disk": 0.6,  # per crash; a store also reports a corrupt disk as empty
                "restored_disk": 0.6,  # per crash
                "power_loss": 1.0,  # per crash
                "clock_error": 8.0,
            }.items()
        }
        # A slow channel leaves time for fewer rounds of prices, which are most of the CPU time.
        self._share_delay_s = generator.choice([0.0] + [0.4] * 9)
        self.duration_scales_s = [0.1, 2.0, SETTINGS.cycle_s, MAX_OUTAGE_CYCLES * SETTINGS.cycle_s]
        self.is_healed = False
        self.last_fault_end_s = 0.0
        self.fault_count: Counter[str] = Counter()
        self.blocked_channels: list[tuple[Machine, Machine]] = []  # (sender, receiver)
        self.blocked_share_channels: set[tuple[int, int]] = set()  # likewise, by site
        self.share_messages: list[tuple[float, int, ShareMessage]] = []  # with time and receiver
        self.full_disks: list[NodeId] = []
        self.clock_faults_s: dict[NodeId, float] = {}
        self.restored_machines: set[Machine] = set()  # at their next crash
        self.backups: dict[Machine, bytes | None] = {}

    def draw_duration(self) -> float:
        """Return a time on the scale of a round trip, a retry, a cycle or a lease."""
        scale_s = self._generator.choice(self.duration_scales_s)
        duration_s = self._generator.uniform(0, scale_s)
        self.last_fault_end_s = max(self.last_fault_end_s, self._get_time() + duration_s)
        return duration_s

    def draw_message_delays(self, sender: Machine, receiver: Machine) -> tuple[float, ...]:
        return () if (sender, receiver) in self.blocked_channels else self._draw_copies("message")

    def draw_share_delays(self, receiver: int, message: ShareMessage) -> tuple[float, ...]:
        self.share_messages.append((self._get_time(), receiver, message))
        is_blocked = (message.sender, receiver) in self.blocked_share_channels
        delays_s = () if is_blocked else self._draw_copies("share_message")
        return tuple(self._share_delay_s + each for each in delays_s)

    def draw_write_outcome(self, node: NodeId) -> WriteOutcome:
        if node in self.full_disks:
            return WriteOutcome(is_stored=False, is_reported=False)
        duration_s = WriteOutcome.duration_s + self._draw_delay("slow_write")
        crashes = self._draw_fault("crash_in_write")
        if crashes or self._draw_fault("failed_write"):
            return WriteOutcome(duration_s, self._generator.random() < 0.5, False, crashes)
        return WriteOutcome(duration_s)

    def draw_solve_duration(self, node: NodeId) -> float:
        return super().draw_solve_duration(node) + self._draw_delay("slow_solve")

    def draw_read_delay(self, node: NodeId) -> float:
        return self._generator.uniform(0, SETTINGS.cycle_s) * self._draw_fault("late_read")

    def draw_crash(self, node: NodeId) -> bool:
        return self._draw_fault("crash_between_steps")

    def draw_surviving_record(self, machine: Machine) -> bytes | None:
        if machine in self.restored_machines:
            self.restored_machines.remove(machine)
            return self.backups[machine]
        if self._draw_fault("empty_disk"):
            return None
        if machine in self.backups and self._draw_fault("restored_disk"):
            return self.backups[machine]
        return machine.record

    def draw_power_loss(self, node: NodeId) -> bool:
        return self._draw_fault("power_loss")

    def draw_restart_delay(self, node: NodeId) -> float:
        return 0.0 if self.is_healed else self.draw_duration()

    def draw_clock_offset(self, node: NodeId) -> float:
        fraction = self._generator.choice([-1.0, 1.0, self._generator.uniform(-1, 1)])
        error_s = fraction * SETTINGS.clock_error_s * self._draw_fault("clock_error")
        return error_s + self.clock_faults_s.get(node, 0.0)

    def _draw_copies(self, kind: str) -> tuple[float, ...]:
        if self._draw_fault(f"{kind}_loss"):
            return ()
        delay_s = self._draw_delay(f"{kind}_delay")
        if self._draw_fault(f"{kind}_duplication"):
            return delay_s, self.draw_duration()
        return (delay_s,)

    def _draw_fault(self, kind: str) -> bool:
        if self.is_healed or self._generator.random() >= self._probabilities[kind]:
            return False
        self.fault_count[kind] += 1
        return True

    def _draw_delay(self, kind: str) -> float:
        return self.draw_duration() if self._draw_fault(kind) else 0.0


class FaultSchedule:
    """Adds faults that last for a while to the independent ones of a ``RandomEnvironment``."""

    def __init__(self, seed: int, network: tuple[Scenario, Deployment] | None = None) -> None:
        """On ``network`` the real planner runs; by default, the adversarial one on a small one."""
        generator = self._generator = random.Random(seed)
        self._fault_cycle_count = generator.choice(FAULT_CYCLE_COUNTS)
        self.environment = RandomEnvironment(generator, lambda: self.cluster.scheduler.now_s)
        self.cluster: CheckedCluster = self._build_cluster(seed, network)
        self._spares = {
            index: replace(self.cluster.machines[NodeId(Role.CONTROLLER, index)])
            for index in self.cluster.controllers
        }
        self._started_spares: set[int] = set()
        self.has_wrong_clocks = True  # beyond the clock error, which `geltrun verify` assumes

    def run(self) -> int:
        """Return the number of cycles that recovery took, or raise ``InvariantError``."""
        cluster, generator = self.cluster, self._generator
        for kind, start_fault in self._list_faults().items():
            for _ in range(generator.choice([0, 0, 1, 3])):
                self._schedule_fault(kind, start_fault)
        cluster.start_nodes()
        cluster.run_until(SETTINGS.get_cycle_start(self._fault_cycle_count) - 0.001)
        self.environment.is_healed = True
        cluster.run_until(self.environment.last_fault_end_s)
        has_standby = bool(self._started_spares)
        return cluster.run_until_recovered(MAX_RECOVERY_CYCLES + MAX_STANDBY_CYCLES * has_standby)

    def _list_faults(self) -> dict[str, StartFault]:
        return {
            "crash": self._crash_process,
            "backup": self._take_backups,
            "pause": self._pause_controller,
            "snapshot_restore": self._restore_snapshot,
            "router_pause": self._pause_router,
            "wrong_clock": self._set_wrong_clock,
            "partition": self._start_partition,
            "full_disk": self._fill_disk,
            "link_failure": self._fail_link,
            "second_instance": lambda: self._start_second_instance(self._choose_slice()),
            "split_brain": self._split_slice,
        }

    def _build_cluster(
        self, seed: int, network: tuple[Scenario, Deployment] | None
    ) -> CheckedCluster:
        scenario, deployment = network or build_contended_network(
            edge_count=self._generator.choice([1, 2, 2, 2, 3, 3, 3, 3, 4, 5]),
            is_saturated=seed % 10 == 0,
        )
        has_all_slices = network is not None or seed % 10 == 0
        return CheckedCluster(
            scenario,
            deployment,
            SETTINGS,
            range(deployment.network.slice_count) if has_all_slices else [EDGE_SLICE],
            self.environment,
            Controller if network else build_adversarial_controller,
        )

    def _schedule_fault(self, kind: str, start_fault: StartFault) -> None:
        def inject_fault() -> None:
            self.environment.fault_count[kind] += 1
            if end_fault := start_fault():
                self.cluster.scheduler.call_later(self.environment.draw_duration(), end_fault)

        # Half of the faults start during a rollout, which follows the solve.
        offset_s = self._generator.uniform(0, self._generator.choice([0.8, SETTINGS.cycle_s]))
        cycle_start_s = SETTINGS.get_cycle_start(self._generator.randrange(self._fault_cycle_count))
        self.cluster.scheduler.call_at(cycle_start_s + offset_s, inject_fault)

    def _choose_slice(self) -> int:
        return self._generator.choice(list(self.cluster.controllers))

    def _list_controller_machines(self, index: int) -> list[Machine]:
        return [self.cluster.machines[NodeId(Role.CONTROLLER, index)], self._spares[index]]

    def _list_router_machines(self, index: int) -> list[Machine]:
        return [
            self.cluster.machines[NodeId(Role.ROUTER, s)] for s in self.cluster.slice_sites[index]
        ]

    def _list_controllers(self) -> list[ControllerProcess]:
        return [process for processes in self.cluster.controllers.values() for process in processes]

    def _crash_process(self) -> None:
        if processes := [*self._list_controllers() * 2, *self.cluster.routers.values()]:
            self.cluster.crash_process(self._generator.choice(processes))

    def _take_backups(self) -> None:
        machines = [*self.cluster.machines.values(), *self._spares.values()]
        self.environment.backups = {machine: machine.record for machine in machines}

    def _restore_snapshot(self) -> Action:
        """Restore many nodes at once, and so a router together with its witnesses."""

        def restore_nodes() -> None:
            for process in [*self.cluster.routers.values(), *self._list_controllers()]:
                if self._generator.random() < 0.6:
                    self.environment.restored_machines.add(process.machine)
                    self.cluster.crash_process(process)

        self._take_backups()
        return restore_nodes

    def _pause_router(self) -> Action | None:
        """Its timers are late, by a fraction of a second or by more than a lease."""
        if not (routers := [each for each in self.cluster.routers.values() if not each.is_paused]):
            return None
        set_paused = partial(self.cluster.set_router_paused, self._generator.choice(routers))
        set_paused(True)
        return partial(set_paused, False)

    def _set_wrong_clock(self) -> Action | None:
        """Step a router's clock, or restart the router with a wrong one."""

        def step_clock(step_s: float) -> None:
            faults_s[node] = faults_s.get(node, 0.0) + step_s
            if router := self.cluster.routers.get(node.index):
                router.step_clock(step_s)

        generator, faults_s = self._generator, self.environment.clock_faults_s
        node = generator.choice(self._list_router_machines(self._choose_slice())).node
        if faults_s.get(node) or not self.has_wrong_clocks:
            return None
        if node.index in self.cluster.routers and generator.random() < 0.5:
            self.cluster.crash_process(self.cluster.routers[node.index])
        size_s = MIN_DETECTED_CLOCK_FAULT_S + generator.uniform(0, generator.choice([5, 100, 1e4]))
        step_s = generator.choice([-size_s, size_s])
        if any(abs(step_s - each) < MIN_DETECTED_CLOCK_FAULT_S for each in faults_s.values()):
            return None  # Clocks with the same error confirm each other.
        step_clock(step_s)
        return partial(step_clock, -step_s)

    def _pause_controller(self) -> Action | None:
        if not (processes := self._list_controllers()):
            return None
        process = self._generator.choice(processes)
        return self._toggle_fault(
            FaultKind.CONTROLLER_PAUSE, process.node.index, process.set_paused
        )

    def _start_partition(self) -> Action:
        """Block random directions of one slice's channels, separately for each instance."""
        index = self._choose_slice()
        pairs = list(
            product(self._list_controller_machines(index), self._list_router_machines(index))
        )
        channels = pairs + [(router, controller) for controller, router in pairs]
        return self._block_channels(index, [c for c in channels if self._generator.random() < 0.3])

    def _split_slice(self) -> Action:
        """Let each router reach only one of two instances."""
        index = self._choose_slice()
        self._start_second_instance(index)
        controllers = self._list_controller_machines(index)
        pairs = [
            (self._generator.choice(controllers), r) for r in self._list_router_machines(index)
        ]
        return self._block_channels(index, pairs + [(r, controller) for controller, r in pairs])

    def _block_channels(self, index: int, channels: list[tuple[Machine, Machine]]) -> Action:
        def set_blocked(is_blocked: bool) -> None:
            blocked_channels = self.environment.blocked_channels
            for channel in channels:
                (blocked_channels.append if is_blocked else blocked_channels.remove)(channel)

        return self._toggle_fault(FaultKind.CONTROLLER_PARTITION, index, set_blocked)

    def _fill_disk(self) -> Action:
        node = self._generator.choice(list(self.cluster.machines))
        self.environment.full_disks.append(node)
        return lambda: self.environment.full_disks.remove(node)

    def _fail_link(self) -> Action | None:
        link_layer, link_count = self.cluster.link_layer, self.cluster.scenario.topology.link_count
        link = self._generator.randrange(self._generator.choice([2, link_count]))
        if link in link_layer.failed_links:
            return None
        set_failed = partial(link_layer.set_link_failure, link)
        return self._toggle_fault(FaultKind.LINK_DOWN, link, set_failed)

    def _start_second_instance(self, index: int) -> None:
        """Start a controller on another machine, with an empty, a new or a cloned disk."""
        original, spare = self._list_controller_machines(index)
        if index not in self._started_spares:
            self._started_spares.add(index)
            spare.record = self._generator.choice([None, spare.record, original.record])
            self.cluster.start_controller(spare)

    def _toggle_fault(
        self, kind: FaultKind, target: int, set_active: Callable[[bool], None]
    ) -> Action:
        def change_fault(is_active: bool) -> None:
            self.cluster.log_external_fault(kind, target, is_active)
            set_active(is_active)

        change_fault(True)
        return partial(change_fault, False)

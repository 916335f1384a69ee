"""Random fault schedules. A seed determines the network, the faults and every event.

Each schedule enables a random subset of the fault kinds (swarm testing): with all kinds always on,
frequent faults would keep the slice from the states in which the rare ones matter.
"""

import random
from collections.abc import Callable, Collection
from dataclasses import replace
from functools import partial
from itertools import product

from checking.clock_faults import ClockFaults
from checking.containment import ContainmentChecker
from checking.contended_network import (
    EDGE_SLICE,
    build_adversarial_controller,
    build_contended_network,
)
from checking.invariants import CheckedCluster
from checking.liveness import LivenessChecker
from checking.random_environment import MAX_PROBABILITIES, RandomEnvironment
from geltrun.controller.core import Controller
from geltrun.lab.simulation.environment import Machine
from geltrun.lab.simulation.processes import ControllerProcess
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.deployment import Deployment
from geltrun.model.events import FaultChanged
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.router.liveness import MAX_HOLD_TIME_S, PAUSE_DETECTION_DELAY_S

# Short cycles make a clock error and a retry a large part of a lease.
SETTINGS = ClusterSettings(cycle_s=20.0, interval_s=300.0, clock_error_s=1.0)
MAX_RECOVERY_CYCLES = 2
SAVE_TIME_S = 1.5  # until every neighbour has saved a write's sequence

# Returns the action that ends the fault, if one is needed.
StartFault = Callable[[], Action | None]


class FaultSchedule:
    """Adds faults that last for a while to the independent ones of a ``RandomEnvironment``."""

    settings = SETTINGS
    fault_cycle_counts: tuple[int, ...] = (2, 4, 4, 8, 12)  # in which faults start; one is drawn
    random_kinds = tuple(MAX_PROBABILITIES)

    def __init__(
        self,
        seed: int,
        network: tuple[Scenario, Deployment] | None = None,
        kinds: Collection[str] = (),
    ) -> None:
        """On ``network`` the real planner runs; by default, the adversarial one on a small one.

        With ``kinds``, exactly those kinds of fault occur instead of a random subset.
        """
        self._kinds = kinds
        generator = self._generator = random.Random(seed)
        self._fault_cycle_count = generator.choice(self.fault_cycle_counts)
        self.environment = RandomEnvironment(
            generator,
            lambda: self.cluster.scheduler.now_s,
            self.settings,
            self._draw_probabilities(),
        )
        self.cluster: CheckedCluster = self._build_cluster(seed, network)
        self.liveness = LivenessChecker(self.cluster, self.environment)
        self.cluster.extra_checks.append(self.liveness.check_state)
        containment = ContainmentChecker(self.cluster)
        self.cluster.extra_checks.append(containment.check_state)
        self._spares = {
            index: replace(self.cluster.machines[NodeId(Role.CONTROLLER, index)])
            for index in self.cluster.controllers
        }
        self._started_spares: set[int] = set()
        self.final_checks: list[Action] = []

    def run(self) -> int:
        """Return the number of cycles that recovery took, or raise ``InvariantError``."""
        cluster, generator = self.cluster, self._generator
        for kind, start_fault in self._list_faults().items():
            counts = [1, 3] if kind in self._kinds else [0] if self._kinds else [0, 0, 1, 3]
            for _ in range(generator.choice(counts)):
                self.schedule_fault(kind, start_fault)
        cluster.start_nodes()
        cluster.run_until(self.settings.get_cycle_start(self._fault_cycle_count) - 0.001)
        self.environment.is_healed = True
        cluster.run_until(self.environment.last_fault_end_s)
        cycle_count = cluster.run_until_recovered(MAX_RECOVERY_CYCLES)
        for check_state in self.final_checks:
            check_state()
        return cycle_count

    def _list_faults(self) -> dict[str, StartFault]:
        clock_faults = ClockFaults(self.cluster, self._generator, self.environment.draw_duration)
        return {
            "crash": self._crash_process,
            "mass_reboot": self._reboot_routers,
            "backup": self._take_backups,
            "controller_pause": self._pause_controller,
            "snapshot_restore": self._restore_snapshot,
            "image_restore": self._restore_image,
            "router_pause": self._pause_router,
            "wrong_clock": clock_faults.step_wall_clock,
            "clock_drift": clock_faults.start_drift,
            "suspend": clock_faults.suspend_machine,
            "partition": self._start_partition,
            "full_disk": self._fill_disk,
            "link_failure": self._fail_link,
            "second_instance": lambda: self._start_second_instance(self._choose_slice()),
            "split_brain": self._split_slice,
            "lost_fence": self._lose_fence,
            "slow_detection": partial(self._pause_router, MAX_HOLD_TIME_S),
            "late_image_restore": partial(self._restore_image, is_delayed=True),
        }

    def _draw_probabilities(self) -> dict[str, float]:
        if self._kinds:
            return {kind: p for kind, p in MAX_PROBABILITIES.items() if kind in self._kinds}
        return {
            kind: MAX_PROBABILITIES[kind] * self._generator.choice([0, 0, 1 / 8, 1])
            for kind in self.random_kinds
        }

    def _draw_network(self, edge_count: int, is_saturated: bool) -> tuple[Scenario, Deployment]:
        has_chain = self._generator.random() < 0.5
        scenario, deployment = build_contended_network(edge_count, is_saturated, has_chain)
        instance_count = self._generator.choice([1, 1, 2, 2, 3])
        return replace(scenario, controllers_per_slice=instance_count), deployment

    def _build_cluster(
        self, seed: int, network: tuple[Scenario, Deployment] | None
    ) -> CheckedCluster:
        scenario, deployment = network or self._draw_network(
            edge_count=self._generator.choice([1, 2, 2, 2, 3, 3, 3, 3, 4, 5]),
            is_saturated=seed % 10 == 0,
        )
        has_all_slices = network is not None or seed % 10 == 0
        return CheckedCluster(
            scenario,
            deployment,
            self.settings,
            range(deployment.network.slice_count) if has_all_slices else [EDGE_SLICE],
            self.environment,
            Controller if network else build_adversarial_controller,
        )

    def schedule_fault(self, kind: str, start_fault: StartFault) -> None:
        def inject_fault() -> None:
            self.environment.fault_count[kind] += 1
            self.cluster.record_note(kind)
            if end_fault := start_fault():
                self.cluster.scheduler.call_later(self.environment.draw_duration(), end_fault)

        offset_s = self._draw_offset()
        cycle_start_s = self.settings.get_cycle_start(
            self._generator.randrange(self._fault_cycle_count)
        )
        self.cluster.scheduler.call_at(cycle_start_s + offset_s, inject_fault)

    def _draw_offset(self) -> float:
        """Half of the faults start during a rollout, which follows the solve."""
        return self._generator.uniform(0, self._generator.choice([0.8, self.settings.cycle_s]))

    def _choose_slice(self) -> int:
        return self._generator.choice(list(self.cluster.controllers))

    def _list_controller_machines(self, index: int) -> list[Machine]:
        nodes = self.cluster.list_controller_nodes(index)
        return [*(self.cluster.machines[node] for node in nodes), self._spares[index]]

    def _list_router_machines(self, index: int) -> list[Machine]:
        return [
            self.cluster.machines[NodeId(Role.ROUTER, s)] for s in self.cluster.slice_routers[index]
        ]

    def _list_controllers(self) -> list[ControllerProcess]:
        return [process for processes in self.cluster.controllers.values() for process in processes]

    def _crash_process(self) -> None:
        if processes := [*self._list_controllers() * 2, *self.cluster.routers.values()]:
            self.cluster.crash_process(self._generator.choice(processes))

    def _reboot_routers(self) -> None:
        """Most routers lose power together, and each returns in its own time."""
        for router in list(self.cluster.routers.values()):
            if self._generator.random() < 0.8:
                self.cluster.erase_memory(router.node)
                self.cluster.crash_process(router)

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

    def _restore_image(self, is_delayed: bool = False) -> Action | None:
        """Restore one router's whole disk, with its write marker.

        Only its witnesses can expose that, so all of its neighbours must have run since the backup.
        With ``is_delayed`` the router is down for a while, and they can fail in any way meanwhile.
        It keeps its disk if one of them cannot have saved its last write, or loses that.
        """

        def keep_disk_unless_witnessed(record: bytes | None, history_length: int) -> None:
            (crashed_at_s, *_), *later = cluster.history[history_length:]
            is_unsaved = self.environment.disturbed_until_s > crashed_at_s - SAVE_TIME_S
            if is_unsaved or any(
                isinstance(event, FaultChanged)
                and event.kind.role is not Role.CONTROLLER
                and (
                    time_s < crashed_at_s + SAVE_TIME_S or event.kind is FaultKind.ROUTER_DISK_LOSS
                )
                for time_s, _, event in later
            ):
                machine.record = machine.marked_record = record

        def restore_router() -> None:
            is_witnessed = speakers.items() <= link_layer.speakers.items() and not (
                link_layer.failed_links or link_layer.paused_at_s
            )
            if is_witnessed and (router := cluster.routers.get(router_index)):
                self.environment.backups[machine] = image
                self.environment.restored_machines.add(machine)
                cluster.erase_memory(machine.node)
                delay_s = self.environment.draw_restart_delay(machine.node) if is_delayed else 0.0
                if delay_s:
                    state = machine.record, len(cluster.history)
                    cluster.scheduler.call_later(
                        delay_s, partial(keep_disk_unless_witnessed, *state)
                    )
                cluster.crash_process(router, delay_s)
                machine.marked_record = marked_record

        cluster, link_layer = self.cluster, self.cluster.link_layer
        machine = self._generator.choice(self._list_router_machines(self._choose_slice()))
        router_index, image, marked_record = (
            machine.node.index,
            machine.record,
            machine.marked_record,
        )
        speakers = {
            other: each for other, each in link_layer.speakers.items() if other != router_index
        }
        return (
            restore_router if len(speakers) == cluster.scenario.topology.router_count - 1 else None
        )

    def _pause_router(self, max_hold_time_s: float = PAUSE_DETECTION_DELAY_S) -> Action | None:
        """Its timers are late, by a fraction of a second or by more than a lease."""
        if not (routers := [each for each in self.cluster.routers.values() if not each.is_paused]):
            return None
        set_paused = partial(self.cluster.set_process_paused, self._generator.choice(routers))
        set_paused(True, max_hold_time_s - PAUSE_DETECTION_DELAY_S)
        return partial(set_paused, False)

    def _pause_controller(self) -> Action | None:
        if not (processes := self._list_controllers()):
            return None
        set_paused = partial(self.cluster.set_process_paused, self._generator.choice(processes))
        set_paused(True)
        return partial(set_paused, False)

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

    def _lose_fence(self) -> Action:
        """In a split brain, one router loses its disk and returns on the other instance's side."""

        def block_routers() -> Action:
            pairs = [(c, r) for c, r in product(controllers, routers) if c is not sides[r]]
            return self._block_channels(index, pairs + [pair[::-1] for pair in pairs])

        def move_router() -> None:
            machine = generator.choice(routers)
            sides[machine] = controllers[0] if sides[machine] is spare else spare
            cluster.scheduler.call_later(self.environment.draw_duration(), block_routers())
            unblock_routers()
            if router := cluster.routers.get(machine.node.index):
                self.environment.backups[machine] = None
                self.environment.restored_machines.add(machine)
                cluster.crash_process(router, delay_s=0.0)

        cluster, generator, index = self.cluster, self._generator, self._choose_slice()
        self._start_second_instance(index)
        controllers, spare = self._list_controller_machines(index), self._spares[index]
        routers = self._list_router_machines(index)
        sides = {router: generator.choice([controllers[0], spare, spare]) for router in routers}
        unblock_routers = block_routers()
        return lambda: unblock_routers() if self.environment.is_healed else move_router()

    def _block_channels(self, index: int, channels: list[tuple[Machine, Machine]]) -> Action:
        def set_blocked(is_blocked: bool) -> None:
            names = [f"{sender.node}>{receiver.node}" for sender, receiver in channels]
            self.cluster.record_note(f"is_blocked={is_blocked} {' '.join(names)}")
            blocked_channels = self.environment.blocked_channels
            for channel in channels:
                (blocked_channels.append if is_blocked else blocked_channels.remove)(channel)
            for process in self._list_controllers() if not is_blocked else ():
                for router in self.cluster.routers.values():
                    if (router.machine, process.machine) in channels:  # The status stream resumes.
                        router.schedule_step(0.0, router.push_status)

        return self._toggle_fault(FaultKind.CONTROLLER_PARTITION, index, set_blocked)

    def _fill_disk(self) -> Action:
        node = self._generator.choice(list(self.cluster.machines))
        self.cluster.record_note(f"the disk of {node} is full")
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
        original, *_, spare = self._list_controller_machines(index)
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

"""Gives each router of a schedule a slow and failing device, and checks what the devices hold.

A device keeps forwarding while its router's process is down, unless the machine lost power. A call
takes effect at any time before it returns, and one that fails may take effect too. These invariants
repeat those of the cores, on the states in the devices:

device share    On each arc, the allowances of the devices that reach it fit their slice's share.
                With migrations or dynamic shares, those of all slices fit the arc.
device limits   A device's policies satisfy its limits. They fit its allowance of the capacity that
                a failure has left, after 1 s. Up to ``MAX_REPAIR_DELAY_S`` of the time in which
                some device is behind does not count.
device current  Once the faults have ended, every device soon has its router's state.
"""

import math
import random
from dataclasses import dataclass
from functools import partial

import numpy as np

from checking.fuzzing import FaultSchedule
from checking.invariants import (
    REPAIR_DEADLINE_S,
    TOLERANCE,
    InvariantError,
    compute_flow,
    find_reachable_arcs,
)
from checking.operator import OperatedCluster
from geltrun.lab.simulation.environment import Machine
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.arrays import FloatArray
from geltrun.model.device import DesiredState, DeviceLimits
from geltrun.model.node import Role
from geltrun.model.plan import Allowance
from geltrun.router.liveness import MAX_HOLD_TIME_S

FAST_APPLY_S = 0.03  # the liveness deadlines hold with calls of up to this duration
APPLY_DURATIONS_S = (0.001, FAST_APPLY_S, FAST_APPLY_S, 0.3, 1.5)
SLOW_APPLY_DURATIONS_S = (1.0, 4.0, 10.0)
# The router at a failed link, and then a headend, can each stall until it is cut off.
MAX_REPAIR_DELAY_S = 2 * MAX_HOLD_TIME_S


@dataclass(eq=False)
class _Installed:
    state: DesiredState
    allowance: Allowance  # the router's, when ``state`` was last its desired state
    expires_at_s: float  # true time
    call_index: int


class SimulatedDevice:
    def __init__(self, faults: "DeviceFaults", machine: Machine) -> None:
        self._faults, self._machine = faults, machine
        self._installed: _Installed | None = None
        self._latest: _Installed | None = None  # of the last call
        self._followed: object = None  # the inputs of the last ``follow_allowance``
        self._boot_count = self._call_count = 0
        self.failure_count = 0  # of the faults that make every call fail
        self.slow_durations_s: list[float] = []

    @property
    def installed(self) -> _Installed | None:
        return self._installed if self.is_running() else None

    def is_running(self) -> bool:
        return self._boot_count == self._machine.boot_count

    def start_apply(self, state: DesiredState) -> None:
        faults, cluster = self._faults, self._faults.cluster
        process, now_s = cluster.routers[self._machine.node.index], cluster.scheduler.now_s
        if not self.is_running():
            self._boot_count, self._installed = self._machine.boot_count, None
        self._call_count += 1
        installed = _Installed(
            state,
            process.core.allowance,
            state.expires_at_s - (process.read_clock() - now_s),
            self._call_count,
        )
        self._latest = installed
        duration_s, has_failed = faults.draw_outcome(self)
        if not has_failed or (not self.failure_count and faults.generator.random() < 0.5):
            delay_s = duration_s * faults.generator.choice([0.0, 1.0, faults.generator.random()])
            cluster.scheduler.call_later(
                delay_s, partial(self._install, installed, self._boot_count)
            )
        cluster.scheduler.call_later(
            duration_s, partial(process.finish_apply, "failed" * has_failed)
        )

    def follow_allowance(self) -> None:
        """A change of the allowance needs no call if the same policies still fit it."""
        process = self._faults.cluster.routers.get(self._machine.node.index)
        if process and (inputs := (process, process.step_count, self._installed)) != self._followed:
            self._followed = inputs
            for each in filter(None, [self._installed, self._latest]):
                if each.state is process.sequencer.get_desired_state():
                    each.allowance = process.core.allowance

    def lose_state(self) -> None:
        self._installed, cluster = None, self._faults.cluster
        if (process := cluster.routers.get(self._machine.node.index)) and process.sequencer.gate:
            process.run_step(process.sequencer.gate.record_state_loss)

    def _install(self, installed: _Installed, boot_count: int) -> None:
        is_latest = not self._installed or self._installed.call_index < installed.call_index
        if is_latest and boot_count == self._boot_count:
            self._installed, state = installed, installed.state
            self._faults.cluster.record_note(
                f"the device of {self._machine.node} holds {installed.allowance.fraction.sum():.3f}"
                f" until {installed.expires_at_s:.3f}, and blocks {sorted(state.blocked_links)}"
            )


class DeviceFaults:
    """It has a generator of its own, and must exist before the schedule runs."""

    def __init__(self, schedule: FaultSchedule, seed: int) -> None:
        self.cluster, self._environment = schedule.cluster, schedule.environment
        self.generator = generator = random.Random(f"devices {seed}")
        self._duration_s = generator.choice(APPLY_DURATIONS_S)
        self._failure_probability = generator.choice([0.0, 0.0, 0.05, 0.4])
        self._environment.device_limits = DeviceLimits(
            None,
            *map(generator.choice, ([1, 2, 64], [None, 4, 256], [0.0, 0.5])),
            expiry_lead_s=0.0,
        )
        self.devices: dict[int, SimulatedDevice] = {}  # by router
        for node, machine in self.cluster.machines.items():
            if node.role is Role.ROUTER:
                machine.device = self.devices[node.index] = SimulatedDevice(self, machine)
        for kind, start_fault in (
            ("failing_device", self._fail_devices),
            ("slow_device", self._slow_devices),
            ("device_restart", lambda: generator.choice(list(self.devices.values())).lose_state()),
        ):
            for _ in range(generator.choice([0, 1, 3])):
                schedule.schedule_fault(kind, start_fault)

    def draw_outcome(self, device: SimulatedDevice) -> tuple[float, bool]:
        """Return the duration of a call, and whether it fails."""
        environment, generator = self._environment, self.generator
        usual_s = min(self._duration_s, FAST_APPLY_S if environment.is_healed else math.inf)
        duration_s = generator.uniform(0, max([usual_s, *device.slow_durations_s]))
        has_failed = not environment.is_healed and generator.random() < self._failure_probability
        has_failed |= device.failure_count > 0
        if has_failed or duration_s > FAST_APPLY_S:
            environment.record_disturbance(duration_s)
        environment.fault_count["failed_apply" if has_failed else "apply"] += 1
        return duration_s, has_failed

    def _choose_devices(self) -> list[SimulatedDevice]:
        count = min(self.generator.choice([1, 1, 1, 2, math.inf]), len(self.devices))
        routers = self.generator.sample(list(self.devices), int(count))
        self.cluster.record_note(f"of routers {routers}")
        return [self.devices[router] for router in routers]

    def _fail_devices(self) -> Action:
        def count_failures(change: int) -> None:
            for device in devices:
                device.failure_count += change

        devices = self._choose_devices()
        count_failures(1)
        return partial(count_failures, -1)

    def _slow_devices(self) -> Action:
        devices, duration_s = self._choose_devices(), self.generator.choice(SLOW_APPLY_DURATIONS_S)
        for device in devices:
            device.slow_durations_s.append(duration_s)
        return lambda: [device.slow_durations_s.remove(duration_s) for device in devices]


class DeviceChecker:
    def __init__(self, faults: DeviceFaults) -> None:
        self._cluster, self._devices = faults.cluster, faults.devices
        self._topology = faults.cluster.scenario.topology
        self._checked_state: object = None
        self._started_at_s: dict[int, float] = {}  # by failed link
        self._stalled_routers: set[int] = set()
        self._lagged_at_s = math.inf  # the time of the last check, if a device was behind then

    def check_state(self) -> None:
        cluster, now_s = self._cluster, self._cluster.scheduler.now_s
        for device in self._devices.values():
            device.follow_allowance()
        installed = {router: device.installed for router, device in self._devices.items()}
        settled_links = self._delay_repair_deadlines()
        allowances = [each.allowance for each in installed.values() if each]
        self._update_stalled_routers()
        blocked_links = self._find_blocked_links(installed)
        state = installed, blocked_links, settled_links, allowances, self._stalled_routers
        if state == self._checked_state:
            return
        self._checked_state, total = state, np.zeros(cluster.deployment.share.shape)
        for router, each in installed.items():
            if each and now_s < each.expires_at_s:
                load_gbps = self._check_limits(router, each, blocked_links, settled_links)
                is_known = find_reachable_arcs(self._topology, router, each.state.down_links)
                is_reached = find_reachable_arcs(self._topology, router, blocked_links)
                slice_index = cluster.deployment.network.router_slice[router]
                total[slice_index] += each.allowance.to_dense(total.shape[1]) * (
                    is_reached & (is_known | (load_gbps > 0))
                )
        is_shared = isinstance(cluster, OperatedCluster)
        excess = total.sum(axis=0) - 1 if is_shared else (total - cluster.deployment.share).max(0)
        if excess.max() > TOLERANCE:
            held = {
                r: e.allowance.to_dense(len(excess)).item(excess.argmax())
                for r, e in installed.items()
                if e
            }
            raise InvariantError(
                "device share", now_s, f"they hold {held} of arc {excess.argmax()}"
            )

    def check_current(self) -> None:
        for router, process in self._cluster.routers.items():
            now_s, gate = process.read_clock(), process.sequencer.gate
            assert gate
            if not self._devices[router].installed or gate.compute_lag(now_s) > 2 * FAST_APPLY_S:
                raise InvariantError("device current", now_s, f"{process.node} is behind")

    def _find_blocked_links(self, installed: dict[int, _Installed | None]) -> frozenset[int]:
        """A router that is simulated without a device blocks its links at once."""
        links, speakers = set(), self._cluster.link_layer.speakers
        for router in range(self._topology.router_count):
            if each := installed.get(router):
                links |= each.state.blocked_links
            elif router in installed or router not in speakers:
                links.update(self._topology.find_router_links(router))
            else:
                links |= speakers[router].synchronizer.blocked_links
        return frozenset(links)

    def _delay_repair_deadlines(self) -> frozenset[int]:
        """Return the failed links whose deadline has passed. No later lag revives it."""
        cluster, now_s = self._cluster, self._cluster.scheduler.now_s
        failed_links, link_layer = cluster.link_layer.failed_links, cluster.link_layer
        self._started_at_s = {e: self._started_at_s.get(e, now_s) for e in failed_links}
        for link, started_at_s in self._started_at_s.items():
            failed_at_s = cluster.failed_at_s[link]
            if started_at_s <= self._lagged_at_s < failed_at_s + REPAIR_DEADLINE_S:
                failed_at_s += now_s - self._lagged_at_s
                cluster.failed_at_s[link] = min(failed_at_s, started_at_s + MAX_REPAIR_DELAY_S)
        is_lagging = failed_links and (
            any(until_s > now_s for until_s in link_layer.held_until_s.values())
            or any(not each.sequencer.gate.is_current for each in cluster.routers.values())
        )
        self._lagged_at_s = now_s if is_lagging else math.inf
        return frozenset(
            link for link in failed_links if cluster.failed_at_s[link] + REPAIR_DEADLINE_S <= now_s
        )

    def _update_stalled_routers(self) -> None:
        """A router that was down, paused or withdrawn stalls until its device has caught up."""
        cluster, link_layer = self._cluster, self._cluster.link_layer
        stalled = set(range(self._topology.router_count)) - link_layer.speakers.keys()
        stalled |= link_layer.paused_at_s.keys() | link_layer.withdrawn_sites
        for router in self._stalled_routers & cluster.routers.keys():
            process = cluster.routers[router]
            if cluster._is_paused(process) or not process.sequencer.gate.is_current:
                stalled.add(router)
        self._stalled_routers = stalled

    def _check_limits(
        self,
        router: int,
        installed: _Installed,
        blocked_links: frozenset[int],
        failed_links: frozenset[int],
    ) -> FloatArray:
        """Return the load at the rate limits."""
        policies, limits = installed.state.policies, self._cluster.environment.device_limits
        paths, limit_gbps, topology = policies.paths, policies.rate_limit_gbps, self._topology
        flow_gbps = compute_flow(policies)
        is_live = topology.compute_arc_capacity(blocked_links | failed_links)
        live_gbps = flow_gbps * (paths.compute_path_minimum(is_live) > 0)
        if failed_links and router in self._stalled_routers:  # Another on its path must repair it.
            is_stalled = np.isin(topology.arc_head, list(self._stalled_routers))
            live_gbps *= paths.sum_along_paths(1.0 * ~is_stalled) > 0
        budget_gbps = installed.allowance.to_dense(
            topology.arc_count
        ) * topology.compute_arc_capacity(failed_links)
        excess_gbps = (paths.compute_arc_load(live_gbps, topology.arc_count) - budget_gbps).max()
        total = paths.sum_by_demand(1.0 * policies.weight)
        if (
            excess_gbps > TOLERANCE
            or (
                paths.sum_by_demand(1.0 * (policies.weight > 0)) > limits.max_paths_per_policy
            ).any()
            or (limits.bucket_count and not np.isin(total, [0, limits.bucket_count]).all())
            or ((limit_gbps > 0) & (limit_gbps < limits.min_rate_gbps)).any()
        ):
            detail = f"router-{router} exceeds by {excess_gbps}, with weights {policies.weight}"
            raise InvariantError("device limits", self._cluster.scheduler.now_s, detail)
        return paths.compute_arc_load(flow_gbps, topology.arc_count)


def add_devices(schedule: FaultSchedule, seed: int) -> None:
    """Call it before ``schedule.run``."""
    checker = DeviceChecker(DeviceFaults(schedule, seed))
    schedule.cluster.first_checks.append(checker.check_state)
    schedule.final_checks.append(checker.check_current)

"""Liveness while faults last. Each deadline counts from the last start or end of a fault.

progress    With a controller up, every connected router admits traffic by a plan within 5 s.
takeover    Within 10 s, those plans are from an instance that still reaches the slice.
            A second instance that the inventory does not list has one cycle more.
continuity  No controller's fault and no step of a wall clock makes a router stop admitting traffic.
stability   While no fault starts or ends, a router changes from one instance to another only once.
floor       Within 5 s, no router of a connected network is left on the floor of its shares.
resumption  Without controllers, a router that restarts with its disk admits traffic within 5 s, if
            it is connected to all of its neighbours but one and no controller has revoked it.

A router is *connected* to a neighbour if both run and a link between them is up and not damped.
No deadline holds for one cycle after a lost or late message, write, read or solve. Nor does one
hold next to a router that has a clock fault in reach, and no time source
(see ``clock_invariant``).
"""

import math
from collections import Counter, defaultdict

import numpy as np

from checking.invariants import CheckedCluster, InvariantError
from checking.random_environment import RandomEnvironment
from geltrun.controller.session import MAX_RETRY_DELAY_S
from geltrun.lab.simulation.flooding import PAUSE_DETECTION_DELAY_S
from geltrun.lab.simulation.processes import ControllerProcess, RouterProcess
from geltrun.model.messages import NONCE_BITS
from geltrun.model.shares import decode_granted_share

PLAN_DEADLINE_S = 5.0
TAKEOVER_DEADLINE_S = 10.0


class LivenessChecker:
    def __init__(self, cluster: CheckedCluster, environment: RandomEnvironment) -> None:
        self._cluster = cluster
        self._environment = environment
        self._has_duplicate = False  # two controllers have run under one name
        self._states: dict[str, object] = {}
        self._router_deadline_s = self._controller_deadline_s = -math.inf
        self._neighbours: dict[int, set[int]] = {}  # the connected ones, by router
        self._admitting_sites: set[int] = set()
        self._instance_nonces: dict[int, list[int]] = defaultdict(list)  # by router, in turn
        self._resumable_records: dict[int, bytes | None] = {}  # by router
        self._checked_progress: tuple[object, ...] = ()
        self._checked_cases: set[tuple[str, int, float]] = set()

    def count_checks(self) -> Counter[str]:
        """Return for how many routers and sets of faults each invariant's premise held."""
        return Counter(invariant for invariant, _, _ in self._checked_cases)

    def check_state(self) -> None:
        cluster, now_s = self._cluster, self._cluster.scheduler.now_s
        for index, router_indexes in cluster.slice_routers.items():
            if any(self._is_active(each) for each in cluster.controllers[index]):
                for router_index in router_indexes:
                    self._resumable_records.pop(router_index, None)
        if now_s < self._environment.disturbed_until_s + cluster.settings.cycle_s:
            self._states.clear()
            self._resumable_records.clear()
            return
        self._update_deadlines()
        # A node logs an event whenever what is checked here changes, except at a witness's save.
        progress = (
            len(cluster.history),
            [router.machine.record for router in cluster.routers.values()],
            min(self._router_deadline_s, now_s),
            min(self._controller_deadline_s, now_s),
        )
        if now_s >= self._router_deadline_s and progress != self._checked_progress:
            self._checked_progress = progress
            for index, router_indexes in cluster.slice_routers.items():
                routers = [
                    cluster.routers[router_index]
                    for router_index in router_indexes
                    if router_index in self._neighbours
                ]
                for router in routers:
                    self._check_admission(router)
                    self._check_floor(router)
                if now_s >= self._controller_deadline_s:
                    self._check_control(index, routers)

    def _update_deadlines(self) -> None:
        def find_deadline(states: dict[str, tuple[object, float]]) -> float:
            changes = [name for name in states if self._states.get(name) != states[name][0]]
            for name in changes:
                self._states[name], delay_s = states[name]
                self._instance_nonces.clear()
                cluster.scheduler.call_later(delay_s, lambda: None)
            return max((cluster.scheduler.now_s + states[n][1] for n in changes), default=-math.inf)

        cluster, environment, link_layer = (
            self._cluster,
            self._environment,
            self._cluster.link_layer,
        )
        speakers = list(link_layer.speakers.values())
        down_links = link_layer.failed_links.union(
            *(each.synchronizer.damper.suppressed_links for each in speakers)
        )
        intent = [each.synchronizer.database.intent for each in cluster.routers.values()]
        routers_without_time = {
            s for s, each in cluster.clock_tolerances_s.items() if each == math.inf
        }
        detected_at_s = max([cluster.scheduler.now_s, *link_layer.detected_at_s.values()])
        detection_delay_s = max(detected_at_s - cluster.scheduler.now_s, PAUSE_DETECTION_DELAY_S)
        router_states = {
            "routers": ((speakers, down_links, set(environment.full_disks)), PLAN_DEADLINE_S),
            "clocks": (routers_without_time, PLAN_DEADLINE_S),
            "intent": (intent, PLAN_DEADLINE_S),
            "pauses": (set(link_layer.paused_at_s), PLAN_DEADLINE_S + detection_delay_s),
        }
        if (deadline_s := find_deadline(router_states)) > -math.inf:
            self._router_deadline_s = max(self._router_deadline_s, deadline_s)
            self._admitting_sites.clear()
            self._neighbours = cluster.find_connected_neighbours(down_links)
        active = [
            p.instance for each in cluster.controllers.values() for p in each if self._is_active(p)
        ]
        nodes = [process.node for each in cluster.controllers.values() for process in each]
        self._has_duplicate |= len(set(nodes)) < len(nodes)
        is_unlisted = self._has_duplicate and cluster.scenario.controllers_per_slice == 1
        delay_s = TAKEOVER_DEADLINE_S + cluster.settings.cycle_s * is_unlisted
        # Nothing tells a controller that a channel has stopped losing messages.
        channels = set(environment.blocked_channels), delay_s + MAX_RETRY_DELAY_S
        deadline_s = find_deadline({"active": (active, delay_s), "channels": channels})
        self._controller_deadline_s = max(self._controller_deadline_s, deadline_s)

    def _check_admission(self, router: RouterProcess) -> None:
        router_index, is_admitting = router.node.index, self._cluster.is_admitting(router)
        if router_index in self._cluster.revoked_sites:
            self._resumable_records.pop(router_index, None)
        if router_index in self._admitting_sites:
            self._check_router(is_admitting, "continuity", router)
        if self._resumable_records.get(router_index, b"") is router.machine.record and len(
            self._neighbours[router_index]
        ) >= max(len(router.synchronizer.bundles) - 1, 1):
            self._check_router(is_admitting, "resumption", router)
        if is_admitting and self._neighbours[router_index]:
            self._admitting_sites.add(router_index)
            if self._cluster.scheduler.now_s >= self._controller_deadline_s:
                self._resumable_records[router_index] = router.machine.record

    def _check_floor(self, router: RouterProcess) -> None:
        """The arcs of a router that is down carry nothing, so they do not count."""
        routers, topology = [router.node.index], self._cluster.scenario.topology
        if units := router.core.shares.granted_units:
            for router_index in routers:
                routers.extend(set(self._neighbours[router_index]) - set(routers))
            if len(routers) == len(self._neighbours) > 1:
                share = decode_granted_share(units, topology.arc_count)
                self._check_router(
                    share[np.isin(topology.arc_tail, routers)].all(), "floor", router
                )

    def _check_control(self, index: int, routers: list[RouterProcess]) -> None:
        """``routers`` are those of the slice that run."""
        for router in routers:
            nonces = self._instance_nonces[router.node.index]
            if [nonce := router.core._record.election_id % 2**NONCE_BITS] != nonces[-1:] and nonce:
                nonces.append(nonce)
                self._check_router(len(nonces) <= 2, "stability", router)
        reach = {
            each.instance.nonce: sum(self._can_reach(each, router) for router in routers)
            for each in filter(self._is_active, self._cluster.controllers[index])
        }
        # An instance that reaches half of the slice may keep it.
        has_controller = {count for count in reach.values() if 2 * count >= len(routers)} == {
            len(routers)
        }
        # An instance takes its time from its routers.
        linked_routers = [r.node.index for r in routers if self._neighbours[r.node.index]]
        has_controller &= self._states["clocks"].isdisjoint(linked_routers)
        if not has_controller or any(r.node in self._environment.full_disks for r in routers):
            return
        for router in routers:
            if self._neighbours[router.node.index]:
                plan = router.core.forwarding.get_leased_plan()
                is_frozen = any(index in each.frozen_slices for each in self._states["intent"])
                has_plan = self._cluster.is_admitting(router) and (plan is not None or is_frozen)
                self._check_router(has_plan, "progress", router)
                if plan:
                    nonce = plan.election_id % 2**NONCE_BITS
                    self._check_router(reach.get(nonce) == len(routers), "takeover", router)

    def _is_active(self, controller: ControllerProcess) -> bool:
        return not (
            controller.is_paused or controller.node in self._cluster.partitioned_controllers
        )

    def _can_reach(self, controller: ControllerProcess, router: RouterProcess) -> bool:
        channel = controller.machine, router.machine
        return self._states["channels"].isdisjoint([channel, channel[::-1]])

    def _lacks_time_source(self, router: int) -> bool:
        tolerances_s = map(
            self._cluster.clock_tolerances_s.get, [router, *self._neighbours[router]]
        )
        return math.inf in tolerances_s

    def _check_router(self, condition: bool, invariant: str, router: RouterProcess) -> None:
        deadline_s = max(self._router_deadline_s, self._controller_deadline_s)
        self._checked_cases.add((invariant, router.node.index, deadline_s))
        if not (condition or self._lacks_time_source(router.node.index)):
            status, admission = (
                router.status,
                "traffic" if self._cluster.is_admitting(router) else "nothing",
            )
            detail = (
                f"{router.node} is {status.kind} and admits {admission}, in election "
                f"{status.election_id}; the connected neighbours are {self._neighbours}"
            )
            raise InvariantError(invariant, self._cluster.scheduler.now_s, detail)

"""A cluster whose safety invariants are checked after every event.

The checker sees true time and every node at once. It reads what the nodes log and what the routers
hold in force, and calls none of the protocol's code.

share       On each arc, the allowances of a slice's routers that can reach it fit the share.
limits      A router's rate limits fit its allowance, of the capacity left by failures over 1 s old.
integrity   A router only accepts or recovers a plan that a controller of its slice sent to it.
durability  A router that kept its disk recovers no version below the last acknowledged one.
recovery    A router whose disk lacks an acknowledged plan admits nothing during that plan's lease.
fencing     While it keeps its disk, a router accepts no lower election ID and no repeated version.
lease       A plan of cycle t holds until cycle t + 4, and the safe plan from then on.
quiescence  A router is sent a bounded number of plans per cycle, and no node livelocks.
liveness    Once the faults have ended, every router soon holds a full lease of the current cycle.

No router and no schedule is exempt. A paused router's last policies count until they expire in its
data plane, or until its neighbours take its links down. A router that is paused or has a wrong
clock may fall back late, but only while it sends no more than its bridge allows.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from functools import lru_cache, partial

import msgspec
import numpy as np

from geltrun.controller.core import BuildController
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.lab.simulation.processes import Process, RouterProcess
from geltrun.lab.simulation.scheduler import Action
from geltrun.model import events
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.codec import decode_value
from geltrun.model.deployment import Deployment, Network
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_ALLOWANCE, Allowance, ForwardingKind, Plan, PolicyTable
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings
from geltrun.model.topology import Topology
from geltrun.router.lease import RouterRecord
from geltrun.router.migration import select_network

TOLERANCE = 1e-9
TIMER_TOLERANCE_S = 1e-3
REPAIR_DEADLINE_S = 1.0
MAX_PLANS_PER_CYCLE = 60
MAX_DEVICE_LAG_S = 0.5
MAX_EVENTS_PER_S = 100_000  # A timer that stays due fires ten times as often.


class InvariantError(Exception):
    def __init__(self, invariant: str, time_s: float, detail: str) -> None:
        super().__init__(f"{invariant} violated at {time_s:.3f} s: {detail}")
        self.invariant = invariant


@dataclass
class _RouterFacts:
    """What a router has committed to since it last lost its disk."""

    election_id: int = 0
    accepted_version: int = 0
    acknowledged_version: int = 0


class CheckedCluster(SimulatedCluster):
    def __init__(
        self,
        scenario: Scenario,
        deployment: Deployment,
        settings: ClusterSettings,
        slices: Collection[int],
        environment: Environment,
        build_controller: BuildController,
        has_share_agents: bool = False,
    ) -> None:
        self.history: list[tuple[float, str, events.Event]] = []  # (true time, writer, event)
        self._notes: list[tuple[float, str]] = []
        self.event_count = 0
        self._counted_at_s = -math.inf  # when it last reached a multiple of ``MAX_EVENTS_PER_S``
        self.revoked_sites: set[int] = set()  # since their last plan
        self.clock_tolerances_s: dict[int, float] = {}  # by router; see ``clock_invariant``
        self.first_checks: list[Action] = []  # called after every event, before the others
        self.extra_checks: list[Action] = []  # also called after every event
        self._facts: dict[int, _RouterFacts] = defaultdict(_RouterFacts)
        self._sent_digests: set[tuple[int, str]] = set()  # (router, digest)
        self._plan_facts: dict[tuple[int, int, int], _RouterFacts] = {}  # of the accepting disk
        self._checked_states: dict[int, tuple[object, ...]] = {}
        self._plan_count: Counter[tuple[int, int]] = Counter()  # by (router, cycle)
        self._accepted_plans: dict[int, list[events.PlanAccepted]] = defaultdict(list)  # by router
        self._acknowledged_indexes: dict[int, int] = {}  # by router, into its accepted plans
        self._paused_until_s: dict[Process, float] = {}
        # By router, each plan on disk at its writer's crash, after how many accepted plans.
        self._stored_plans: dict[int, list[tuple[Plan, int]]] = defaultdict(list)
        self._pathless_plans: set[tuple[int, int, int]] = set()  # (router, election, version)
        self._checked_steps: dict[RouterProcess, tuple[int, float]] = {}
        self._down_link_inputs: list[tuple[object, ...]] = []  # of ``_down_links``
        self._down_links: frozenset[int] = frozenset()
        self.failed_at_s: dict[int, float] = {}  # by link
        self._topology = deployment.network.topology
        super().__init__(
            scenario,
            deployment,
            settings,
            slices,
            lambda writer: partial(self._observe_event, writer),
            environment,
            build_controller,
            has_share_agents,
        )

    def run_until(self, end_s: float) -> None:
        """Raise ``InvariantError`` at the first violation."""
        self.scheduler.run_until(end_s, self._check_state)

    def run_until_recovered(self, max_cycle_count: int) -> int:
        """Check liveness. Return how many cycles began before every router had a current plan."""
        first_cycle = self.get_cycle()
        for cycle_count in range(1, max_cycle_count + 1):
            cycle = first_cycle + cycle_count
            self.run_until(self.settings.get_cycle_start(cycle + 1))
            safe_at_s = self.settings.get_cycle_start(cycle + LEASE_CYCLES)
            stale_routers = [
                router
                for routers in self.slice_routers.values()
                for router in routers
                if router not in self.routers
                or self.routers[router].status.bridge_at_s < safe_at_s - self.settings.cycle_s / 2
            ]
            if not stale_routers:
                return cycle_count
        detail = (
            f"routers {stale_routers} have no full lease {max_cycle_count} cycles after healing"
        )
        raise InvariantError("liveness", self.scheduler.now_s, detail)

    def set_process_paused(
        self, process: Process, is_paused: bool, extra_hold_time_s: float = 0.0
    ) -> None:
        node = process.node
        if process.is_alive and process.is_paused != is_paused:
            kind = FaultKind(f"{node.role}_pause")
            self.log_external_fault(kind, node.index, is_paused, node.instance)
            self._paused_until_s[process] = math.inf if is_paused else self.scheduler.now_s
            if node.role is Role.ROUTER:
                self.link_layer.set_paused(node.index, is_paused, extra_hold_time_s)
            else:
                process.set_paused(is_paused)

    def crash_process(self, process: Process, delay_s: float | None = None) -> None:
        """A router can crash after a plan has reached its disk, and before it logs that plan."""
        if isinstance(process, RouterProcess) and process.machine.record:
            router, plan = (
                process.node.index,
                decode_value(process.machine.record, RouterRecord).plan,
            )
            if plan and plan.boot_nonce == process.status.boot_nonce:
                self._stored_plans[router].append((plan, len(self._accepted_plans[router])))
        super().crash_process(process, delay_s)

    def stop_router(self, router: int) -> None:
        if router in self.link_layer.paused_at_s:
            self.log_external_fault(FaultKind.ROUTER_PAUSE, router, is_active=False)
        super().stop_router(router)

    def get_allowance(self, router: RouterProcess) -> Allowance:
        """Return what the router's data plane admits, whether or not its timers have run."""
        has_expired = self.scheduler.now_s >= router.expires_at_s
        return NO_ALLOWANCE if has_expired else router.core.allowance

    def is_admitting(self, router: RouterProcess) -> bool:
        """A router needs no allowance only if neither its plan nor its safe plans give it any."""
        core, plan = router.core, router.core.forwarding.get_leased_plan()
        configs = list(filter(None, [core.config, core.config.other]))
        is_entitled = all(each.safe_routing.allowance.fraction.any() for each in configs)
        if plan and router.status.kind is ForwardingKind.PLAN:
            is_loaded = any(each.deployment_id == plan.deployment_id for each in configs)
            is_entitled |= is_loaded and bool(plan.routing.allowance.fraction.any())
            if is_entitled and not len(plan.routing.policies.endpoint):
                is_entitled = not self._is_cut_off_by_exclusions(router, plan)
        return bool(core.allowance.fraction.any() if is_entitled else core.admits_traffic)

    def _is_cut_off_by_exclusions(self, router: RouterProcess, plan: Plan) -> bool:
        """Return whether ``router`` has had no permitted path at some time under ``plan``."""
        key = plan.headend, plan.election_id, plan.version
        link_state = router.synchronizer.database.link_state
        network = select_network(router.core.config, plan.deployment_id)
        if key not in self._pathless_plans and network.get_operator_policy().exclusions:
            links = self._find_down_links().union(link_state.down_links, plan.drained_links)
            if not has_permitted_path(network, plan.headend, links, link_state.drained_sites):
                self._pathless_plans.add(key)
        return key in self._pathless_plans

    def compute_usable_allowance(self, router: RouterProcess) -> FloatArray:
        """Return ``get_allowance`` by arc, with 0 where the router's traffic cannot arrive.

        Traffic needs links that both ends have up. A router also does not count on the arcs beyond
        a partition that has just healed, until it learns of that or sends traffic to them.
        """
        topology, router_index, policies = self._topology, router.node.index, router.core.policies
        is_usable = find_reachable_arcs(topology, router_index, self._find_down_links())
        known_down_links = router.synchronizer.database.link_state.down_links
        if (
            is_usable & ~(is_known := find_reachable_arcs(topology, router_index, known_down_links))
        ).any():
            is_used = (
                policies.paths.compute_arc_load(compute_flow(policies), topology.arc_count) > 0
            )
            is_usable = is_usable & (is_known | is_used)
        return self.get_allowance(router).to_dense(topology.arc_count) * is_usable

    def find_connected_neighbours(
        self, down_links: set[int], includes_lagging: bool = False
    ) -> dict[int, set[int]]:
        """Return them by index, for the routers that run, and neither are paused nor lag."""
        speakers = self.link_layer.speakers
        routers = (
            speakers.keys() - self.link_layer.paused_at_s.keys() - self.link_layer.withdrawn_sites
        )
        if not includes_lagging:
            routers -= {index for index, each in self.routers.items() if has_lagging_device(each)}
        return {
            router: {
                neighbour
                for neighbour, links in speakers[router].synchronizer.bundles.items()
                if neighbour in routers and links - down_links
            }
            for router in routers
        }

    def record_note(self, text: str) -> None:
        """Describe a fault that no node logs, for ``format_history``."""
        self._notes.append((self.scheduler.now_s, f"{'schedule':13} {text}"))

    def format_history(self) -> str:
        """Return one line per logged event, with its true time and its scalar fields."""
        lines = list(self._notes)
        for time_s, writer, event in self.history:
            fields = msgspec.structs.asdict(event).items()
            scalars = (f"{k}={v}" for k, v in fields if isinstance(v, int | float | str | tuple))
            lines.append((time_s, f"{writer:13} {type(event).__name__} {' '.join(scalars)}"))
        lines.sort(key=lambda line: line[0])
        return "\n".join(f"{time_s:9.3f} {text}" for time_s, text in lines)

    def _find_down_links(self) -> frozenset[int]:
        """Return the links that either end has down, or that lead to a stopped router."""
        speakers = self.link_layer.speakers
        inputs = [
            (router, each.synchronizer.blocked_links, each.synchronizer.bundles)
            for router, each in speakers.items()
        ]
        if inputs != self._down_link_inputs:
            links: set[int] = set()
            for _, blocked_links, bundles in inputs:
                links.update(blocked_links, *map(bundles.get, bundles.keys() - speakers.keys()))
            self._down_link_inputs = inputs
            self._down_links = frozenset(links).intersection(range(self._topology.link_count))
        return self._down_links

    def _check_invariant(self, condition: bool, invariant: str, *details: object) -> None:
        if not condition:
            raise InvariantError(invariant, self.scheduler.now_s, " ".join(map(str, details)))

    def _observe_event(self, writer: str, event: events.Event) -> None:
        self.history.append((self.scheduler.now_s, writer, event))
        match event:
            case events.PlanSent():
                self._sent_digests.add((event.headend, event.digest))
                self._plan_count[event.headend, self.get_cycle()] += 1
                plan_count = self._plan_count[event.headend, self.get_cycle()]
                self._check_invariant(
                    plan_count <= MAX_PLANS_PER_CYCLE, "quiescence", plan_count, event
                )
            case events.PlanAcknowledged():
                key = event.headend, event.election_id, event.version
                self._check_invariant(
                    key in self._plan_facts, "durability", event, "was never accepted"
                )
                for index, plan in enumerate(self._accepted_plans[event.headend]):
                    if (plan.election_id, plan.version) == key[1:]:
                        self._acknowledged_indexes[event.headend] = index
                facts = self._plan_facts[key]
                facts.acknowledged_version = max(facts.acknowledged_version, event.version)
                self._check_invariant(
                    facts.accepted_version >= event.version, "durability", event, facts
                )
            case events.FaultChanged() if event.kind.role is not Role.CONTROLLER:
                if event.kind is FaultKind.ROUTER_DISK_LOSS:
                    self._facts.pop(event.target, None)
                if event.kind is FaultKind.LINK_DOWN:
                    self.failed_at_s[event.target] = self.scheduler.now_s
                self.scheduler.call_later(REPAIR_DEADLINE_S, self._checked_states.clear)
            case events.RoutersRevoked():
                self.revoked_sites.update(event.sites)
            case events.RouterStarted() | events.PlanAccepted() | events.FenceAccepted():
                self._check_router_event(NodeId.from_name(writer), event)

    def _check_router_event(
        self, node: NodeId, event: events.RouterStarted | events.PlanAccepted | events.FenceAccepted
    ) -> None:
        facts = self._facts[node.index]
        details = node, event, facts
        if not isinstance(event, events.FenceAccepted) and event.version > 0:
            self._check_invariant(
                (node.index, event.digest) in self._sent_digests, "integrity", *details
            )
        if isinstance(event, events.RouterStarted):
            self._check_invariant(
                event.version >= facts.acknowledged_version, "durability", *details
            )
            facts.accepted_version = event.version
            return
        self._check_invariant(event.election_id >= facts.election_id, "fencing", *details)
        facts.election_id = event.election_id
        if isinstance(event, events.PlanAccepted):
            self._check_invariant(event.version > facts.accepted_version, "fencing", *details)
            safe_at_s = self.settings.get_cycle_start(event.cycle + LEASE_CYCLES)
            lacks_time_source = self.clock_tolerances_s.get(node.index) == math.inf
            is_lease_valid = event.safe_at_s == safe_at_s and (
                event.cycle <= self.get_cycle() or lacks_time_source
            )
            self._check_invariant(is_lease_valid, "lease", *details)
            facts.accepted_version = event.version
            self.revoked_sites.discard(node.index)
            self._accepted_plans[node.index].append(event)
            self._plan_facts[node.index, event.election_id, event.version] = facts

    def _check_state(self) -> None:
        self.event_count += 1
        if self.event_count % MAX_EVENTS_PER_S == 0:
            duration_s = self.scheduler.now_s - self._counted_at_s
            detail = f"the last {MAX_EVENTS_PER_S} events took {duration_s} s"
            self._check_invariant(duration_s >= 1, "quiescence", detail)
            self._counted_at_s = self.scheduler.now_s
        for check_state in self.first_checks:
            check_state()
        down_links, changed_routers = self._find_down_links(), []
        for router_index, router in self.routers.items():
            step_count, due_at_s = self._checked_steps.get(router, (-1, 0.0))
            if step_count != router.step_count or self.scheduler.now_s >= due_at_s:
                self._checked_steps[router] = router.step_count, self._check_lease(router)
            core, link_state = router.core, router.synchronizer.database.link_state
            state = core.policies, core.allowance, core.shares, link_state, down_links
            if self._checked_states.get(router_index) != state:
                self._checked_states[router_index] = state
                changed_routers.append(router)
        if changed_routers:
            self._check_shares({router.slice_index for router in changed_routers})
        for router in changed_routers:
            self._check_limits(router)
            self._check_recovery(router)
        for check_state in self.extra_checks:
            check_state()

    def _check_shares(self, slice_indexes: Collection[int]) -> None:
        for slice_index in slice_indexes:
            self._check_share(slice_index)

    def _compute_clock_tolerance(self, router: RouterProcess) -> float:
        """Return ``clock_error_s``, or as much of a larger error as the router cannot detect."""
        error_s = abs(router.read_clock() - self.scheduler.now_s)
        excused_s = min(error_s, self.clock_tolerances_s.get(router.node.index, 0.0))
        return max(self.settings.clock_error_s, excused_s)

    def _check_recovery(self, router: RouterProcess) -> None:
        router_index = router.node.index
        if router_index in self._acknowledged_indexes and router.core.allowance.fraction.any():
            status, index = router.status, self._acknowledged_indexes[router_index]
            plans = self._accepted_plans[router_index][index:]
            ends_at_s = plans[0].safe_at_s - self._compute_clock_tolerance(router)
            has_ended = self.scheduler.now_s >= ends_at_s - TOLERANCE
            is_current = status.version >= min(plan.version for plan in plans) or any(
                status.version == plan.version and status.election_id >= plan.election_id
                for plan, accepted_count in self._stored_plans[router_index]
                if accepted_count > index
            )
            self._check_invariant(has_ended or is_current, "recovery", status, plans[0])

    def _check_lease(self, router: RouterProcess) -> float:
        """Return the time until which the check holds without a step of the router."""
        status, now_s = router.status, self.scheduler.now_s
        tolerance_s = self._compute_clock_tolerance(router) + TIMER_TOLERANCE_S
        if status.kind is ForwardingKind.SAFE:
            is_valid = status.safe_at_s - now_s <= tolerance_s or not router.core.admits_traffic
            self._check_invariant(is_valid, "lease", status)
            return math.inf
        if now_s - status.safe_at_s > tolerance_s:
            fraction = self.get_allowance(router).fraction
            if is_clock_behind := router.read_clock() <= status.safe_at_s + TIMER_TOLERANCE_S:
                # Its data plane cannot expire the plan, but its neighbours can refuse the traffic.
                is_live = self._topology.compute_arc_capacity(self._find_down_links()) > 0
                fraction = self.compute_usable_allowance(router)[is_live]
            is_confined = status.kind is ForwardingKind.BRIDGE or not fraction.any()
            is_paused = self._is_paused(router)
            is_exempt = is_paused or is_clock_behind or not router.synchronizer.is_synchronized
            self._check_invariant(is_confined and is_exempt, "lease", status)
        return status.safe_at_s

    def _check_share(self, slice_index: int) -> None:
        router_indexes = self.routers.keys() & self.slice_routers[slice_index]
        routers = [self.routers[router_index] for router_index in router_indexes]
        total = np.sum([self.compute_usable_allowance(router) for router in routers], axis=0)
        share = self.deployment.share[slice_index]
        arc = int((total - share).argmax())
        if total[arc] > share[arc] + TOLERANCE:
            holders = [f"{r.node} ({r.status.kind}, version {r.status.version})" for r in routers]
            detail = f"{holders} hold {total[arc]:.4f} of arc {arc}; the share is {share[arc]:.4f}"
            raise InvariantError("share", self.scheduler.now_s, detail)

    def _find_accepted_arcs(self, headend: RouterProcess) -> BoolArray:
        """Return for each arc whether it has a live link on which its head accepts traffic.

        Between a paused ``headend`` and a paused neighbour, no router could repair anything.
        """
        is_accepted, topology = np.array(self.link_layer.find_adjacent_arcs()), self._topology
        for arc in np.flatnonzero(is_accepted):
            head = self.link_layer.speakers[topology.arc_head[arc]].synchronizer
            is_accepted[arc] = not head.bundles[topology.arc_tail[arc]] <= head.blocked_links
            if topology.arc_tail[arc] == headend.node.index and self._is_paused(headend):
                is_accepted[arc] &= not self._is_paused(self.routers.get(topology.arc_head[arc]))
        return is_accepted

    def _is_paused(self, process: Process | None) -> bool:
        """At the instant of its resumption, a process has yet to read its inputs."""
        return self._paused_until_s.get(process, -math.inf) >= self.scheduler.now_s

    def get_active_deployment(self, router: RouterProcess) -> Deployment:
        return self.deployment

    def _check_limits(self, router: RouterProcess) -> None:
        policies, allowance = router.core.policies, router.core.allowance
        if router.status.kind is ForwardingKind.SAFE:
            safe_paths = (
                self.get_active_deployment(router).safe_routings[router.node.index].policies.paths
            )
            is_safe_plan = np.array_equal(policies.paths.arc, safe_paths.arc)
            self._check_invariant(is_safe_plan, "lease", router.node, "is not on its safe plan")
        if policies.paths.path_count == 0:
            return
        settled_at_s = self.scheduler.now_s - REPAIR_DEADLINE_S
        failed_links = [
            link for link in self.link_layer.failed_links if self.failed_at_s[link] <= settled_at_s
        ]
        capacity_gbps = self._topology.compute_arc_capacity(failed_links)
        flow_gbps = compute_flow(policies)
        if failed_links:
            # A router that is cut off cannot learn of a failure, and its traffic cannot reach it.
            is_live = capacity_gbps * self._find_accepted_arcs(router)
            flow_gbps *= policies.paths.compute_path_minimum(is_live) > 0
        load_gbps = policies.paths.compute_arc_load(flow_gbps, len(capacity_gbps))
        excess_gbps = (load_gbps - allowance.to_dense(len(capacity_gbps)) * capacity_gbps).max()
        self._check_invariant(
            excess_gbps <= TOLERANCE, "limits", router.node, "exceeds by", excess_gbps
        )


def has_lagging_device(router: RouterProcess) -> bool:
    """Such a router holds its responses, so it brings no link up and passes no time on."""
    gate = router.sequencer.gate
    return bool(gate and (gate.error or gate.compute_lag(router.read_clock()) > MAX_DEVICE_LAG_S))


def has_permitted_path(
    network: Network, router: int, down_links: Collection[int], drained_routers: Collection[int]
) -> bool:
    """Return whether any traffic of ``router`` can reach another site without an excluded arc."""
    topology, site = network.topology, network.topology.router_site[router]
    excluded = network.get_operator_policy().compute_excluded_arcs(topology)
    is_live = topology.compute_arc_capacity([e for e in down_links if e < topology.link_count]) > 0
    is_live &= ~np.isin(topology.arc_tail, list(set(drained_routers) - {router}))
    classes = list(TrafficClass) if network.has_classes else [TrafficClass.DEFAULT]
    return any(
        topology.find_reachable_routers([router], is_live & ~excluded.is_excluded[group])[
            topology.router_site == target
        ].any()
        for target in set(range(topology.site_count)) - {site}
        for group in excluded.group[classes, site, target]
    )


def compute_flow(policies: PolicyTable) -> FloatArray:
    """Return each path's Gbps at the rate limits."""
    return policies.rate_limit_gbps[policies.paths.path_demand] * policies.compute_splits()


@lru_cache(maxsize=4096)
def find_reachable_arcs(topology: Topology, router: int, down_links: frozenset[int]) -> BoolArray:
    """Return by arc whether a path without ``down_links`` leads from ``router`` to its tail."""
    links = [link for link in down_links if link < topology.link_count]  # a migration can add some
    is_live, routers = topology.compute_arc_capacity(links) > 0, [router]
    for each in routers:
        routers.extend(set(topology.arc_head[is_live & (topology.arc_tail == each)]) - set(routers))
    return np.isin(topology.arc_tail, routers)

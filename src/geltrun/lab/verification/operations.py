"""Operator intent: drained links and routers carry no traffic, and a frozen slice keeps its paths.

On a safe plan a drain applies as soon as the router knows it. Under a lease, drains and freezes
apply once the controller has completed a rollout that began after the router knew them.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter, itemgetter

import numpy as np

from geltrun.lab.verification.traffic import UTILIZATION_TOLERANCE
from geltrun.lab.verification.verdict import Verdict, build_verdict
from geltrun.model import events
from geltrun.model.ingress import find_routers_with_exit
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import LEASE_CYCLES, Mode
from geltrun.ops.history.faults import ROUTER_FAULTS
from geltrun.ops.history.history import History
from geltrun.ops.history.intent import LoggedIntent, find_intent
from geltrun.ops.history.node_logs import DrainUse, ForwardingState, PlanPaths

MAX_NOTIFICATION_DELAY_S = 0.5  # from a router to its controller


def check_drains(history: History) -> Verdict:
    """Check the rate limits at each cycle's settled time."""
    settings, rollouts = history.manifest.settings, _Rollouts(history)
    times_s = {
        c: min(settings.compute_settled_time(c), history.end_s) for c in history.logged_cycles
    }
    cycle_uses: dict[int, dict[int, DrainUse]] = {cycle: {} for cycle in times_s}  # then by router
    for router in history.states:
        uses = history.logs.get_router_log(router).select_events(DrainUse)
        for cycle, time_s in times_s.items() if uses else ():
            index = bisect_right(uses, time_s, key=attrgetter("time_s"))
            if index and history.is_state_known(router, time_s):
                use = uses[index - 1]
                if not use.is_leased or rollouts.has_applied(router, use.known_at_s, time_s):
                    cycle_uses[cycle][router] = use
    violations: list[str] = []
    cycle_count = 0
    for cycle, due_uses in cycle_uses.items():
        time_s = times_s[cycle]
        # A controller can learn of an undrain before one of its routers does.
        intent = find_intent(history.intent_changes, time_s + history.skew_s)
        if due_uses and (intent.links or intent.sites):
            cycle_count += 1
            violations += _check_transit(history, intent, due_uses, time_s)
            violations += _check_bundles(history, intent, due_uses, cycle)
    evidence = f"rate limits avoided the drained links and sites in {cycle_count} cycles"
    return build_verdict(violations, evidence if cycle_count else "no drain", cycle_count > 0)


def _check_transit(
    history: History, intent: LoggedIntent, uses: dict[int, DrainUse], time_s: float
) -> Iterator[str]:
    """A frozen plan keeps its paths, also those through a drained router.

    A router may cross drained siblings only if no undrained router of its site has another exit.
    """
    network, topology = history.network, history.network.topology
    down_links = set(intent.links)
    for fault in (each for each in history.faults if each.covers_time(time_s)):
        if fault.kind is FaultKind.LINK_DOWN:
            down_links.add(fault.target)
        elif fault.kind in ROUTER_FAULTS:
            down_links.update(topology.find_router_links(fault.target))
    for headend, use in uses.items():
        if not (use.is_leased and network.router_slice[headend] in use.frozen_slices):
            transit_routers = use.transit_sites & intent.sites
            site = topology.router_site.item(headend)
            if headend not in intent.sites and not find_routers_with_exit(
                topology, site, down_links, intent.sites
            ):
                transit_routers -= find_routers_with_exit(topology, site, down_links)
            router, name = history.describe_router(headend, time_s), topology.router_names
            for router_index in sorted(transit_routers):
                yield f"{router} forwarded through the drained site {name[router_index]!r}"
            for router_index in sorted(use.egress_routers & intent.sites):
                if _can_reach_sibling(history, headend, router_index, intent, down_links):
                    yield f"{router} sent traffic to the drained router {name[router_index]!r}"


def _can_reach_sibling(
    history: History, headend: int, router: int, intent: LoggedIntent, down_links: set[int]
) -> bool:
    """Return whether a path that nothing forbids ends at an undrained sibling of ``router``."""
    topology = history.network.topology
    is_drained = np.isin(np.arange(topology.router_count), list(intent.sites - {headend}))
    links = down_links.intersection(range(topology.link_count))
    is_usable = (topology.compute_arc_capacity(links) > 0) & ~is_drained[topology.arc_head]
    for policy in history.policies.policies:
        is_usable &= ~policy.compute_excluded_arcs(topology).is_excluded.any(axis=0)
    is_reached = np.arange(topology.router_count) == headend
    for _ in range(history.network.max_segment_depth):
        is_reached[topology.arc_head[is_usable & is_reached[topology.arc_tail]]] = True
    return bool(is_reached[topology.router_site == topology.router_site[router]].any())


def _check_bundles(
    history: History, intent: LoggedIntent, uses: dict[int, DrainUse], cycle: int
) -> Iterator[str]:
    """Outside mode budgeted no rate is limited, so only a wholly drained bundle is checked."""
    topology = history.network.topology
    links = intent.links.intersection(range(topology.link_count))
    capacity_gbps = topology.compute_arc_capacity(links)
    limit_gbps: dict[int, float] = defaultdict(float)
    for use in uses.values():
        for arc, gbps in use.limit_gbps.items():
            limit_gbps[arc] += gbps * (use.drained_links >= links)
    is_budgeted = history.manifest.settings.mode is Mode.BUDGETED
    for arc in sorted(set(topology.link_arcs[sorted(links)].ravel().tolist())):
        is_excessive = limit_gbps[arc] > capacity_gbps[arc] * (1 + UTILIZATION_TOLERANCE)
        if is_excessive and (is_budgeted or not capacity_gbps[arc]):
            source, target = (topology.router_names[topology.arc_tail[a]] for a in (arc, arc ^ 1))
            yield (
                f"rate limits from {source!r} to {target!r} exceeded the"
                f" {capacity_gbps[arc]:g} Gbps that the drains left in cycle {cycle}"
            )


def check_freezes(history: History) -> Verdict:
    rollouts = _Rollouts(history)
    violations, renewal_count = [], 0
    has_freezes = any(intent.frozen_slices for intent in history.intent_changes)
    for router_index in history.states if has_freezes else ():
        for plan, expected_digest in _list_frozen_renewals(history, rollouts, router_index):
            renewal_count += 1
            if plan.paths_digest != expected_digest:
                router = history.describe_router(router_index, plan.time_s)
                violations.append(f"{router} got new paths while its slice was frozen")
    evidence = f"{renewal_count} plans of frozen slices kept their paths"
    return build_verdict(violations, evidence if renewal_count else "no freeze", renewal_count > 0)


def _list_frozen_renewals(
    history: History, rollouts: "_Rollouts", router: int
) -> Iterator[tuple[events.PlanAccepted, str]]:
    """Yield each plan that a freeze applies to, with the paths digest of the plan before it.

    A router may get other paths after a lost or restored store, at a migration that changes the
    network, or if it had no plan in force while that or a drain made them unusable.
    """
    slice_index = history.network.router_slice[router]
    frozen_at_s, digest, accepted_at_s = math.inf, "", -math.inf
    before_restart, migrated_at_s, interrupted_at_s = (frozen_at_s, digest), -math.inf, -math.inf
    has_network_change = history.has_segment_depth_change or bool(
        history.absences or history.capacity_changes or history.policies.router_changes
    )
    plan_paths: PlanPaths | None = None
    for event in history.logs.get_router_log(router).events:
        if isinstance(event, events.IntentChanged):
            is_frozen = slice_index in event.frozen_slices
            frozen_at_s = min(frozen_at_s, event.time_s) if is_frozen else math.inf
        elif isinstance(event, events.RouterStarted | events.LogGap):
            before_restart, frozen_at_s, digest = (frozen_at_s, digest), math.inf, ""
        elif isinstance(event, events.StoreOpened):
            if event.has_valid_marker:
                frozen_at_s, digest = before_restart
        elif isinstance(event, events.PlanAccepted):
            until_s = event.time_s + history.skew_s
            # A router that was down can have missed an unfreeze.
            intents = [i for i in history.intent_changes if accepted_at_s < i.since_s < until_s]
            intents.append(find_intent(history.intent_changes, until_s))
            is_frozen = all(slice_index in intent.frozen_slices for intent in intents)
            intents.append(find_intent(history.intent_changes, accepted_at_s))
            since_s = max(frozen_at_s, migrated_at_s) if has_network_change else frozen_at_s
            is_changed = is_frozen and event.paths_digest != digest
            period_s = accepted_at_s, until_s
            if is_changed and _has_unusable_paths(history, router, plan_paths, intents, period_s):
                since_s = max(since_s, interrupted_at_s)
            if digest and is_frozen and rollouts.has_applied(router, since_s, event.time_s):
                yield event, digest
            digest, accepted_at_s = event.paths_digest, event.time_s
        elif isinstance(event, PlanPaths):
            plan_paths = event
        elif isinstance(event, events.MigrationStepApplied):
            migrated_at_s = event.time_s
        elif isinstance(event, ForwardingState) and not (event.is_leased and event.admits_traffic):
            interrupted_at_s = event.time_s


def _has_unusable_paths(
    history: History,
    router: int,
    plan_paths: PlanPaths | None,
    intents: list[LoggedIntent],
    period_s: tuple[float, float],
) -> bool:
    """Return whether a path crosses a drained router, or all of a policy's are drained or retired.

    Only ``period_s`` counts, which lasts from the plan with those paths to the next.
    """
    topology = history.network.topology
    routers = {each for intent in intents for each in intent.sites} - {router}
    links = {each for intent in intents for each in intent.links if each < topology.link_count}
    changes = [each for each in history.capacity_changes if each.since_s < period_s[1]]
    first_changes = {each.link: each for each in changes if each.since_s <= period_s[0]}
    changes = [*first_changes.values(), *(each for each in changes if each.since_s > period_s[0])]
    links |= {each.link for each in changes if not each.capacity_gbps.all()}
    absences = (each for each in history.absences if each.compute_overlap(*period_s) > 0)
    links |= {each.target for each in absences if each.kind is FaultKind.LINK_DOWN}
    capacity_gbps = topology.compute_arc_capacity(links)
    return any(
        any(routers.intersection(topology.arc_tail[arcs]) for arcs in paths)
        or not any(capacity_gbps[arcs].all() for arcs in paths)
        for paths in filter(None, plan_paths.decode_paths() if plan_paths else ())
    )


class _Rollouts:
    """The rollouts that every router of their slice acknowledged."""

    def __init__(self, history: History) -> None:
        self._history = history
        logs = map(history.logs.get_controller_log, range(history.network.slice_count))
        self._times_s = [  # by slice, when each finished and when it was triggered
            [
                (rollout.time_s, rollout.triggered_at_s)
                for rollout in log.select_events(events.RolloutFinished)
                if not rollout.unacknowledged_sites
            ]
            for log in logs
        ]

    def has_applied(self, router: int, known_at_s: float, time_s: float) -> bool:
        """Return whether the plan of ``router`` at ``time_s`` must follow what it knew earlier."""
        history, slice_index = self._history, int(self._history.network.router_slice[router])
        rollouts = self._times_s[slice_index]
        index = bisect_right(rollouts, time_s - history.skew_s, key=itemgetter(0))
        notified_at_s = known_at_s + MAX_NOTIFICATION_DELAY_S + history.skew_s
        if not index or rollouts[index - 1][1] <= notified_at_s:
            return False
        lease_start_s = time_s - LEASE_CYCLES * history.manifest.settings.cycle_s
        return not any(
            fault.kind is FaultKind.CONTROLLER_ROGUE
            and fault.compute_overlap(lease_start_s, time_s) > 0
            for fault in history.find_controller_faults(slice_index)
        )

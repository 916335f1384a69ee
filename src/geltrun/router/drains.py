"""Keeps a router off the drained links and sites that it has left. No I/O.

A plan that was computed after an undrain can arrive after the next drain. That command may have
returned already, because the plan in force avoids its links. So the router refuses such a plan.

The controller then sends a fence, whose reply has the drain. Its later plans are accepted, since it
may know of an undrain that this router has missed.
"""

from collections.abc import Callable
from dataclasses import replace

from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, OperationalState
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import Refusal
from geltrun.model.path_constraints import NO_CONSTRAINTS
from geltrun.model.paths import PathSet
from geltrun.model.plan import Plan
from geltrun.model.topology import Topology
from geltrun.router.validation import RefusalError


class DrainFilter:
    def __init__(self, database: LinkStateDatabase) -> None:
        self._database = database
        self._pending_plan: tuple[Plan, Topology] | None = None  # accepted, and being written
        self._refused_version = 0
        # The router's records at the last refusal, and those of them that a fence has since read.
        self._refused_records: tuple[IntentRecord, ...] = ()
        self._reported_records: tuple[IntentRecord, ...] = ()

    def accept_plan(
        self, plan: Plan, topology: Topology, get_state: Callable[[], OperationalState]
    ) -> None:
        """Raise ``RefusalError`` if it undoes a drain. A frozen plan may cross a drained router."""
        if self._database.intent.drained_links or self._database.intent.drained_sites:
            self._check_drains(plan, topology, get_state())
        self._pending_plan = plan, topology

    def _check_drains(self, plan: Plan, topology: Topology, state: OperationalState) -> None:
        next_state, intent = self._include_plan(state, plan, topology), self._database.intent
        links = (state.avoided_links - next_state.avoided_links) & intent.drained_links
        routers = (next_state.transit_sites - state.transit_sites) & intent.drained_sites
        records = self._database.intent_records
        keys = {IntentKey(IntentKind.FREEZE, plan.slice_index)}
        keys |= {IntentKey(IntentKind.LINK_DRAIN, link) for link in links}
        keys |= {IntentKey(IntentKind.SITE_DRAIN, router_index) for router_index in routers}
        keys |= {IntentKey(IntentKind.ROUTER_DRAIN, router) for router in routers}
        is_unreported = any(e.key in keys and e not in self._reported_records for e in records)
        if (links or (routers and plan.slice_index not in intent.frozen_slices)) and (
            plan.version <= self._refused_version or is_unreported
        ):
            self._refused_version, self._refused_records = plan.version, records
            target = f"link {min(links)}" if links else f"site {min(routers)}"
            raise RefusalError(Refusal.STALE, f"the plan may predate the drain of {target}")

    def record_fence(self) -> None:
        self._reported_records = self._refused_records

    def finish_write(self) -> None:
        self._pending_plan = None

    def include_pending_plan(self, state: OperationalState) -> OperationalState:
        return self._include_plan(state, *self._pending_plan) if self._pending_plan else state

    def list_used_routers(
        self,
        topology: Topology,
        headend: int,
        paths: PathSet,
        is_idle: bool,
        avoided_routers: frozenset[int] = frozenset(),
    ) -> tuple[frozenset[int], frozenset[int]]:
        """Return ``OperationalState.transit_sites`` and ``local_routers`` for ``paths``.

        If its plan and its policies are idle, the headend attracts no traffic. The paths that end
        at a drained router as a last resort then do not count, since no later plan may lack them.
        """
        constraints = NO_CONSTRAINTS.replace_drains(self._database.intent)
        if is_idle and topology.has_routers:
            paths = paths.select_paths(~constraints.find_drained_ends(topology, paths))
        routers = constraints.list_used_routers(topology, headend, paths, avoided_routers)
        tails = topology.arc_tail[paths.arc]
        tails = tails[topology.router_site[tails] != topology.router_site[headend]]
        return routers, routers - (frozenset(tails.tolist()) - avoided_routers)

    def _include_plan(
        self, state: OperationalState, plan: Plan, topology: Topology
    ) -> OperationalState:
        """Return ``state`` without the drains that ``plan``, for ``topology``, would undo."""
        used_links = {link for link in state.avoided_links if link < topology.link_count}
        policies = plan.routing.policies
        used_routers, local_routers = self.list_used_routers(
            topology, plan.headend, policies.paths, policies.is_idle
        )
        crossed_routers = (state.transit_sites - state.local_routers) | (
            used_routers - local_routers
        )
        return replace(
            state,
            avoided_links=state.avoided_links - used_links.difference(plan.drained_links),
            transit_sites=state.transit_sites | used_routers,
            local_routers=(state.local_routers | local_routers) - crossed_routers,
        )

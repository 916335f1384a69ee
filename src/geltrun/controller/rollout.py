"""Moves a slice's routers to one planning result: shrink, then grow.

Each phase sends every idle router as much of its target allowance as can be granted. The first
releases what the routers no longer need and renews their leases; the second grants the rest and
extends the bridge time. A router that got both in the first phase gets no second plan. No phase
waits for a slow router, which withholds only its own reservation. Outside mode budgeted allowances
are empty, so the first phase is the last.

A rollout for a drain or an undrain starts with a further phase, that of ``release``. While traffic
moves between the routers of a site, their targets are those of ``handover``.

Invariant: otherwise the last plan of a completed rollout holds the planner's routing, unchanged.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import replace

import numpy as np
from msgspec import UNSET

from geltrun.controller.election import Election, ElectionState
from geltrun.controller.handover import Handover
from geltrun.controller.planning_job import PlanningResult
from geltrun.controller.release import ReleasePlanner, find_detoured_sites
from geltrun.controller.reservations import ROUNDING_MARGIN, ReservationTable, admits_traffic
from geltrun.model.deployment import ControllerConfig
from geltrun.model.events import RolloutFinished
from geltrun.model.link_state import LinkState
from geltrun.model.plan import Allowance, ForwardingKind, Plan, Routing
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings, Mode
from geltrun.model.software import SOFTWARE_VERSION

# A further partial grant must halve a router's shortfall and add this fraction of its target.
# Otherwise each late acknowledgment would cost every router a plan.
MIN_PARTIAL_GAIN = 0.02
MAX_RELEASE_DURATION_S = 1.5  # in scenario seconds, if no router replies


class Rollout:
    def __init__(
        self,
        config: ControllerConfig,
        settings: ClusterSettings,
        reservation_table: ReservationTable,
        election: Election,
        result: PlanningResult,
        last_routings: Mapping[int, Routing],
        now_s: float,
        previous: "Rollout | None" = None,
    ) -> None:
        self._config = config
        self._settings = settings
        self._reservation_table = reservation_table
        self._election = election
        self.result = result
        self._targets = result.routings
        self._handover: Handover = Handover(
            config.network,
            result,
            settings.reaction_scale,
            previous._handover if previous else None,
        )
        self._predates_drain = False
        self._halved_routers: set[int] = set()  # see ``_resolve_swap``
        self.planned_at_s = now_s
        self._cycle = result.inputs.cycle
        self.cycle_start_s = settings.get_cycle_start(self._cycle)
        self._safe_at_s = settings.get_cycle_start(self._cycle + LEASE_CYCLES)
        self.bridge_at_s = reservation_table.compute_bridge_time(self._safe_at_s)
        self._drained_links = tuple(sorted(result.inputs.link_state.drained_links))
        self._bridge_leads_s: dict[int, float] = {}  # by router; see ``_compute_bridge_time``
        self._withheld_routers: set[int] = set()  # see ``_prolongs_outage``
        topology, link_state = config.network.topology, result.inputs.link_state
        # The link state that the routers' plans may still be for.
        self._origin: LinkState = link_state
        if previous:
            is_superseded = bool(previous.find_unfinished_routers())
            self._origin = previous._origin if is_superseded else previous.result.inputs.link_state
        # These get no plan in the release phase. One that returns to service attracts its traffic
        # with its first plan, and one whose plan is not known to be installed cannot be trimmed.
        self._returning_sites = self._origin.withdrawn_routers - link_state.withdrawn_routers
        is_first = previous is None and settings.mode is Mode.BUDGETED
        detoured_routers = find_detoured_sites(topology, link_state, last_routings, is_first)
        self._release_planner: ReleasePlanner | None = None
        is_maintenance = bool(detoured_routers) or self._origin.has_other_drains(link_state)
        if is_maintenance and settings.mode is Mode.BUDGETED and result.matrix_gbps is not None:
            self._release_planner = ReleasePlanner(
                config.network, result, previous.result if previous else None
            )
            detoured_routers = {s for s in detoured_routers if not election.sessions[s].installed}
        self._deferred_sites = detoured_routers | self._returning_sites
        self._release_sites: dict[int, bool] = {}  # whether each got a plan in that phase
        duration_s = MAX_RELEASE_DURATION_S * settings.reaction_scale
        self.release_ends_at_s = now_s + duration_s if is_maintenance else -math.inf

    def find_unfinished_routers(self) -> list[int]:
        return [router for router in self.result.routings if not self._is_finished(router)]

    def list_deadlines(self) -> tuple[float, float]:
        return self.release_ends_at_s, self._handover.next_deadline_s

    def update_targets(self, link_state: LinkState, now_s: float) -> None:
        """Call it before ``build_plans``. If the result predates a drain, it gives no new paths."""
        planned, sessions = self.result.inputs.link_state, self._election.sessions
        leaving_routers = link_state.withdrawn_routers - planned.withdrawn_routers
        self._predates_drain = bool(
            leaving_routers
            or link_state.drained_links - planned.drained_links
            or link_state.drained_sites - planned.drained_sites
        )
        unready_routers = [
            router
            for router, each in sessions.items()
            if each.is_revoked
            or (each.is_fenced and each.status and (each.status.has_idle_plan or each.is_empty))
        ]
        if not self._handover.update_routings(unready_routers, leaving_routers, now_s):
            return
        if not self.find_unfinished_routers():
            self._origin = planned
        self._targets = self.result.routings | self._handover.routings
        if self._release_planner:
            self._release_planner.set_targets(self._targets)

    def build_plans(self, now_s: float, is_phase_over: bool = True) -> list[Plan]:
        """Return the plans that can be sent now. The caller reserves them.

        Until the phase is over, a router gets only its first plan.
        """
        quorum = self._election.find_quorum_stamp()
        if (
            self._election.state is not ElectionState.LEADING
            or quorum.time_s < self._settings.get_cycle_start(self._cycle - 1)
            or max(now_s, self._reservation_table.bridge_at_s) > self.bridge_at_s
            or (self._predates_drain and not self._handover.routings)
        ):
            return []
        self._extend_bridge(quorum.time_s >= self.cycle_start_s, now_s)
        targets = {}
        for router in self.find_unfinished_routers():
            session = self._election.sessions[router]
            is_connected = router not in self._election.disconnected_routers
            is_due = is_phase_over or not self._get_installed(router)
            is_due &= not self._predates_drain or self._is_handing_over(router)
            is_confirmed = session.is_fenced and not session.awaits_quorum(quorum)
            if is_confirmed and is_connected and is_due and session.is_idle(now_s):
                targets[router] = self._targets[router].allowance
        if not targets or self._reservation_table.is_bridge_behind:
            return []
        if now_s < self.release_ends_at_s:
            plans = self._build_release_plans(targets, quorum.time_s)
            if plans or not self._is_release_over(is_phase_over):
                return plans
            self.release_ends_at_s = -math.inf
        needs = self._select_needs(targets)
        plans = self._grant_plans(needs, quorum.time_s) or self._grant_plans(targets, quorum.time_s)
        # Such a plan waits until no other can release an allowance for it.
        other_plans = [
            p for p in plans if not (self._is_denied(p) or self._awaits_sibling(p, plans))
        ]
        if other_plans or self._awaits_reply(self._targets):
            return other_plans
        return self._resolve_swap(plans, quorum.time_s) or plans

    def build_event(self, now_s: float) -> RolloutFinished:
        result = self.result
        routers = tuple(
            router for router in self._election.sessions if not self._is_finished(router)
        )
        return RolloutFinished(
            time_s=now_s,
            cycle=self._cycle,
            trigger=result.trigger,
            triggered_at_s=result.triggered_at_s,
            planned_at_s=self.planned_at_s,
            unacknowledged_sites=routers,
            diagnostics=result.diagnostics,
        )

    def _grant_plans(self, targets: dict[int, Allowance], confirmed_at_s: float) -> list[Plan]:
        table = self._reservation_table
        grants = table.grant_allowances(targets, confirmed_at_s) if targets else ()
        return self._select_plans(
            [self._build_plan(router, allowance) for router, allowance in grants]
        )

    def _select_plans(self, plans: list[Plan]) -> list[Plan]:
        self._withheld_routers -= {plan.headend for plan in plans}
        self._withheld_routers |= {
            plan.headend
            for plan in plans
            if self._prolongs_outage(plan)
            or self._is_starved(plan.headend)
            or self._attracts_too_soon(plan)
        }
        return [p for p in plans if p.headend not in self._withheld_routers and self._is_needed(p)]

    def _build_release_plans(
        self, targets: Mapping[int, Allowance], confirmed_at_s: float
    ) -> list[Plan]:
        """Return the first plan of each router that has had no turn in the release phase."""
        routers = [router for router in targets if router not in self._release_sites]
        self._release_sites |= {router: router not in self._deferred_sites for router in routers}
        first_targets = {
            router: targets[router] for router in routers if self._release_sites[router]
        }
        if not first_targets:
            return []
        table, planner, old_plans = self._reservation_table, self._release_planner, {}
        for router, granted in list(table.grant_allowances(first_targets, confirmed_at_s)):
            installed = self._election.sessions[router].installed
            if not (planner and installed):
                continue
            if retained := planner.compute_retained_allowance(installed, granted):
                first_targets[router], old_plans[router] = retained, installed
        return self._grant_old_plans(first_targets, old_plans, confirmed_at_s)

    def _resolve_swap(self, plans: list[Plan], confirmed_at_s: float) -> list[Plan]:
        """If each router needs what another holds, they first release half on their old paths."""
        sessions = self._election.sessions
        old_plans = {
            plan.headend: old
            for plan in plans
            if self._is_denied(plan) and plan.headend not in self._halved_routers
            if (old := sessions[plan.headend].installed)
        }
        if len(old_plans) < 2:
            return []
        self._halved_routers.update(old_plans)
        held = {router: plan.routing.allowance for router, plan in old_plans.items()}
        targets = {router: Allowance(each.arc, each.fraction / 2) for router, each in held.items()}
        return self._grant_old_plans(targets, old_plans, confirmed_at_s)

    def _grant_old_plans(
        self, targets: dict[int, Allowance], old_plans: Mapping[int, Plan], confirmed_at_s: float
    ) -> list[Plan]:
        """The routers of ``old_plans`` keep the paths of those."""
        plans = []
        for router, allowance in self._reservation_table.grant_allowances(targets, confirmed_at_s):
            plan = self._build_plan(router, allowance)
            if old := old_plans.get(router):
                routing = Routing(old.routing.policies, allowance)
                plan = replace(plan, routing=routing, drained_links=old.drained_links)
            plans.append(plan)
        return [plan for plan in self._select_plans(plans) if not self._is_denied(plan)]

    def _select_needs(self, targets: Mapping[int, Allowance]) -> dict[int, Allowance]:
        """Return what the routers on their old paths need of the released allowance, if any are."""
        planner, sessions = self._release_planner, self._election.sessions
        routers = [router for router in targets if not self._get_installed(router)]
        if not (planner and any(sessions[router].installed for router in routers)):
            return {}
        routers.sort(key=lambda router: router not in self._deferred_sites)
        needs = {s: planner.compute_needed_allowance(s, sessions[s].installed) for s in routers}
        # A router without estimated traffic needs nothing, but must still admit what arrives.
        topology = self._config.network.topology
        return {s: e if admits_traffic(e, s, topology) else targets[s] for s, e in needs.items()}

    def _is_release_over(self, is_phase_over: bool) -> bool:
        """Until the first reply, ``is_phase_over`` is still that of the previous phase."""
        sessions = self._election.sessions
        is_open = [
            bool(sessions[s].request) for s, has_plan in self._release_sites.items() if has_plan
        ]
        return not any(is_open) or (is_phase_over and not all(is_open))

    def _extend_bridge(self, is_cycle_confirmed: bool, now_s: float) -> None:
        """Wait until every lease is renewed, or the routers' safe plans would be reserved."""
        routers = self.result.routings.keys() - self._withheld_routers
        statuses = (self._election.sessions[router].status for router in routers)
        is_renewed = all(each and each.safe_at_s >= self._safe_at_s for each in statuses)
        if (
            is_renewed
            or self._reservation_table.bridge_at_s <= now_s
            or self._reservation_table.is_bridge_behind
        ):
            confirmed_cycle = self._cycle if is_cycle_confirmed else self._cycle - 1
            safe_at_s = self._settings.get_cycle_start(confirmed_cycle + LEASE_CYCLES)
            self._reservation_table.extend_bridge(
                self._reservation_table.compute_bridge_time(safe_at_s)
            )

    def _build_plan(self, router: int, allowance: Allowance) -> Plan:
        status = self._election.sessions[router].status
        assert status is not None, "a fenced router has replied"
        is_budgeted = self._settings.mode is Mode.BUDGETED
        settled = self._handover.settled_allowances.get(router, allowance)
        # An earlier version would drop the field, and log another digest of the plan.
        is_temporary = settled is not allowance and status.software_version == SOFTWARE_VERSION
        return Plan(
            deployment_id=self._config.deployment_id,
            slice_index=self._config.slice_index,
            headend=router,
            election_id=self._election.election_id,
            version=self._reservation_table.version + 1,
            cycle=self._cycle,
            bridge_at_s=self._compute_bridge_time(router) if is_budgeted else self._safe_at_s,
            safe_at_s=self._safe_at_s,
            boot_nonce=status.boot_nonce,
            routing=Routing(self._targets[router].policies, allowance),
            drained_links=self._drained_links,
            settled_allowance=settled if is_temporary else UNSET,
        )

    def _compute_bridge_time(self, router: int) -> float:
        """Return the slice's, or an earlier one if another router's lease would end before it.

        The controller tolerates routers on both sides of its own clock, but the bridge's margin
        covers only one such difference.
        """
        sessions, tolerance_s = self._election.sessions, 2 * self._settings.clock_error_s
        leading_offset_s = max(each.min_clock_offset_s for each in sessions.values())
        if leading_offset_s - sessions[router].max_clock_offset_s > tolerance_s + 1e-6:
            self._bridge_leads_s[router] = tolerance_s
        return self._reservation_table.bridge_at_s - self._bridge_leads_s.get(router, 0.0)

    def _get_installed(self, router: int) -> Plan | None:
        """Return the router's acknowledged plan, if it is one of this rollout."""
        plan, target = self._election.sessions[router].installed, self._targets.get(router)
        if plan and target and plan.routing.policies is target.policies:
            is_current = (plan.cycle, plan.drained_links) == (self._cycle, self._drained_links)
            return plan if is_current else None
        return None

    def _attracts_too_soon(self, plan: Plan) -> bool:
        """An undrained router takes its traffic back with its next plan."""
        router, planner = plan.headend, self._release_planner
        if not planner or router not in self._returning_sites or self._get_installed(router):
            return False
        topology = self._config.network.topology
        siblings = set(topology.find_site_routers(topology.router_site[router]))
        has_substitute = not siblings <= self._origin.withdrawn_routers
        return has_substitute and not planner.is_sufficient(router, plan.routing.allowance)

    def _is_handing_over(self, router: int) -> bool:
        """Return whether its next plan would change only its allowance, for a sibling's drain."""
        return router in self._handover.routings and self._get_installed(router) is not None

    def _awaits_sibling(self, plan: Plan, plans: list[Plan]) -> bool:
        """Return whether a router whose traffic returns lacks what a sibling may soon release."""
        router, returning_routers = plan.headend, self._handover.returning_routers
        if (
            router not in returning_routers
            or plan.routing.allowance is self._targets[router].allowance
        ):
            return False
        topology = self._config.network.topology
        siblings = set(topology.find_site_routers(topology.router_site[router])) - returning_routers
        return any(each.headend in siblings for each in plans) or self._awaits_reply(siblings)

    def _prolongs_outage(self, plan: Plan) -> bool:
        """A lease without any allowance would postpone the safe plan of a router in quarantine."""
        status = self._election.sessions[plan.headend].status
        return bool(status and status.kind is ForwardingKind.EMPTY and self._is_denied(plan))

    def _is_starved(self, router: int) -> bool:
        """Return whether the target would stop the router, while silent routers limit the share.

        The router then keeps its last plan, and falls back to its safe plan, which stays reserved.
        """
        config, target = self._config, self._targets[router]
        topology, status = config.network.topology, self._election.sessions[router].status
        is_share_limited = bool(self.result.inputs.unresponsive_routers) or (
            self._reservation_table.lacks_report(set(self._election.sessions))
        )
        return (
            is_share_limited
            and self._settings.mode is Mode.BUDGETED
            and not (status and status.kind is ForwardingKind.EMPTY)
            and len(target.policies.endpoint) > 0
            and not admits_traffic(target.allowance, router, topology)
            and admits_traffic(config.safe_allowances[router], router, topology)
        )

    def _awaits_reply(self, candidates: Iterable[int]) -> bool:
        """Return whether one of ``candidates`` in this rollout may soon answer an open request."""
        routers = (self._targets.keys() & candidates) - self._election.disconnected_routers
        sessions = (self._election.sessions[router] for router in routers)
        return any(session.request and not session.is_unresponsive for session in sessions)

    def _is_denied(self, plan: Plan) -> bool:
        """Return whether the target admits traffic, and ``plan`` admits none."""
        router, topology = plan.headend, self._config.network.topology
        if admits_traffic(plan.routing.allowance, router, topology):
            return False
        return admits_traffic(self._targets[router].allowance, router, topology)

    def _is_needed(self, plan: Plan) -> bool:
        installed = self._get_installed(plan.headend)
        if installed is None or installed.bridge_at_s != plan.bridge_at_s or self._is_final(plan):
            return True
        # In a frozen slice, equal policies can have allowances on different arcs.
        routings = self._targets[plan.headend], installed.routing, plan.routing
        target, held, granted = (e.allowance.to_dense(len(self._config.share)) for e in routings)
        min_gain = max((target - held).sum() / 2, MIN_PARTIAL_GAIN * target.sum())
        return bool((granted - held).sum() > min_gain or np.any(held - granted > ROUNDING_MARGIN))

    def _is_final(self, plan: Plan) -> bool:
        target = self._targets[plan.headend].allowance
        bridge_at_s = self.bridge_at_s - self._bridge_leads_s.get(plan.headend, 0.0)
        return plan.bridge_at_s == bridge_at_s and plan.routing.allowance is target

    def _is_finished(self, router: int) -> bool:
        installed = self._get_installed(router)
        return installed is not None and self._is_final(installed)

"""What each router of a slice may be holding, and so what can be granted to another.

Invariant: on every arc, at every instant, the allowances that the slice's routers hold sum to at
most its share, whichever of the sent plans they received and whenever the controller stops.

A router's reservation (see ``model.reservations``) includes its safe allowance if one of its leases
can end before the slice's bridge time. Three rules keep the invariant:

1. A granted allowance plus the other routers' reservations fits the share.
2. No plan's bridge time is after the slice's current one, which never decreases.
3. Each plan's lease ends more than twice the clock error after that bridge time.

Proof. For one arc and instant, take the most recently sent plan in force that uses the arc. If its
bridge time plus the clock error has passed, then by rule 2 each router holds at most its safe
allowance, and these fit the share. Otherwise, by rule 3, no lease that was not reserved for has
ended, so each other router holds at most what rule 1 reserved for it when that plan was sent.
Rule 1 exempts a router's bridge, or its safe plan if in force: it would always hold that much.

The table is not stored, because no instance can tell whether another one has continued from the
same store. Each election rebuilds it from the routers' reports. If some are missing, then for one
lease the others share only the least that they would hold together in any cycle without new plans.
By the invariant, the missing routers leave that much in each cycle. Between two cycles they hold no
more than in one of them, because all bridges start before any lease ends. A deposed instance keeps
the invariant because a reservation expires by the time of a quorum's acknowledgment, not the clock.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig
from geltrun.model.messages import RouterReply, RouterStatus
from geltrun.model.plan import NO_ALLOWANCE, Allowance, ForwardingKind, Plan
from geltrun.model.reservations import Grant, Reservation
from geltrun.model.settings import TIMER_LATENESS, ClusterSettings, Mode
from geltrun.model.topology import Topology

# Left out of the planner's share, so that rounding errors never withhold part of its allowances.
ROUNDING_MARGIN = 1e-12
# Less of an arc is left over only by rounding. A router would count it as an allowance.
MIN_FRACTION = 1e-8


def admits_traffic(allowance: Allowance, router: int, topology: Topology) -> bool:
    """Every path starts on an arc of its router, so an allowance without one carries nothing."""
    is_own = topology.arc_tail[allowance.arc] == router
    return bool((allowance.fraction[is_own] >= MIN_FRACTION).any())


@dataclass(frozen=True, eq=False)
class _MissingReports:
    """Bounds what earlier instances may have sent to routers that have not reported."""

    sites: set[int]
    time_s: FloatArray  # one in each cycle, until every reported lease has ended
    reported_share: FloatArray  # [time, arc], what the other routers would hold by their reports
    bridge_at_s: float  # the latest bridge time of such a plan


class ReservationTable:
    def __init__(self, config: ControllerConfig, settings: ClusterSettings, version: int) -> None:
        self._config = config
        self._settings = settings
        margin_s = (2 + TIMER_LATENESS) * settings.clock_error_s
        self._margin_s = margin_s if settings.mode is Mode.BUDGETED else 0.0
        self._safe_share = {
            router: each.to_dense(len(config.share))
            for router, each in config.safe_allowances.items()
        }
        self.version = version  # the highest sent or reported
        self.bridge_at_s = -math.inf
        self.start_rebuild()

    def start_rebuild(self) -> None:
        self._reservations: dict[int, Reservation] = {}  # by router
        self._reported_safe_share = dict(self._safe_share)  # a migration reduces it
        self._missing: _MissingReports | None = None
        # By router: what a revoked router that cannot write would hold if it resumed its plan.
        self.resumptions: dict[int, Reservation] = {}
        for router in self._config.safe_allowances:
            self._set_reservation(router)

    def finish_rebuild(self, missing_routers: set[int], now_s: float) -> None:
        """Call once a quorum is fenced, and all but ``missing_routers`` have reported."""
        if not missing_routers or self._settings.mode is not Mode.BUDGETED:
            return
        for router in missing_routers:
            if not self._has_clock_fault(router):
                self._set_reservation(router)
        cycle_s, lease_bound_s = self._settings.cycle_s, self._settings.compute_lease_bound(now_s)
        time_s = np.append(now_s, np.arange(lease_bound_s + cycle_s / 2, now_s, -cycle_s))
        reported_share = np.zeros((len(time_s), len(self._config.share)))
        bridge_at_s = self.compute_bridge_time(lease_bound_s)
        self._missing = _MissingReports(missing_routers, time_s, reported_share, bridge_at_s)
        for router in sorted(self._config.safe_allowances.keys() - missing_routers):
            self._add_report(self._missing, router, now_s)

    @property
    def is_bridge_behind(self) -> bool:
        """Whether a plan would break rule 2, as a missing router may hold a later bridge time."""
        return self._missing is not None and self.bridge_at_s < self._missing.bridge_at_s

    def lacks_report(self, routers: set[int]) -> bool:
        return self._missing is not None and not self._missing.sites.isdisjoint(routers)

    def compute_bridge_time(self, safe_at_s: float) -> float:
        """Return the latest bridge time that precedes ``safe_at_s`` on every tolerated clock."""
        return safe_at_s - self._margin_s

    def extend_bridge(self, bridge_at_s: float) -> None:
        """Always safe, but each router whose lease ends sooner then reserves its safe plan."""
        self.bridge_at_s = max(self.bridge_at_s, bridge_at_s)

    def record_sent(self, plan: Plan) -> None:
        self._add_plan(plan.headend, plan.routing.allowance, plan.bridge_at_s, plan.safe_at_s)
        self.version = plan.version

    def record_acknowledged(self, plan: Plan) -> None:
        """Release every earlier plan. ``plan`` must be the last one sent to its headend."""
        allowance = plan.routing.allowance
        self._set_reservation(plan.headend, allowance, plan.bridge_at_s, plan.safe_at_s)

    def is_neutral_report(self, status: RouterStatus) -> bool:
        """Return whether it only confirms that the router holds nothing, as after a revocation."""
        reservation = self._reservations[status.router]
        return bool(
            status.kind is ForwardingKind.EMPTY
            and self.compute_bridge_time(status.safe_at_s) <= reservation.lease_end_s
            and not (reservation.grant.share.any() or self.lacks_report({status.router}))
        )

    def record_fenced(self, reply: RouterReply, has_plan_in_flight: bool, now_s: float) -> None:
        """Reserve what the router reports. An empty router may keep a plan, but holds none."""
        status, allowance = reply.status, NO_ALLOWANCE
        if reply.routing and status.kind is not ForwardingKind.EMPTY:
            allowance = reply.routing.allowance
        safe_at_s = -math.inf if status.kind is ForwardingKind.SAFE else status.safe_at_s
        reserve_plan = self._add_plan if has_plan_in_flight else self._set_reservation
        reserve_plan(status.router, allowance, status.bridge_at_s, safe_at_s)
        self.resumptions.pop(status.router, None)
        if (bridge_at_s := status.resumable_bridge_at_s) is not None:
            allowance = reply.routing.allowance if reply.routing else NO_ALLOWANCE
            grant = Grant(allowance.to_dense(len(self._config.share)), bridge_at_s)
            self.resumptions[status.router] = Reservation(grant, bridge_at_s)
        safe_allowance = reply.safe_allowance or self._config.safe_allowances[status.router]
        self._record_report(status.router, safe_allowance, now_s)
        self.version = max(self.version, status.version)
        self.extend_bridge(status.bridge_at_s)

    def compute_resumed_shares(self, now_s: float) -> dict[int, FloatArray]:
        """Return by router what ``reserve_resumption`` needs."""
        return {
            router: self._compute_max_share(router, resumption, self.bridge_at_s, now_s)
            for router, resumption in self.resumptions.items()
        }

    def reserve_resumption(self, router: int, confirmed_at_s: float) -> bool:
        """Reserve the stored plan of ``router`` if rules 1 and 2 permit. Return whether they do."""
        resumption = self.resumptions.get(router)
        if not resumption or self.is_bridge_behind:
            return False
        grant, others = resumption.grant, self._reservations.keys() - {router}
        share = self.compute_resumed_shares(confirmed_at_s)[router]
        reserved = self._sum_reservations(others, self.bridge_at_s, confirmed_at_s)
        unreserved = np.maximum(self._compute_usable_share(confirmed_at_s) - reserved, 0.0)
        if grant.loan_end_s <= self.bridge_at_s and np.all(share <= unreserved + ROUNDING_MARGIN):
            allowance = Allowance.from_dense(grant.share)
            self._add_plan(router, allowance, grant.loan_end_s, grant.loan_end_s + self._margin_s)
            return True
        return False

    def record_revoked(self, router: int, until_s: float, now_s: float) -> None:
        """The router holds nothing until ``until_s``, and then its safe allowance."""
        self._set_reservation(router, safe_at_s=until_s)
        self._record_report(router, NO_ALLOWANCE, now_s)

    def record_clock_fault(self, reply: RouterReply) -> None:
        """Reserve both the plan and the safe plan of the router until it acknowledges again."""
        allowance = reply.routing.allowance if reply.routing else NO_ALLOWANCE
        self._add_plan(reply.status.router, allowance, math.inf, -math.inf)

    def compute_available_share(
        self, excluded_routers: Collection[int], now_s: float
    ) -> FloatArray:
        """Return the share that the routers other than ``excluded_routers`` can be granted."""
        reserved = self._sum_reservations(excluded_routers, math.inf, now_s)
        routers = sorted(self._reservations.keys() - excluded_routers)
        exempt = sum(map(self._compute_exempt_share, routers))
        unreserved = self._compute_usable_share(now_s) - reserved
        available = np.maximum(unreserved, exempt)
        for router in sorted(self.resumptions.keys() & excluded_routers):
            share = self._compute_max_share(router, self.resumptions[router], math.inf, now_s)
            unreserved -= np.maximum(share - self._sum_reservations([router], math.inf, now_s), 0.0)
            available = np.where(share > 0, unreserved, available)
        return np.maximum(available - ROUNDING_MARGIN, 0.0)

    def grant_allowances(
        self, targets: dict[int, Allowance], confirmed_at_s: float
    ) -> Iterator[tuple[int, Allowance]]:
        """Yield the part of each router's target that rule 1 permits; the target itself if all.

        ``confirmed_at_s`` is the time of the latest request that a quorum has acknowledged.
        """
        bridge_at_s = self.bridge_at_s
        reserved = self._sum_reservations(self._config.safe_allowances, bridge_at_s, confirmed_at_s)
        unreserved = self._compute_usable_share(confirmed_at_s) - reserved
        for router, target in targets.items():
            own = self._sum_reservations([router], bridge_at_s, confirmed_at_s)[target.arc]
            kept = self._compute_exempt_share(router)
            fraction = np.clip(own + unreserved[target.arc], kept[target.arc], target.fraction)
            unreserved[target.arc] -= np.maximum(fraction - own, 0.0)
            is_complete = np.array_equal(fraction, target.fraction)
            fraction[fraction < MIN_FRACTION] = 0.0
            yield router, target if is_complete else Allowance(target.arc, fraction)

    def _compute_exempt_share(self, router: int) -> FloatArray:
        """Return what the router would always hold: its bridge, or its safe plan if in force."""
        reservation, safe_share = self._reservations[router], self._reported_safe_share[router]
        if reservation.lease_end_s > -math.inf or self._has_clock_fault(router):
            return np.minimum(safe_share, reservation.grant.share)
        return safe_share

    def _set_reservation(
        self,
        router: int,
        allowance: Allowance = NO_ALLOWANCE,
        bridge_at_s: float = -math.inf,
        safe_at_s: float = -math.inf,
    ) -> None:
        """The default is a router on its safe plan."""
        self.resumptions.pop(router, None)
        grant = Grant(allowance.to_dense(len(self._config.share)), bridge_at_s)
        self._reservations[router] = Reservation(grant, self.compute_bridge_time(safe_at_s))

    def _add_plan(
        self, router: int, allowance: Allowance, bridge_at_s: float, safe_at_s: float
    ) -> None:
        """A router acknowledges only its last plan, so one grant can stand for all of them."""
        held, share = self._reservations[router], allowance.to_dense(len(self._config.share))
        grant = Grant(np.maximum(share, held.grant.share), max(bridge_at_s, held.grant.loan_end_s))
        lease_end_s = min(self.compute_bridge_time(safe_at_s), float(held.lease_end_s))
        self._reservations[router] = Reservation(grant, lease_end_s)

    def _has_clock_fault(self, router: int) -> bool:
        return self._reservations[router].grant.loan_end_s == math.inf

    def _record_report(self, router: int, safe_allowance: Allowance, now_s: float) -> None:
        self._reported_safe_share[router] = safe_allowance.to_dense(len(self._config.share))
        if self._missing and router in self._missing.sites:
            self._add_report(self._missing, router, now_s)
            self._missing.sites.remove(router)
            self._missing = self._missing if self._missing.sites else None

    def _add_report(self, missing: _MissingReports, router: int, now_s: float) -> None:
        """Add what ``router`` certainly holds at each time, by its report."""
        report, safe_share = self._reservations[router], self._reported_safe_share[router]
        share = np.minimum(report.grant.share, safe_share)
        if not self._has_clock_fault(router):
            time_s = missing.time_s.clip(min=now_s)[:, None]
            is_safe = report.lease_end_s <= self.compute_bridge_time(time_s - self._margin_s)
            share = np.where(is_safe, safe_share, share)
            share = np.where(time_s < report.grant.loan_end_s, report.grant.share, share)
        missing.reported_share[:] += share

    def _compute_usable_share(self, now_s: float) -> FloatArray:
        missing = self._missing
        if missing is None or missing.bridge_at_s <= now_s - self._margin_s:
            return self._config.share
        cycle_start_s = self._settings.get_cycle_start(self._settings.get_cycle(now_s))
        share: FloatArray = missing.reported_share[missing.time_s >= cycle_start_s].min(axis=0)
        share += sum(self._safe_share[router] for router in sorted(missing.sites))
        return share.clip(max=self._config.share)

    def _sum_reservations(
        self, routers: Iterable[int], bridge_at_s: float, now_s: float
    ) -> FloatArray:
        """Return the most that ``routers`` can hold on each arc from now until ``bridge_at_s``."""
        total = np.zeros(len(self._config.share))
        for router in sorted(routers):
            total += self._compute_max_share(router, self._reservations[router], bridge_at_s, now_s)
        return total

    def _compute_max_share(
        self, router: int, reservation: Reservation, bridge_at_s: float, now_s: float
    ) -> FloatArray:
        interval_s = now_s - self._margin_s, math.nextafter(bridge_at_s, -math.inf)
        return reservation.compute_max_share(self._safe_share[router], *interval_s)

"""What each router of a slice may be holding, and so what can be granted to another.

Invariant: on every arc, at every instant, the allowances that the slice's routers hold sum to at
most its share, whichever of the sent plans they received and whenever the controller stops.

A router's *reservation* is the maximum over its last acknowledged plan and every plan sent since.
It includes the safe allowance if one of these leases can end before the slice's bridge time. Three
rules keep the invariant:

1. A granted allowance plus the other routers' reservations fits the share.
2. Each plan carries the slice's current bridge time, which never decreases.
3. Each plan's lease ends more than twice the clock error after that bridge time.

Proof. For one arc and instant, take the most recently sent plan in force that uses the arc. If its
bridge time plus the clock error has passed, then by rule 2 each router holds at most its safe
allowance, and these fit the share. Otherwise, by rule 3, no lease that was not reserved for has
ended, so each other router holds at most what rule 1 reserved for it when that plan was sent.

The table is not stored, because no instance can tell whether another one has continued from the
same store. Each election rebuilds it from the routers' reports. If some are missing, then for one
lease the others share only the least that they would hold together in any cycle without new plans.
By the invariant, the missing routers leave that much in each cycle. Between two cycles they hold no
more than in one of them, because all bridges start before any lease ends. A deposed instance keeps
the invariant because a reservation expires by the time of a quorum's acknowledgment, not the clock.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig
from geltrun.model.messages import RouterReply
from geltrun.model.plan import NO_ALLOWANCE, Allowance, ForwardingKind, Plan
from geltrun.model.settings import TIMER_LATENESS, ClusterSettings, Mode

# Left out of the planner's share, so that rounding errors never withhold part of its allowances.
ROUNDING_MARGIN = 1e-12


@dataclass(frozen=True, eq=False)
class Reservation:
    """A bound on the plans that one router may hold. The default is a router on its safe plan."""

    allowance: Allowance = NO_ALLOWANCE
    latest_bridge_at_s: float = -math.inf
    earliest_safe_at_s: float = -math.inf

    @classmethod
    def from_plan(cls, plan: Plan) -> "Reservation":
        return cls(plan.routing.allowance, plan.bridge_at_s, plan.safe_at_s)

    @property
    def has_clock_fault(self) -> bool:
        return self.latest_bridge_at_s == math.inf

    def merge(self, other: "Reservation") -> "Reservation":
        return Reservation(
            self.allowance.compute_maximum(other.allowance),
            max(self.latest_bridge_at_s, other.latest_bridge_at_s),
            min(self.earliest_safe_at_s, other.earliest_safe_at_s),
        )


@dataclass(frozen=True, eq=False)
class _MissingReports:
    """Bounds what earlier instances may have sent to routers that have not reported."""

    sites: set[int]
    times_s: list[float]  # one in each cycle, until every reported lease has ended
    reported_share: FloatArray  # [time, arc], what the other routers would hold by their reports
    bridge_at_s: float  # the latest bridge time of such a plan


class ReservationTable:
    def __init__(self, config: ControllerConfig, settings: ClusterSettings, version: int) -> None:
        self._config = config
        self._settings = settings
        margin_s = (2 + TIMER_LATENESS) * settings.clock_error_s
        self._margin_s = margin_s if settings.mode is Mode.BUDGETED else 0.0
        self.version = version  # the highest sent or reported
        self.bridge_at_s = -math.inf
        self.start_rebuild()

    def start_rebuild(self) -> None:
        self._reservations: dict[int, Reservation] = {}  # by site
        self._reported_safe_allowances: dict[int, Allowance | None] = {}  # by site
        self._missing: _MissingReports | None = None

    def finish_rebuild(self, missing_sites: set[int], now_s: float) -> None:
        """Call once a quorum is fenced, and all but ``missing_sites`` have reported."""
        if not missing_sites or self._settings.mode is not Mode.BUDGETED:
            return
        for site in missing_sites:
            if not self._get_reservation(site).has_clock_fault:
                self._reservations.pop(site, None)
        cycle_s, lease_bound_s = self._settings.cycle_s, self._settings.compute_lease_bound(now_s)
        times_s = [now_s, *np.arange(lease_bound_s + cycle_s / 2, now_s, -cycle_s).tolist()]
        reported_share = np.zeros((len(times_s), len(self._config.share)))
        bridge_at_s = self.compute_bridge_time(lease_bound_s)
        self._missing = _MissingReports(missing_sites, times_s, reported_share, bridge_at_s)
        for site in sorted(self._config.safe_allowances.keys() - missing_sites):
            self._add_report(self._missing, site, now_s)

    @property
    def is_bridge_behind(self) -> bool:
        """Whether a plan would break rule 2, as a missing router may hold a later bridge time."""
        return self._missing is not None and self.bridge_at_s < self._missing.bridge_at_s

    def compute_bridge_time(self, safe_at_s: float) -> float:
        """Return the latest bridge time that precedes ``safe_at_s`` on every tolerated clock."""
        return safe_at_s - self._margin_s

    def extend_bridge(self, bridge_at_s: float) -> None:
        """Always safe, but each router whose lease ends sooner then reserves its safe plan."""
        self.bridge_at_s = max(self.bridge_at_s, bridge_at_s)

    def record_sent(self, plan: Plan) -> None:
        reservation = self._get_reservation(plan.headend)
        self._reservations[plan.headend] = reservation.merge(Reservation.from_plan(plan))
        self.version = plan.version

    def record_acknowledged(self, plan: Plan) -> None:
        """Release every earlier plan. ``plan`` must be the last one sent to its headend."""
        self._reservations[plan.headend] = Reservation.from_plan(plan)

    def record_fenced(self, reply: RouterReply, has_plan_in_flight: bool, now_s: float) -> None:
        """Reserve what the router reports. An empty router may keep a plan, but holds none."""
        status, allowance = reply.status, NO_ALLOWANCE
        if reply.routing and status.kind is not ForwardingKind.EMPTY:
            allowance = reply.routing.allowance
        safe_at_s = -math.inf if status.kind is ForwardingKind.SAFE else status.safe_at_s
        reservation = Reservation(allowance, status.bridge_at_s, safe_at_s)
        if has_plan_in_flight:
            reservation = reservation.merge(self._get_reservation(status.site))
        self._record_report(status.site, reservation, reply.safe_allowance, now_s)
        self.version = max(self.version, status.version)
        self.extend_bridge(status.bridge_at_s)

    def record_revoked(self, site: int, until_s: float, now_s: float) -> None:
        """The router holds nothing until ``until_s``, and then its safe allowance."""
        self._record_report(site, Reservation(earliest_safe_at_s=until_s), NO_ALLOWANCE, now_s)

    def record_clock_fault(self, reply: RouterReply) -> None:
        """Reserve both the plan and the safe plan of the router until it acknowledges again."""
        allowance = self._get_reservation(reply.status.site).allowance
        if reply.routing:
            allowance = allowance.compute_maximum(reply.routing.allowance)
        self._reservations[reply.status.site] = Reservation(allowance, math.inf, -math.inf)

    def compute_available_share(self, excluded_sites: Iterable[int], now_s: float) -> FloatArray:
        """Return the share that the routers other than ``excluded_sites`` can be granted."""
        reserved = self._sum_reservations(excluded_sites, math.inf, now_s)
        return np.maximum(self._compute_usable_share(now_s) - reserved - ROUNDING_MARGIN, 0.0)

    def grant_allowances(
        self, targets: dict[int, Allowance], confirmed_at_s: float
    ) -> Iterator[tuple[int, Allowance]]:
        """Yield the part of each site's target that rule 1 permits; the target itself if all.

        ``confirmed_at_s`` is the time of the latest request that a quorum has acknowledged.
        """
        bridge_at_s = self.bridge_at_s
        reserved = self._sum_reservations(self._config.safe_allowances, bridge_at_s, confirmed_at_s)
        unreserved = self._compute_usable_share(confirmed_at_s) - reserved
        for site, target in targets.items():
            own = self._sum_reservations([site], bridge_at_s, confirmed_at_s)[target.arc]
            fraction = np.clip(own + unreserved[target.arc], 0.0, target.fraction)
            unreserved[target.arc] -= np.maximum(fraction - own, 0.0)
            is_complete = np.array_equal(fraction, target.fraction)
            yield site, target if is_complete else Allowance(target.arc, fraction)

    def _get_reservation(self, site: int) -> Reservation:
        return self._reservations.get(site) or Reservation()

    def _record_report(
        self, site: int, reservation: Reservation, safe_allowance: Allowance | None, now_s: float
    ) -> None:
        self._reservations[site] = reservation
        self._reported_safe_allowances[site] = safe_allowance
        if self._missing and site in self._missing.sites:
            self._add_report(self._missing, site, now_s)
            self._missing.sites.remove(site)
            self._missing = self._missing if self._missing.sites else None

    def _add_report(self, missing: _MissingReports, site: int, now_s: float) -> None:
        for time_s, share in zip(missing.times_s, missing.reported_share, strict=True):
            allowance = self._compute_held_allowance(site, max(time_s, now_s))
            share[allowance.arc] += allowance.fraction

    def _compute_held_allowance(self, site: int, time_s: float) -> Allowance:
        """Return what ``site`` certainly holds at ``time_s``, by its report."""
        report = self._get_reservation(site)
        safe_allowance = self._reported_safe_allowances[site] or self._config.safe_allowances[site]
        if report.has_clock_fault:
            return report.allowance.compute_minimum(safe_allowance)
        if time_s < report.latest_bridge_at_s:
            return report.allowance
        if report.earliest_safe_at_s <= time_s - self._margin_s:
            return safe_allowance
        return report.allowance.compute_minimum(safe_allowance)

    def _compute_usable_share(self, now_s: float) -> FloatArray:
        missing = self._missing
        if missing is None or missing.bridge_at_s <= now_s - self._margin_s:
            return self._config.share
        cycle_start_s = self._settings.get_cycle_start(self._settings.get_cycle(now_s))
        is_ahead = np.array(missing.times_s) >= cycle_start_s
        share: FloatArray = missing.reported_share[is_ahead].min(axis=0)
        for site in sorted(missing.sites):
            safe_allowance = self._config.safe_allowances[site]
            share[safe_allowance.arc] += safe_allowance.fraction
        return share.clip(max=self._config.share)

    def _sum_reservations(
        self, sites: Iterable[int], bridge_at_s: float, now_s: float
    ) -> FloatArray:
        """Return the most that ``sites`` can hold on each arc from now until ``bridge_at_s``."""
        total = np.zeros(len(self._config.share))
        for site in sorted(sites):
            reservation = self._get_reservation(site)
            allowance, safe_allowance = reservation.allowance, self._config.safe_allowances[site]
            if reservation.latest_bridge_at_s <= now_s - self._margin_s:
                allowance = allowance.compute_minimum(safe_allowance)
            if self.compute_bridge_time(reservation.earliest_safe_at_s) < bridge_at_s:
                allowance = allowance.compute_maximum(safe_allowance)
            total[allowance.arc] += allowance.fraction
        return total

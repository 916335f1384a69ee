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
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig
from geltrun.model.messages import RouterReply
from geltrun.model.plan import NO_ALLOWANCE, Allowance, Plan
from geltrun.model.settings import ClusterSettings, Mode

# Left out of the planner's share, so that rounding errors never withhold part of its allowances.
ROUNDING_MARGIN = 1e-12
# How late a router's bridge timer may fire, as a fraction of the tolerated clock error.
TIMER_LATENESS = 0.25


@dataclass(frozen=True, eq=False)
class Reservation:
    """A bound on the plans that one router may hold. The default is a router on its safe plan."""

    allowance: Allowance = NO_ALLOWANCE
    latest_bridge_at_s: float = -math.inf
    earliest_safe_at_s: float = -math.inf

    @classmethod
    def from_plan(cls, plan: Plan) -> "Reservation":
        return cls(plan.routing.allowance, plan.bridge_at_s, plan.safe_at_s)

    def merge(self, other: "Reservation") -> "Reservation":
        return Reservation(
            self.allowance.compute_maximum(other.allowance),
            max(self.latest_bridge_at_s, other.latest_bridge_at_s),
            min(self.earliest_safe_at_s, other.earliest_safe_at_s),
        )


@dataclass(eq=False)
class LedgerRecord:
    """The controller's durable state. It is saved before the requests that it describes."""

    deployment_id: str
    is_lost: bool = True  # routers may hold plans that the reservations do not cover
    election_ids: list[int] = field(default_factory=list)  # used with this ledger, ascending
    fenced_sites: set[int] = field(default_factory=set)  # have acknowledged one of election_ids
    version: int = 0  # the highest sent or reported
    bridge_at_s: float = -math.inf
    reservations: dict[int, Reservation] = field(default_factory=dict)  # by site
    is_frozen: bool = False


class Ledger:
    def __init__(
        self, config: ControllerConfig, settings: ClusterSettings, record: LedgerRecord
    ) -> None:
        self._config = config
        margin_s = (2 + TIMER_LATENESS) * settings.clock_error_s
        self._margin_s = margin_s if settings.mode is Mode.BUDGETED else 0.0
        self.record = record

    def mark_lost(self) -> None:
        self.record = replace(
            self.record, is_lost=True, election_ids=[], fenced_sites=set(), reservations={}
        )

    def compute_bridge_time(self, safe_at_s: float) -> float:
        """Return the latest bridge time that precedes ``safe_at_s`` on every tolerated clock."""
        return safe_at_s - self._margin_s

    def extend_bridge(self, bridge_at_s: float) -> None:
        """Always safe, but each router whose lease ends sooner then reserves its safe plan."""
        self.record.bridge_at_s = max(self.record.bridge_at_s, bridge_at_s)

    def record_sent(self, plan: Plan) -> None:
        reservation = self._get_reservation(plan.headend)
        self.record.reservations[plan.headend] = reservation.merge(Reservation.from_plan(plan))
        self.record.version = plan.version

    def record_acknowledged(self, plan: Plan) -> None:
        """Release every earlier plan. ``plan`` must be the last one sent to its headend."""
        self.record.reservations[plan.headend] = Reservation.from_plan(plan)

    def record_fenced(self, reply: RouterReply, has_plan_in_flight: bool) -> None:
        """Reserve what the router reports, which after a restore from backup is an older plan."""
        status = reply.status
        allowance = reply.routing.allowance if reply.routing else NO_ALLOWANCE
        reservation = Reservation(allowance, status.bridge_at_s, status.safe_at_s)
        if has_plan_in_flight:
            reservation = reservation.merge(self._get_reservation(status.site))
        self.record.reservations[status.site] = reservation
        self.record.fenced_sites.add(status.site)
        self.record.version = max(self.record.version, status.version)
        self.extend_bridge(status.bridge_at_s)

    def record_clock_fault(self, site: int) -> None:
        """Reserve both the plan and the safe plan of ``site`` until it acknowledges again."""
        allowance = self._get_reservation(site).allowance
        self.record.reservations[site] = Reservation(allowance, math.inf, -math.inf)

    def compute_available_share(self, excluded_sites: Iterable[int], now_s: float) -> FloatArray:
        """Return the share that the routers other than ``excluded_sites`` can be granted."""
        reserved = self._sum_reservations(excluded_sites, math.inf, now_s)
        return np.maximum(self._config.share - reserved - ROUNDING_MARGIN, 0.0)

    def grant_allowances(
        self, targets: dict[int, Allowance], now_s: float
    ) -> Iterator[tuple[int, Allowance]]:
        """Yield the part of each site's target that rule 1 permits; the target itself if all."""
        bridge_at_s = self.record.bridge_at_s
        reserved = self._sum_reservations(self._config.safe_allowances, bridge_at_s, now_s)
        unreserved = self._config.share - reserved
        for site, target in targets.items():
            own = self._sum_reservations([site], bridge_at_s, now_s)[target.arc]
            fraction = np.clip(own + unreserved[target.arc], 0.0, target.fraction)
            unreserved[target.arc] -= np.maximum(fraction - own, 0.0)
            is_complete = np.array_equal(fraction, target.fraction)
            yield site, target if is_complete else Allowance(target.arc, fraction)

    def _get_reservation(self, site: int) -> Reservation:
        return self.record.reservations.get(site) or Reservation()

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

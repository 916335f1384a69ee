"""A router's durable record, and the requests that may change it.

Invariants:

1. The election ID and the plan version never decrease.
2. A plan is accepted only from the election that fenced the router, and only if it echoes the
   current boot nonce. A delayed plan therefore cannot reach a lost or restored store.
3. No accepted lease ends later than ``compute_lease_bound(now_s)``. A router that lost its store
   and stays empty until that time cannot go safe earlier than any controller expects.

A lease only moves forward, until the next plan starts a new one::

    PLAN --bridge_at_s--> BRIDGE --safe_at_s--> SAFE <--empty_until_s-- EMPTY
"""

import math
from dataclasses import dataclass, replace

from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.model.messages import UNVERIFIED_SEQUENCE, Fence, Refusal
from geltrun.model.plan import ForwardingKind, Plan
from geltrun.model.settings import ClusterSettings
from geltrun.router.validation import RefusalError

# One faulty request must not exhaust the int64 range and lock out every later controller.
MAX_INCREMENT = 2**48


@dataclass(frozen=True, eq=False)
class RouterRecord:
    site: int
    election_id: int = 0
    plan: Plan | None = None
    empty_until_s: float | None = None  # set when the store was lost
    drained_links: frozenset[int] = frozenset()  # these two are for version 0.2.0
    is_site_drained: bool = False
    # Increases with each write. It follows the clock, in ms, to do so across a lost store too.
    sequence: int = UNVERIFIED_SEQUENCE + 1
    is_verified: bool = True  # these three: see ``router.recovery``
    quarantined_until_s: float = -math.inf
    abstains_until_s: float = -math.inf
    intent: tuple[IntentRecord, ...] = ()

    @property
    def version(self) -> int:
        return self.plan.version if self.plan else 0

    def get_lease_state(self, now_s: float) -> tuple[ForwardingKind, float]:
        """Return the state at ``now_s``, and the time at which it ends."""
        if self.empty_until_s is not None and now_s < self.empty_until_s:
            return ForwardingKind.EMPTY, self.empty_until_s
        if self.plan is None or now_s >= self.plan.safe_at_s:
            return ForwardingKind.SAFE, math.inf
        if now_s >= self.plan.bridge_at_s:
            return ForwardingKind.BRIDGE, self.plan.safe_at_s
        return ForwardingKind.PLAN, self.plan.bridge_at_s

    def apply_fence(self, fence: Fence) -> "RouterRecord":
        _check_increment("election ID", fence.election_id, self.election_id)
        return replace(self, election_id=fence.election_id)

    def list_intent(self) -> list[IntentRecord]:
        """Return ``intent``, and the drains of version 0.2.0 as records of the lowest version."""
        keys = [IntentKey(IntentKind.LINK_DRAIN, link) for link in self.drained_links]
        keys += [IntentKey(IntentKind.SITE_DRAIN, self.site)] * self.is_site_drained
        return [*self.intent, *(IntentRecord(key, Version(), is_set=True) for key in keys)]

    def apply_plan(self, plan: Plan, settings: ClusterSettings, now_s: float) -> "RouterRecord":
        if plan.version <= self.version:
            raise RefusalError(
                Refusal.STALE, f"version is {plan.version}; expected more than {self.version}"
            )
        _check_increment("version", plan.version, self.version)
        if plan.safe_at_s <= now_s:
            raise RefusalError(
                Refusal.EXPIRED, f"safe_at_s is {plan.safe_at_s}; the router's clock is {now_s}"
            )
        lease_bound_s = settings.compute_lease_bound(now_s)
        if plan.safe_at_s > lease_bound_s:
            raise RefusalError(
                Refusal.OVER_LIMIT,
                f"safe_at_s is {plan.safe_at_s}; expected at most {lease_bound_s}",
            )
        return replace(self, plan=plan, empty_until_s=None, abstains_until_s=-math.inf)


def _check_increment(name: str, value: int, current: int) -> None:
    if value > current + MAX_INCREMENT:
        raise RefusalError(
            Refusal.OVER_LIMIT, f"{name} is {value}; expected at most {current + MAX_INCREMENT}"
        )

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
from dataclasses import dataclass, field, replace

from geltrun.model.intent import IntentRecord
from geltrun.model.messages import INITIAL_SEQUENCE, Fence, FrozenShares, Generation, Refusal
from geltrun.model.plan import ForwardingKind, Plan
from geltrun.model.settings import ClusterSettings
from geltrun.router.validation import RefusalError

# One faulty request must not exhaust the int64 range and lock out every later controller.
# So election IDs and versions have one limit on all routers, which grows faster than they do.
INITIAL_ID_LIMIT = 2**52
ID_LIMIT_GROWTH_PER_S = 2**30
MAX_PROPOSAL_COUNT = 8  # of unannounced generations that a router remembers


@dataclass(frozen=True, eq=False)
class RouterRecord:
    site: int
    election_id: int = 0
    plan: Plan | None = None
    empty_until_s: float | None = None  # set when the store was lost
    # Increases with each write. It follows the clock, in ms, to do so across a lost store too.
    # Its last ``tag_bit_count`` bits change only when the store may have lost a write.
    sequence: int = INITIAL_SEQUENCE
    quarantined_until_s: float = -math.inf  # see ``router.recovery``
    deferred_until_s: float = -math.inf  # the end of a quarantine that was too far ahead
    # A write that the store has lost can have a sequence up to this, on a clock that was ahead.
    max_lost_sequence: int = 0
    is_plan_copied: bool = False  # it was loaded with an invalid write marker
    intent: tuple[IntentRecord, ...] = ()
    witnessed_sequences: dict[int, int] = field(default_factory=dict)  # by neighbour
    generation: Generation | None = None  # the highest of the router's slice
    generation_ids: tuple[int, ...] = (0,)  # joined: that of the last fence, then proposed ones
    tag_bit_count: int = 0  # 0 until the first request since version 0.4.0
    frozen_shares: FrozenShares | None = None  # the router's own advertisement
    written_at_s: float = math.inf  # of the last request; unlike the sequence, it can go back
    settled_sequence: int = 0  # of the last write that the neighbours had time to save before this
    neighbour_frozen_shares: tuple[FrozenShares, ...] = ()  # for a neighbour that loses its disk

    @property
    def admits_at_s(self) -> float:
        """When the quarantine ends; ``-math.inf`` if there has been none since the last plan."""
        return max(self.quarantined_until_s, self.empty_until_s or -math.inf)

    @property
    def version(self) -> int:
        return self.plan.version if self.plan else 0

    @property
    def leased_plan(self) -> Plan | None:
        """A lease that outlasts a quarantine is void: it dates from a clock that was ahead."""
        is_void = self.plan and -math.inf < self.quarantined_until_s < self.plan.safe_at_s
        return None if is_void else self.plan

    @property
    def required_generation(self) -> Generation | None:
        """The generation, if a restart can resume a plan that holds a revoked allowance."""
        can_resume = self.plan and not self.is_plan_copied and self.is_member(self.generation)
        return self.generation if can_resume else None

    def compute_min_write_time(self, settings: ClusterSettings) -> float:
        """Return the earliest time that a tolerated clock showed at the last request's write."""
        tolerance_s = 2 * settings.clock_error_s
        sequence_time_s = (self.sequence >> self.tag_bit_count) / 1000 - tolerance_s
        return min(sequence_time_s, self.written_at_s) - tolerance_s

    def get_lease_state(self, now_s: float) -> tuple[ForwardingKind, float]:
        """Return the state at ``now_s``, and the time at which it ends."""
        if self.empty_until_s is not None and now_s < self.empty_until_s:
            return ForwardingKind.EMPTY, self.empty_until_s
        if (plan := self.leased_plan) is None or now_s >= plan.safe_at_s:
            return ForwardingKind.SAFE, math.inf
        if now_s >= plan.bridge_at_s:
            return ForwardingKind.BRIDGE, plan.safe_at_s
        return ForwardingKind.PLAN, plan.bridge_at_s

    def is_member(self, generation: Generation | None) -> bool:
        return generation is None or generation.generation_id in self.generation_ids

    def check_fence(self, fence: Fence, settings: ClusterSettings, now_s: float) -> None:
        """A generation's ID is an election ID, which every later controller must exceed."""
        for name, value in (
            ("election ID", fence.election_id),
            ("next_generation_id", fence.next_generation_id),
            ("generation_id", fence.generation.generation_id if fence.generation else 0),
        ):
            _check_limit(name, value, self.election_id, settings, now_s)

    def apply_fence(self, fence: Fence) -> "RouterRecord":
        """Return this object if ``fence``, which ``check_fence`` has passed, changes nothing."""
        generation_id = fence.generation.generation_id if fence.generation else 0
        joined_ids = {*self.generation_ids, fence.next_generation_id}
        proposed_ids = sorted(each for each in joined_ids if each > generation_id)
        generation_ids = generation_id, *proposed_ids[-MAX_PROPOSAL_COUNT:]
        if (fence.election_id, generation_ids) == (self.election_id, self.generation_ids):
            return self
        return replace(self, election_id=fence.election_id, generation_ids=generation_ids)

    def apply_plan(self, plan: Plan, settings: ClusterSettings, now_s: float) -> "RouterRecord":
        if plan.version <= self.version:
            raise RefusalError(
                Refusal.STALE, f"version is {plan.version}; expected more than {self.version}"
            )
        _check_limit("version", plan.version, self.version, settings, now_s)
        if plan.safe_at_s <= now_s:
            raise RefusalError(
                Refusal.EXPIRED, f"safe_at_s is {plan.safe_at_s}; the router's clock is {now_s}"
            )
        if (
            plan.cycle < settings.get_cycle(now_s)
            and max(plan.bridge_at_s, self.admits_at_s) <= now_s
        ):
            # It would hold at most the safe allowance, and possibly nothing, for a new lease.
            raise RefusalError(
                Refusal.EXPIRED, f"bridge_at_s is {plan.bridge_at_s}; the router's clock is {now_s}"
            )
        lease_bound_s = settings.compute_lease_bound(now_s)
        if plan.safe_at_s > lease_bound_s:
            raise RefusalError(
                Refusal.OVER_LIMIT,
                f"safe_at_s is {plan.safe_at_s}; expected at most {lease_bound_s}",
            )
        return replace(self.end_quarantine(), plan=plan, is_plan_copied=False)

    def end_quarantine(self) -> "RouterRecord":
        """The other instances that proposed generations have no report of the new allowance."""
        kept_ids = self.generation_ids[0], self.election_id
        generation_ids = tuple(each for each in self.generation_ids if each in kept_ids)
        return replace(
            self,
            generation_ids=generation_ids,
            empty_until_s=None,
            quarantined_until_s=-math.inf,
            deferred_until_s=-math.inf,
        )


def _check_limit(
    name: str, value: int, current: int, settings: ClusterSettings, now_s: float
) -> None:
    age_s = max(now_s - settings.epoch_s, 0.0)
    limit = max(INITIAL_ID_LIMIT + int(min(ID_LIMIT_GROWTH_PER_S * age_s, 2**62)), current)
    if value > limit:
        raise RefusalError(Refusal.OVER_LIMIT, f"{name} is {value}; expected at most {limit}")

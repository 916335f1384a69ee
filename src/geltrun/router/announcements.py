"""Which new generations a router floods for its controller. No I/O.

A generation is the only value of a controller that reaches the routers of other slices. They scan
its routers in every step, and hold healed links down until those have echoed its ID. So its size,
its ID and its rate are limited where it enters the network. See journal/caller-limits.md.
"""

import math
from dataclasses import replace

from geltrun.model.deployment import Network
from geltrun.model.limits import MAX_SITE_COUNT
from geltrun.model.link_state import are_ascending_routers
from geltrun.model.messages import NONCE_BITS, Generation, Refusal
from geltrun.model.settings import ClusterSettings
from geltrun.router.validation import RefusalError

# A slice may have this many generations at once, and then one per interval. The interval exceeds
# one flood and its echo, so that a held link comes up between two generations.
GENERATION_BURST_COUNT = 8
GENERATION_INTERVAL_S = 2.0
MAX_GENERATION_INTERVAL_CYCLES = 0.25  # a controller repeats a revocation in each cycle


class AnnouncementRate:
    """A token bucket. It also counts the generations that the slice's other routers announce."""

    def __init__(self, settings: ClusterSettings) -> None:
        max_interval_s = MAX_GENERATION_INTERVAL_CYCLES * settings.cycle_s
        self._interval_s = min(GENERATION_INTERVAL_S, max_interval_s)
        self._generation: Generation | None = None
        self._used_count, self._counted_at_s = 0.0, -math.inf  # of its tokens

    def record_generation(self, generation: Generation | None, now_s: float) -> None:
        """Take the slice's generation in the database."""
        elapsed_s, self._counted_at_s = max(now_s - self._counted_at_s, 0.0), now_s
        self._used_count = max(self._used_count - elapsed_s / self._interval_s, 0.0)
        if generation and generation != self._generation:
            self._generation = generation
            self._used_count = min(self._used_count + 1, GENERATION_BURST_COUNT)

    def get_ready_time(self) -> float:
        """Return when the bucket next has a token."""
        missing_count = self._used_count + 1 - GENERATION_BURST_COUNT
        return (
            self._counted_at_s + missing_count * self._interval_s
            if missing_count > 0
            else -math.inf
        )


def validate_announcement(generation: Generation, network: Network, now_s: float) -> None:
    """Raise ``RefusalError`` unless the ID and the revoked routers belong to its slice."""
    routers, slice_index = generation.revoked_sites, generation.slice_index
    if not are_ascending_routers(routers):
        detail = f"generation.revoked_sites are not ascending routers below {MAX_SITE_COUNT}"
        raise RefusalError(Refusal.MALFORMED, detail)
    if now_s < generation.until_s and (
        foreign_routers := _find_foreign_routers(generation, network)
    ):
        detail = f"generation.revoked_sites has router {min(foreign_routers)}, of another slice"
        raise RefusalError(Refusal.MALFORMED, detail)
    # An echo has only the ID; see ``Election._select_round``.
    if (generation.generation_id >> NONCE_BITS) % network.slice_count != slice_index:
        detail = f"generation_id {generation.generation_id} belongs to another slice"
        raise RefusalError(Refusal.MALFORMED, detail)


def remove_foreign_routers(generation: Generation, network: Network) -> Generation:
    """A controller can repeat an expired generation from before a migration changed its routers.

    Each router that it names would flood an echo.
    """
    routers = set(generation.revoked_sites) - _find_foreign_routers(generation, network)
    return replace(generation, revoked_sites=tuple(sorted(routers)))


def _find_foreign_routers(generation: Generation, network: Network) -> set[int]:
    return {
        router
        for router in generation.revoked_sites
        if router < len(network.router_slice)
        and network.router_slice[router] != generation.slice_index
    }

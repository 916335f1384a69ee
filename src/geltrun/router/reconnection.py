"""Which routers a member of a generation must not yet send traffic through, after a cut has healed.

A revoked router behind the cut still uses its allowance there, which members may hold too. It can
hear of the generation up to one flooding time after they hear of the heal. That needs a node of
version 0.5.0, since others heal a cut only after its echo (see ``heal_checks``). No I/O.
"""

import math

import numpy as np

from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import Generation
from geltrun.router.heal_checks import list_uninformed_routers
from geltrun.router.shares.timing import FLOODING_BOUND_S


class ReconnectionDelay:
    def __init__(self, router: int, database: LinkStateDatabase) -> None:
        self._router = router
        self._database = database
        self._down_links: frozenset[int] = frozenset()
        self._usable_at_s: dict[int, float] = {}  # by router

    @property
    def delayed_routers(self) -> frozenset[int]:
        return frozenset(self._usable_at_s)

    def get_next_deadline(self) -> float:
        return min(self._usable_at_s.values(), default=math.inf)

    def advance(self, generation: Generation | None, now_s: float) -> None:
        """Take the generation only if this router may hold an allowance that it has revoked."""
        topology, usable_at_s = self._database.topology, now_s + FLOODING_BOUND_S
        previous_links, self._down_links = self._down_links, self._database.link_state.down_links
        # The minimum bounds the delay after a backward step of the clock.
        self._usable_at_s = {
            router: min(at_s, usable_at_s)
            for router, at_s in self._usable_at_s.items()
            if at_s > now_s
        }
        if generation and previous_links - self._down_links:
            link_count = topology.link_count
            was_reachable, is_reachable = (
                topology.find_reachable_routers(
                    [self._router],
                    topology.compute_arc_capacity([e for e in links if e < link_count]) > 0,
                )
                for links in (previous_links, self._down_links)
            )
            uninformed_routers = list_uninformed_routers(self._database, [generation])
            if generation.revoked_sites and not is_reachable[uninformed_routers].any():
                return
            routers = np.flatnonzero(is_reachable & ~was_reachable).tolist()
            self._usable_at_s |= dict.fromkeys(routers, usable_at_s)

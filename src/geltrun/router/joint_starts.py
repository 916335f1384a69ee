"""Blocks a bundle between two starting routers while it could carry a revoked allowance. No I/O.

A starting router opens a bundle on the response of a neighbour that starts too, so ``heal_checks``
sees no heal. But the bundle may have ended a cut, and the neighbour's device may still forward by
the state of its previous process. So the bundle is blocked, though advertised as up:

- during the start, until a synchronized neighbour has responded with the generations,
- while the neighbour is revoked and has not echoed the generation, and
- while such a router may lie behind it, until the neighbour has advertised the end of its start.

Both advertisements pass ``device_gate``, so each proves that the device has changed. A router that
holds a revoked allowance stores the generation, and the response that opens its own bundle has it.
"""

from collections.abc import Collection

from geltrun.model.link_state import LinkStateDatabase
from geltrun.router.heal_checks import find_links_held_down, find_missing_echoes


class JointStarts:
    def __init__(self, router: int, database: LinkStateDatabase) -> None:
        self._router, self._database = router, database
        self.blocked_neighbours: set[int] = set()
        # By neighbour: the lowest sequence of the advertisement that ends its start.
        self._end_sequences: dict[int, int] = {}
        self._inputs: object = None  # of the last result

    def record_response(self, neighbour: int, clock_s: float) -> None:
        """An unsynchronized response, with the neighbour's ``clock_s``, has opened its bundle."""
        self._end_sequences[neighbour], self._inputs = int(clock_s * 1000), None

    def advance(
        self,
        down_neighbours: Collection[int],
        is_starting: bool,
        has_generations: bool,
        now_s: float,
    ) -> None:
        """The bundles to ``down_neighbours`` can only come up through ``heal_checks``."""
        database, sequences = self._database, self._end_sequences
        for neighbour in () if is_starting else down_neighbours:
            sequences.pop(neighbour, None)
        if not sequences or (is_starting and not has_generations):
            self._inputs, self.blocked_neighbours = None, set(sequences)
            return
        routers, generation_ids = find_missing_echoes(database, self._router, now_s)
        inputs = database.version, generation_ids, is_starting, len(sequences)
        if inputs == self._inputs:
            return
        self._inputs, self.blocked_neighbours = inputs, sequences.keys() & routers
        starting = {
            n for n, s in sequences.items() if database.get_link_advertisement(n).sequence < s
        }
        if routers and (neighbours := starting - self.blocked_neighbours):
            topology = database.topology
            links = find_links_held_down(database, generation_ids, self._router)
            is_live = topology.find_connecting_arcs(
                links.union(topology.find_router_links(self._router))
            )
            is_reachable = topology.find_reachable_routers(routers, is_live)
            self.blocked_neighbours.update(n for n in neighbours if is_reachable[n])
        if not is_starting:
            awaited = starting | self.blocked_neighbours
            self._end_sequences = {n: s for n, s in sequences.items() if n in awaited}

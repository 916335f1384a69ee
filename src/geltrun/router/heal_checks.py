"""Keeps a healed link down until no router behind it can overload a link. No I/O.

- A headend that was paused during the failure of a whole bundle still fits its limits to all of
  its members. So if only some return, their ends first advertise them as *healing*. Every router
  then probes its neighbours, as after the failure of a member (see ``probes``).
- A router that was revoked behind a cut still uses an allowance that others now hold. So a bundle
  that ends a cut stays down until each such router that it connects has *echoed* the generation.
  So it does for a router that a sibling's claim names (see ``inheritance``), and that claim.
  Any other bundle counts as up unless an end that has echoed it too advertises the bundle as down.
- A router that returns keeps its links down until its neighbours have advertised them as up. The
  other routers then see one change, its own advertisement. If it returns with others, it also
  waits for its neighbours' starts. If the group was revoked, the echoes release all of it at once.
- Heals that follow each other closely share one advertisement, and those of a large cut one change
  of link state (see ``heal_barrier``).
"""

import math
from collections.abc import Collection, Iterable, Mapping

from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import Generation, LinkAdvertisement
from geltrun.router.flooding import MIN_GROUP_ROUTER_COUNT, Backoff
from geltrun.router.heal_barrier import HealBarrier
from geltrun.router.inheritance import list_claimed_routers
from geltrun.router.liveness import MAX_HOLD_TIME_S

PARTIAL_HEAL_DELAY_S = 1.0  # one flood and one round of probes
# A router of version 0.5.0 may not echo. Any other has done so by then, or has been cut off.
ECHO_TIMEOUT_S = MAX_HOLD_TIME_S
MAX_HEAL_INTERVAL_S = 0.4
RETURN_TIMEOUT_S = 1.0
GROUP_RETURN_TIMEOUT_S = 5.0


class HealChecks:
    def __init__(self, router: int, database: LinkStateDatabase) -> None:
        self._router = router
        self._database = database
        self.healing_links: frozenset[int] = frozenset()
        self.next_deadline_s = math.inf
        self.awaits_advertisements = False  # an echo, or a neighbour's end of a returning bundle
        self.overload_ratio = 1.0  # set by the caller; see ``overload``
        self.is_member = True  # of its slice's generation; likewise
        self._down_links: frozenset[int] = frozenset()  # the last result
        self._probed_links: frozenset[int] = frozenset()  # of those, beside a member that was up
        self._healed_at_s: dict[int, float] = {}  # by link that is held down
        self._backoff = Backoff(MAX_HEAL_INTERVAL_S)
        self._returning_bundles: dict[int, frozenset[int]] = {}  # by neighbour
        self._is_in_group, self._started_at_s = False, -math.inf
        self._barrier = HealBarrier(router, database)
        self._is_detached = False  # it has started in a large group, and is still cut off

    @property
    def is_returning(self) -> bool:
        return bool(self._returning_bundles) or self._is_detached

    def record_start(
        self, bundles: Mapping[int, frozenset[int]], bundle_count: int, now_s: float
    ) -> None:
        """At the end of a start, take the bundles to the neighbours that are synchronized."""
        self._returning_bundles = {
            n: links for n, links in bundles.items() if self._is_down(n, links)
        }
        self._started_at_s = now_s
        self._is_detached = self.is_in_large_group(now_s)
        self._is_in_group = len(self._returning_bundles) < bundle_count
        links = frozenset[int]().union(*self._returning_bundles.values())
        self._down_links, self._probed_links = self._down_links | links, self._probed_links | links

    def is_in_large_group(self, now_s: float) -> bool:
        """Return whether it is revoked and cut off, like many others that may return too."""
        is_revoked = self._is_revoked(now_s)
        return is_revoked and self._barrier.count_detached_routers() >= MIN_GROUP_ROUTER_COUNT

    def lacks_echoes_of_group(self, is_starting: bool, now_s: float) -> bool:
        """Return whether it returns behind a large cut, with routers that have yet to echo."""
        if not (self._is_detached or (is_starting and self.is_in_large_group(now_s))):
            return False
        routers, _ = find_missing_echoes(self._database, self._router, now_s)
        return bool(self._database.find_reachable_routers(self._router)[routers].any())

    def record_neighbour_start(self, neighbour: int) -> None:
        """It may wait for this router's advertisement, so this router must not wait for it."""
        self._returning_bundles.pop(neighbour, None)

    def advance(
        self,
        bundles: Mapping[int, frozenset[int]],
        down_links: frozenset[int],
        failed_links: frozenset[int],
        has_starting_neighbour: bool,
        now_s: float,
    ) -> frozenset[int]:
        """Return ``down_links`` and those that are held down. All are this router's own."""
        healed_links = self._down_links - down_links
        healed_bundles = {n: links for n, links in bundles.items() if links & healed_links}
        # The minimum bounds the delay after a backward step of the clock.
        self._healed_at_s = {
            link: min(self._healed_at_s.get(link, now_s), now_s)
            for links in healed_bundles.values()
            for link in links & healed_links
        }
        release_at_s = dict(self._healed_at_s)
        uninformed_neighbours = self._find_uninformed_neighbours(healed_bundles, now_s)
        healing_links: set[int] = set()
        return_at_s = self._follow_return(failed_links, has_starting_neighbour, now_s)
        for neighbour, links in healed_bundles.items():
            is_partial = links <= self._down_links and links & failed_links - self._probed_links
            for link in links & healed_links:
                if is_partial:
                    healing_links.add(link)
                    release_at_s[link] += PARTIAL_HEAL_DELAY_S
                if neighbour in self._returning_bundles:
                    release_at_s[link] = max(release_at_s[link], return_at_s)
                if neighbour in uninformed_neighbours:
                    release_at_s[link] += ECHO_TIMEOUT_S
        ready_bundles = {
            neighbour: links & healed_links
            for neighbour, links in healed_bundles.items()
            if any(release_at_s[link] <= now_s for link in links & healed_links)
            and not self._is_detached  # The echoes have released the other ends together.
        }
        barrier_end_s = self._barrier.compute_release_time(
            ready_bundles, RETURN_TIMEOUT_S * self.overload_ratio, GROUP_RETURN_TIMEOUT_S, now_s
        )
        for neighbour in self._barrier.held_neighbours:
            for link in ready_bundles[neighbour]:
                release_at_s[link] = max(release_at_s[link], barrier_end_s)
        if not self._backoff.is_ready(now_s):
            ready_at_s = self._backoff.ready_at_s
            release_at_s = {link: max(at_s, ready_at_s) for link, at_s in release_at_s.items()}
        held_links = {link for link, at_s in release_at_s.items() if at_s > now_s}
        if len(held_links) < len(release_at_s):
            self._backoff.record_event(now_s, self.overload_ratio)
        self.healing_links = frozenset(healing_links & held_links)
        self.awaits_advertisements = bool(
            self._returning_bundles
            or (uninformed_neighbours and held_links)
            or barrier_end_s > now_s
        )
        deadlines_s = [release_at_s[link] for link in held_links]
        deadlines_s += return_at_s if self._returning_bundles else math.inf, self._follow_cut(now_s)
        self.next_deadline_s = min(deadlines_s)
        self._down_links = down_links = down_links | held_links
        partial_bundles = (links for links in bundles.values() if not links <= down_links)
        self._probed_links = down_links & self._probed_links.union(*partial_bundles)
        return down_links

    def _follow_return(
        self, failed_links: frozenset[int], has_starting_neighbour: bool, now_s: float
    ) -> float:
        """Return until when the returning bundles are held down, unless something changes."""
        self._started_at_s = min(self._started_at_s, now_s)
        timeout_s = GROUP_RETURN_TIMEOUT_S if self._is_in_group else RETURN_TIMEOUT_S
        return_at_s, bundles = self._started_at_s + timeout_s, self._returning_bundles.items()
        if not has_starting_neighbour and not any(
            links - failed_links and self._is_down(n, links) for n, links in bundles
        ):
            return_at_s = -math.inf
        if now_s >= return_at_s:
            self._returning_bundles = {}
        return return_at_s

    def _follow_cut(self, now_s: float) -> float:
        """Return until when the router awaits its group's links, as the other ends await echoes."""
        end_s = self._started_at_s + ECHO_TIMEOUT_S
        if self._is_detached and (now_s >= end_s or not self._barrier.count_detached_routers()):
            self._is_detached = False
        return end_s if self._is_detached else math.inf

    def _is_revoked(self, now_s: float) -> bool:
        """A generation still lists a router that has joined it since."""
        generations = () if self.is_member else self._database.generations.values()
        return any(now_s < e.until_s and self._router in e.revoked_sites for e in generations)

    def _is_down(self, neighbour: int, links: frozenset[int]) -> bool:
        return links.issubset(self._database.get_link_advertisement(neighbour).down_links)

    def _find_uninformed_neighbours(
        self, bundles: Mapping[int, frozenset[int]], now_s: float
    ) -> Collection[int]:
        """Return those whose ``bundles`` would end a cut, with a router that has yet to echo."""
        database, topology = self._database, self._database.topology
        if not bundles:
            return ()
        routers, generation_ids = find_missing_echoes(database, self._router, now_s)
        if not routers:
            return ()
        down_links = database.link_state.down_links
        links = frozenset[int]().union(*bundles.values())
        held_links = find_links_held_down(database, generation_ids, self._router)
        is_reachable, was_reachable = (
            topology.find_reachable_routers([self._router], topology.find_connecting_arcs(each))
            for each in (held_links - links, down_links | (links & self._down_links))
        )
        return [n for n in bundles if not was_reachable[n]] if is_reachable[routers].any() else ()


def find_missing_echoes(
    database: LinkStateDatabase, own_router: int, now_s: float
) -> tuple[list[int], set[int]]:
    """Return the other routers that have yet to echo a generation or a claim, and those IDs."""
    routers: list[int] = []
    generation_ids: set[int] = set()
    for generation in database.generations.values():
        uninformed_routers = set(list_uninformed_routers(database, [generation])) - {own_router}
        if now_s < generation.until_s and uninformed_routers:
            routers += uninformed_routers
            generation_ids.add(generation.generation_id)
    for claim in database.claims.values():
        if claimed_routers := [
            router
            for router in list_claimed_routers(claim)
            if router != own_router
            and router < database.topology.router_count
            and claim.claim_id not in database.get_link_advertisement(router).generation_ids
        ]:
            routers += claimed_routers
            generation_ids.add(claim.claim_id)
    return routers, generation_ids


def find_links_held_down(
    database: LinkStateDatabase, generation_ids: set[int], own_router: int
) -> frozenset[int]:
    """A router without an echo may lack a generation, and its own heal may be in flight."""
    entries = map(database.advertisements.get, range(database.topology.router_count))
    ignored_origins = {
        entry.origin
        for entry in entries
        if isinstance(entry, LinkAdvertisement)
        and entry.down_links
        and not generation_ids.issubset(entry.generation_ids)
    }
    return database.get_links_reported_down(ignored_origins - {own_router})


def select_echoes(
    database: LinkStateDatabase, entry: LinkAdvertisement, neighbours: Collection[int]
) -> set[int]:
    """Return the IDs of the generations that the origin of ``entry`` must echo.

    They revoke it, or routers behind a cut that has one of its ``neighbours``. Those of ``entry``
    stay for as long as it knows them. It also echoes the claims that name it, and with
    ``neighbours`` all others.
    """

    def is_awaited(generation: Generation) -> bool:
        is_reachable = database.find_reachable_routers(entry.origin)
        routers = [router for router in generation.revoked_sites if router < len(is_reachable)]
        is_cut_off = not (routers and is_reachable[routers].all())  # Version 0.5.0 names none.
        return is_cut_off and not is_reachable[list(neighbours)].all()

    claims = database.claims.values()
    return {e.claim_id for e in claims if neighbours or entry.origin in list_claimed_routers(e)} | {
        generation.generation_id
        for generation in database.generations.values()
        if generation.generation_id in entry.generation_ids
        or entry.origin in generation.revoked_sites
        or (neighbours and is_awaited(generation))
    }


def list_uninformed_routers(
    database: LinkStateDatabase, generations: Iterable[Generation]
) -> list[int]:
    """Return the routers that one of ``generations`` has revoked, and that have not echoed it."""
    return [
        router
        for generation in generations
        for router in generation.revoked_sites
        if router < database.topology.router_count
        and generation.generation_id not in database.get_link_advertisement(router).generation_ids
    ]

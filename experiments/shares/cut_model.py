"""A model of cuts and grant copies (docs/design/share-transfer.md), without clocks or leases.

    python -m experiments.shares.cut_model [SCHEDULE_COUNT]

Router 0 owns one arc and numbers its grants. The other routers are one slice, or only forward.
Link state and share messages take any time, and share messages are also lost and reordered.

Invariant: a member whose traffic can reach the owner holds no grant older than the one that the
owner has had acknowledged, unless it is on the floor.

The one timing assumption is a condition of ``_heal_link``.
"""

import itertools
import random
import sys
from dataclasses import dataclass, field

MUTATIONS = (
    "no_confirmation",
    "confirmation_from_far_end",
    "no_floor_after_cut",
    "no_heal_delay",
    "copy_without_token",
    "copy_from_before_cut",
    "acknowledgment_of_any_relay",
    "cut_outlasts_return",
    "acknowledgment_outlasts_restart",
    "grant_without_echo",
    "acknowledgment_under_any_cut",
)
STEP_COUNT = 1500

Link = frozenset[int]
Cut = tuple[int, frozenset[int]]  # an ID, and the sites inside


@dataclass
class Router:
    database: dict = field(default_factory=dict)  # by key: (sequence, value)
    down_links: set[Link] = field(default_factory=set)
    held: int = 0
    token: int = 0  # positive while it is on the floor
    incarnation: int = 0
    echo: int = 0  # at the owner, the last challenge
    is_intact: dict[Cut, bool] = field(default_factory=dict)
    rows: dict[int, tuple[int, int]] = field(default_factory=dict)  # (incarnation, held) by member
    confirmations: dict[int, Cut | None] = field(default_factory=dict)


class Model:
    def __init__(self, seed: int, mutation: str = "", has_member_copies: bool = False) -> None:
        """With ``has_member_copies``, a relay on the floor also asks its members for a copy."""
        self.has_member_copies = has_member_copies
        self.random, self.mutation = random.Random(seed), mutation
        self.sites = range(self.random.randint(3, 5))
        self.links = [frozenset((s, self.random.randrange(s))) for s in self.sites[1:]]
        self.members = self.random.sample(self.sites[1:], self.random.randint(2, len(self.links)))
        self.routers = [Router() for _ in self.sites]
        self.failed_links: set[Link] = set()
        self.messages: list[tuple] = []
        self.counter = itertools.count(1)
        self.grant = self.acknowledged = 0
        self.delay_weight = [self.random.choice([0.05, 1.0, 1.0]) for _ in self.sites]

    def find_violation(self) -> bool:
        actions = self._fail_link, self._detect_failure, self._heal_link, self._restart_member
        actions += self._flood_database, self._write_cut, self._send_state, self._deliver_message
        for action in self.random.choices(actions, [1, 4, 2, 0.3, 12, 3, 30, 50], k=STEP_COUNT):
            action(self.random.choice(self.sites), self.random.choice(self.links))
            for site in self.members:
                router = self.routers[site]
                if not router.token and router.held < self.acknowledged and self._is_sending(site):
                    return True
        return False

    def _is_sending(self, site: int) -> bool:
        return 0 in self._find_component(site, self._list_blocked() | self._list_known_down(site))

    def _list_blocked(self) -> set[Link]:
        return self.failed_links.union(*(router.down_links for router in self.routers))

    def _list_known_down(self, site: int) -> set[Link]:
        entries = self.routers[site].database.items()
        return set().union(*(value for key, (_, value) in entries if key[0] == "links"))

    def _find_component(self, site: int, down_links: set[Link]) -> frozenset[int]:
        component = {site}
        for link in self.links * len(self.links):
            if link & component and link not in down_links:
                component |= link
        return frozenset(component)

    def _find_reachable(self, site: int) -> frozenset[int]:
        return self._find_component(site, self._list_known_down(site))

    def _find_relay(self, site: int) -> int | None:
        return next((each for each in self.members if each in self._find_reachable(site)), None)

    def _list_cuts(self, site: int) -> set[Cut]:
        entries = self.routers[site].database.items()
        return {value for key, (_, value) in entries if key[0] == "cut"}

    def _find_intact_cut(self, site: int) -> Cut | None:
        cuts = self.routers[site].is_intact
        return max(filter(cuts.get, cuts), default=None)

    def _merge_entries(self, site: int, entries: dict) -> None:
        router = self.routers[site]
        for key, entry in entries.items():
            if entry[0] > router.database.get(key, (0,))[0]:
                router.database[key] = entry
        for cut in self._list_cuts(site):
            is_excluded = cut not in router.is_intact and site not in cut[1] and 0 in cut[1]
            if is_excluded and self.mutation != "no_floor_after_cut":
                router.token = next(self.counter)
            was_intact = router.is_intact.get(cut, True) or self.mutation == "cut_outlasts_return"
            router.is_intact[cut] = was_intact and self._find_reachable(site) <= cut[1]

    def _advertise_links(self, site: int) -> None:
        entry = next(self.counter), frozenset(self.routers[site].down_links)
        self._merge_entries(site, {("links", site): entry})

    def _fail_link(self, _: int, link: Link) -> None:
        self.failed_links.add(link)

    def _detect_failure(self, site: int, link: Link) -> None:
        if site in link and link in self.failed_links - self.routers[site].down_links:
            self.routers[site].down_links.add(link)
            self._advertise_links(site)

    def _heal_link(self, _: int, link: Link) -> None:
        """The databases cross first. It stays down until no stale router counts it as up."""
        if link not in self.failed_links:
            return
        cuts = set().union(*map(self._list_cuts, link))
        for site in set().union(*(self._find_component(end, self._list_blocked()) for end in link)):
            is_stale = cuts - self._list_cuts(site) and link not in self._list_known_down(site)
            if is_stale and site not in link and self.mutation != "no_heal_delay":
                return
        for site, neighbour in itertools.permutations(link):
            self._merge_entries(site, self.routers[neighbour].database)
        self.failed_links.remove(link)
        for site in link:
            self.routers[site].down_links.discard(link)
            self._advertise_links(site)

    def _restart_member(self, site: int, _: Link) -> None:
        """It reads the link state back from its neighbours."""
        if site in self.members:
            previous, number = self.routers[site], next(self.counter)
            self.routers[site] = Router({}, previous.down_links, token=number, incarnation=number)
            self._merge_entries(site, previous.database | {("reset", site): (number, None)})

    def _flood_database(self, site: int, link: Link) -> None:
        is_due = self.random.random() < self.delay_weight[site]
        if is_due and site in link and link not in self.failed_links:
            self._merge_entries(site, self.routers[min(link - {site})].database)

    def _write_cut(self, site: int, _: Link) -> None:
        reachable, cut = self._find_reachable(site), self._find_intact_cut(site)
        if len(reachable) < len(cut[1] if cut else self.sites):
            number = next(self.counter)
            self._merge_entries(site, {("cut", number): (number, (number, reachable))})

    def _send_state(self, site: int, _: Link) -> None:
        router, relay = self.routers[site], self._find_relay(site)
        cut = self._find_intact_cut(site)
        links = {link for link in self.links if cut and site in link and link - cut[1]}
        if links - router.down_links and self.mutation != "confirmation_from_far_end":
            cut = None
        fields = router.incarnation, router.held, router.token, cut
        self.messages.append((relay, self._receive_report, site, *fields))
        if site == 0:
            self.grant += 1
            self.messages.append((relay, self._receive_grant, self.grant, router.echo))
        if site == relay and router.token and self.has_member_copies:
            member = self.random.choice(self.members)
            self.messages.append((member, self._receive_request, site, router.token))
        if site == relay:
            self.messages.append(
                (0, self._receive_acknowledgment, site, *self._aggregate_rows(site))
            )

    def _aggregate_rows(self, site: int) -> tuple[int, int, Cut | None]:
        relay, cut = self.routers[site], self._find_intact_cut(site)
        if cut:
            boundary = {end for link in self.links if link - cut[1] for end in link & cut[1]}
            is_confirmed = all(relay.confirmations.get(end) == cut for end in boundary)
            cut = (
                cut
                if 0 in cut[1] and (is_confirmed or self.mutation == "no_confirmation")
                else None
            )
        awaited = cut[1].intersection(self.members) if cut else set(self.members)
        held = [relay.held]
        for member in awaited - {site}:
            incarnation, grant = relay.rows.get(member, (0, 0))
            is_current = incarnation >= relay.database.get(("reset", member), (0,))[0]
            held.append(grant * (is_current or self.mutation == "acknowledgment_outlasts_restart"))
        return min(held), relay.token * (0 in self._find_reachable(site)), cut

    def _deliver_message(self, *_: object) -> None:
        if self.messages:
            receiver, receive, *fields = self.messages.pop(
                self.random.randrange(len(self.messages))
            )
            if receiver is not None and self.random.random() < 0.9:
                receive(receiver, *fields)

    def _receive_report(
        self, site: int, sender: int, incarnation: int, held: int, token: int, cut: Cut | None
    ) -> None:
        relay = self.routers[site]
        relay.confirmations[sender] = cut
        row = relay.rows.get(sender, (0, 0))
        if self.mutation == "acknowledgment_outlasts_restart":
            relay.rows[sender] = incarnation, max(held, row[1])
        else:
            relay.rows[sender] = max(row, (incarnation, held))
        is_relay = site == self._find_relay(site) and not relay.token
        if token and is_relay and sender in self._find_reachable(site):
            cuts = self._list_cuts(site)
            self.messages.append((sender, self._receive_copy, relay.held, token, cuts))

    def _receive_request(self, site: int, sender: int, token: int) -> None:
        member = self.routers[site]
        if not member.token and sender == self._find_relay(site):
            cuts = self._list_cuts(site)
            self.messages.append((sender, self._receive_copy, member.held, token, cuts))

    def _receive_copy(self, site: int, grant: int, token: int, cuts: set[Cut]) -> None:
        router = self.routers[site]
        if cuts != self._list_cuts(site) and self.mutation != "copy_from_before_cut":
            return
        if router.token and (token == router.token or self.mutation == "copy_without_token"):
            router.held, router.token = max(grant, router.held), 0

    def _receive_grant(self, site: int, grant: int, echo: int, is_forwarded: bool = False) -> None:
        router = self.routers[site]
        is_fresh = echo == router.token or self.mutation == "grant_without_echo"
        if grant <= router.held or (router.token and not is_fresh):
            return
        router.held, router.token = grant, 0
        for member in () if is_forwarded else self.members:
            self.messages.append((member, self._receive_grant, grant, echo, True))

    def _receive_acknowledgment(
        self, site: int, sender: int, grant: int, challenge: int, cut: Cut | None
    ) -> None:
        is_current = cut in (None, self._find_intact_cut(site))
        if not is_current and self.mutation != "acknowledgment_under_any_cut":
            return
        if sender != self._find_relay(site) and self.mutation != "acknowledgment_of_any_relay":
            return
        self.acknowledged = max(self.acknowledged, grant)
        self.routers[site].echo = challenge or self.routers[site].echo


def find_violating_seeds(mutation: str, seeds: range) -> list[int]:
    return [seed for seed in seeds if Model(seed, mutation, seed % 2 == 1).find_violation()]


if __name__ == "__main__":
    schedule_count = int(sys.argv[1]) if len(sys.argv) > 1 else 1000
    for name in "", *MUTATIONS:
        found = find_violating_seeds(name, range(schedule_count))
        print(f"{name or 'the rule'}: {len(found)} of {schedule_count} violate, as {found[:5]}")

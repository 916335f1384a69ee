"""A controller's database has the entries of the routers that answer, and no others."""

import random

import pytest

from geltrun.controller.reported_link_state import ReportedLinkState
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LinkAdvertisement, RouterStatus
from geltrun.model.plan import ForwardingKind
from tests.topologies import build_topology

ROUTERS = range(4)
RING = build_topology([(site, (site + 1) % 8, 100, 1) for site in range(8)])


def merge_entries(link_state, router, entries, now_s):
    status = RouterStatus(router, "id", 1, 0, 0, ForwardingKind.PLAN, 0, 0, tuple(entries), now_s)
    link_state.merge_status(status, now_s if now_s % 2 else -float("inf"), now_s)


def test_a_silent_router_causes_a_rebuild_only_if_no_other_has_its_entries():
    link_state, entry = ReportedLinkState(RING), LinkAdvertisement(6, 1, (6,))
    link_state.set_answering_routers({0, 1, 2})
    database = link_state.database
    for router, entries in enumerate([[entry], [entry], []]):
        merge_entries(link_state, router, entries, 1)
    link_state.set_answering_routers({1, 2})
    assert link_state.database is database
    link_state.set_answering_routers({2})
    assert not link_state.database.link_state.down_links
    link_state.set_answering_routers({0, 2})
    assert link_state.database.link_state.down_links == {6}


@pytest.mark.parametrize("seed", range(10))
def test_the_database_equals_a_merge_of_the_answering_routers_last_statuses(seed):
    generator, link_state = random.Random(seed), ReportedLinkState(RING)
    snapshots, reported, answering_routers = [{}], {}, set()
    for now_s in range(300):
        origin = generator.randrange(4, 8)
        snapshots.append(snapshots[-1] | {origin: LinkAdvertisement(origin, now_s, ())})
        router = generator.choice(ROUTERS)
        reported[router] = generator.choice(snapshots[-5:]).values()
        merge_entries(link_state, router, reported[router], now_s)
        previous_routers = answering_routers
        answering_routers = set(generator.sample(ROUTERS, generator.randint(1, 4)))
        link_state.set_answering_routers(answering_routers)
        if answering_routers != previous_routers and generator.random() < 0.7:
            expected = LinkStateDatabase(RING)
            for each in answering_routers:
                expected.merge_advertisements(reported.get(each, ()))
            assert link_state.database.advertisements == expected.advertisements

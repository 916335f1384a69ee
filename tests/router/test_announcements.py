"""A controller's generations are bounded where they enter the network, and at each neighbour."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_ADVERTISEMENT_BYTES, MAX_SITE_COUNT
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import (
    NONCE_BITS,
    Generation,
    LinkAdvertisement,
    LinkStateUpdate,
    Refusal,
)
from geltrun.model.settings import ClusterSettings
from geltrun.protocols.rpc.control_messages import decode_request, encode_request
from geltrun.protocols.rpc.forwarding_messages import decode_link_state, encode_link_state
from geltrun.router.announcements import (
    GENERATION_BURST_COUNT,
    GENERATION_INTERVAL_S,
    AnnouncementRate,
)
from geltrun.router.flooding import Flooder
from geltrun.router.sequencer import Sequencer
from tests.router.test_core import CONFIG, FENCE, send_request, start_planned_router

OWN_ROUTER = CONFIG.router
FOREIGN_ROUTER = CONFIG.network.find_slice_routers(1)[0]


def announce_generation(router, generation, now_s=0.0):
    fence = replace(FENCE, generation=generation, announce_until_s=now_s + 3)
    return send_request(router, fence, now_s)


@pytest.mark.parametrize(
    "generation",
    [
        Generation(0, 5, 1200.0, (OWN_ROUTER, OWN_ROUTER)),
        Generation(0, 5, 1200.0, (FOREIGN_ROUTER,)),
        Generation(0, 5, 1200.0, (MAX_SITE_COUNT,)),
        Generation(0, 1 << NONCE_BITS, 1200.0, (OWN_ROUTER,)),
        Generation(0, 1 << NONCE_BITS, 1200.0),
    ],
    ids=[
        "repeated router",
        "foreign router",
        "no router",
        "foreign round",
        "the same without routers",
    ],
)
def test_generation_with_a_value_of_another_slice_is_not_flooded(generation):
    router = start_planned_router()
    assert announce_generation(router, generation).refusal is Refusal.MALFORMED
    assert 0 not in router.synchronizer.database.generations
    assert announce_generation(router, Generation(0, 5, 1200.0, (OWN_ROUTER,))).refusal is None


def test_repeated_generation_cannot_change_its_routers():
    router, generation = start_planned_router(), Generation(0, 5, 1200.0, (OWN_ROUTER,))
    announce_generation(router, generation)
    announce_generation(router, replace(generation, revoked_sites=(OWN_ROUTER, 4000)))
    assert router.synchronizer.database.generations[0].revoked_sites == (OWN_ROUTER,)


def test_long_revocation_list_is_refused_before_it_is_decoded():
    generation = Generation(0, 5, 1200.0, (0,) * (MAX_SITE_COUNT + 1))
    with pytest.raises(InputError, match="5,001 revoked routers"):
        decode_request(encode_request(replace(FENCE, generation=generation)))


def test_oversized_advertisement_of_a_neighbour_is_skipped():
    generation = Generation(0, 5, 1200.0, (0,) * MAX_ADVERTISEMENT_BYTES)
    links = LinkAdvertisement(1, 1, (0,))
    update = decode_link_state(encode_link_state(LinkStateUpdate((generation, links))))
    assert update.advertisements == (links,)


def test_expired_generation_is_flooded_without_the_routers_of_other_slices():
    router = start_planned_router()
    generation = Generation(0, 5, -1.0, tuple(sorted([OWN_ROUTER, FOREIGN_ROUTER])))
    assert announce_generation(router, generation).refusal is None
    assert router.synchronizer.database.generations[0].revoked_sites == (OWN_ROUTER,)


def measure_announcement(router, generation, now_s):
    """Return when a sequencer, which is woken only at its deadlines, floods ``generation``."""
    clock = SimpleNamespace(read_time=lambda: now_s)
    sequencer = Sequencer(router, clock, has_share_agent=False)
    fence = replace(FENCE, generation=generation, announce_until_s=now_s + 3)
    sequencer.submit_request(fence, lambda _: None)
    while not sequencer.advance(now_s).record:
        now_s = sequencer.get_next_deadline()
    assert router.synchronizer.database.generations[0] == generation
    return now_s


def test_campaign_loop_floods_one_generation_per_interval():
    router, times_s = start_planned_router(), [0.0]
    for index in range(1, GENERATION_BURST_COUNT + 4):
        times_s.append(measure_announcement(router, Generation(0, index, 1200.0), times_s[-1]))
    expected_s = [0.0] * GENERATION_BURST_COUNT + [GENERATION_INTERVAL_S * n for n in (1, 2, 3)]
    assert times_s[1:] == pytest.approx(expected_s)


def test_generations_from_other_routers_of_the_slice_count_toward_the_rate():
    router, generation = start_planned_router(), Generation(0, 99, 1200.0)
    for index in range(1, 50):
        router.receive_advertisements([Generation(0, index, 1200.0)], 0.0)
    assert measure_announcement(router, generation, 0.0) == GENERATION_INTERVAL_S


@pytest.mark.parametrize("routers", [(1, 1), (-1,), (MAX_SITE_COUNT,), (2, 1)])
def test_database_ignores_a_generation_with_invalid_routers(routers):
    database = LinkStateDatabase(CONFIG.network.topology)
    assert not database.merge_advertisements([Generation(0, 5, 1200.0, routers)])


def test_routers_agree_on_one_list_for_a_generation_that_was_announced_with_two():
    """Otherwise a heal would await the echo of a router that does not count itself as revoked."""
    lower, higher = (Generation(0, 5, 1200.0, (router,)) for router in (1, 2))
    flooder = Flooder(0, database := LinkStateDatabase(CONFIG.network.topology))
    flooder.set_neighbours([1])
    flooder.merge_advertisements([lower])
    flooder.merge_advertisements([higher])
    flooder.receive_advertisements(1, [lower], 0.0)
    assert database.generations[0].revoked_sites == (2,)
    assert [each.revoked_sites for each in flooder.take_backlog(1)] == [(2,)]


def test_backward_step_of_the_clock_uses_no_announcement():
    rate = AnnouncementRate(ClusterSettings())
    rate.record_generation(Generation(0, 1), 1000.0)
    for index in range(2, GENERATION_BURST_COUNT + 1):
        assert rate.get_ready_time() <= 0
        rate.record_generation(Generation(0, index), 0.0)
    assert rate.get_ready_time() == GENERATION_INTERVAL_S

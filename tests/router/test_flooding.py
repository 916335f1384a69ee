import itertools
import math

import numpy as np
import pytest

from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.intent import SHARE_MODE_KEY, IntentRecord, Version
from geltrun.model.link_state import MAX_SEQUENCE, LinkStateDatabase
from geltrun.model.messages import Generation, GrantReset, LinkAdvertisement, ShareRecord
from geltrun.router.flooding import (
    BACKOFF_DOUBLING_COUNT,
    MAX_MERGE_INTERVAL_S,
    MAX_SEND_INTERVAL_S,
    OVERLOAD_EXPONENT,
    QUIET_TIME_S,
    REPAIR_DELAY_S,
    ROOT_INTERVAL_COUNT,
    SERIES_REPAIR_FACTOR,
    Flooder,
    find_tree_neighbours,
)
from geltrun.router.overload import MAX_OVERLOAD_RATIO
from geltrun.router.shares.flooded import RecordKind
from tests.topologies import build_topology

# Links 0 and 1 form one bundle.
TOPOLOGY = build_topology([(0, 1, 100, 1), (0, 1, 100, 1), (1, 2, 100, 1)])
STORM = [Generation(0, generation_id) for generation_id in range(1, 50)]
# The flooding tree has the bundles of the root, site 0.
MESH = build_topology([(low, high, 100, 1) for high in range(5) for low in range(high)])


def build_flooder(topology=TOPOLOGY, site=1):
    database = LinkStateDatabase(topology)
    flooder = Flooder(site, database)
    flooder.set_neighbours(topology.arc_head[topology.find_outgoing_arcs(site)].tolist())
    return flooder, database


def start_storm():
    """Return the flooder, and the advertisements that it has merged."""
    (flooder, _), merged = build_flooder(), []
    for index, advertisement in enumerate(STORM):
        flooder.receive_advertisements(2, [advertisement], 100.0)
        flooder.merge_advertisements(batch := flooder.take_batch(100 + index * 1e-4))
        merged += batch
    return flooder, merged


def take_updates(flooder, now_s):
    return {each: flooder.take_backlog(each) for each in flooder.take_receivers(now_s)}


def test_a_storm_is_merged_in_batches_that_keep_the_newest_version():
    flooder, merged = start_storm()
    assert merged == STORM[:1]
    flooder.merge_advertisements(batch := flooder.take_batch(flooder.get_merge_deadline()))
    assert batch == STORM[-1:]
    flooder.receive_advertisements(0, STORM, 0.0)
    assert flooder.get_merge_deadline() == math.inf


def test_an_advertisement_is_forwarded_once_and_before_it_is_merged():
    flooder, _ = start_storm()
    assert take_updates(flooder, 100.005) == {0: STORM[-1:]}
    flooder.merge_advertisements(flooder.take_batch(101.0))
    assert not take_updates(flooder, 102.0)


@pytest.mark.parametrize(
    "urgent", [LinkAdvertisement(0, 1, (0,)), IntentRecord(SHARE_MODE_KEY, Version(1))]
)
@pytest.mark.parametrize("overload_ratio", [1, MAX_OVERLOAD_RATIO])
def test_a_partial_failure_or_a_command_is_never_delayed(urgent, overload_ratio):
    flooder, _ = start_storm()
    flooder.overload_ratio = overload_ratio
    flooder.receive_advertisements(0, [LinkAdvertisement(1, 1, (0, 1, 99))], 0.0)
    assert not flooder.take_batch(100.01)
    take_updates(flooder, 100.01)
    flooder.receive_advertisements(0, [urgent], 0.0)
    assert urgent in flooder.take_batch(100.01)
    assert take_updates(flooder, 100.01) == {0: [], 2: [urgent]}


def test_a_backward_clock_step_delays_a_batch_by_one_interval():
    flooder, _ = start_storm()
    assert not flooder.take_batch(90.0)
    assert flooder.take_batch(90.0 + MAX_MERGE_INTERVAL_S)


def test_a_backward_clock_step_delays_a_heal_by_one_quiet_time():
    flooder, _ = build_flooder()
    flooder.merge_advertisements([LinkAdvertisement(0, 1, (0,)), LinkAdvertisement(2, 1, (2,))])
    flooder.receive_advertisements(2, [LinkAdvertisement(2, 2, ())], 100.0)
    assert not flooder.take_batch(50.0)
    assert flooder.take_batch(50.0 + QUIET_TIME_S)


@pytest.mark.parametrize("factor", [1, 3, 12])
def test_an_overloaded_router_merges_less_often(factor):
    (flooder, _), batch_count = build_flooder(), 0
    flooder.overload_ratio = factor ** (1 / OVERLOAD_EXPONENT)
    for index in range(10_000):
        flooder.receive_advertisements(2, [Generation(0, index + 1)], index / 1000)
        batch_count += bool(flooder.take_batch(index / 1000))
    expected_count = BACKOFF_DOUBLING_COUNT + 10 / (factor * MAX_MERGE_INTERVAL_S)
    assert batch_count == pytest.approx(expected_count, abs=1)


def test_other_neighbours_later_get_what_they_have_not_sent():
    (flooder, _), advertisement = build_flooder(MESH, 1), Generation(0, 1)
    flooder.receive_advertisements(2, [advertisement], 0.0)
    assert take_updates(flooder, 0.0) == {0: [advertisement]}
    flooder.receive_advertisements(3, [advertisement], 0.0)
    assert flooder.get_send_deadline() == REPAIR_DELAY_S
    assert take_updates(flooder, REPAIR_DELAY_S) == {4: [advertisement]}


def test_an_isolated_failure_reaches_all_neighbours_with_what_preceded_it():
    flooder, _ = build_flooder(MESH, 1)
    advertisements = [Generation(0, 1), LinkAdvertisement(0, 1, (0,))]
    flooder.receive_advertisements(2, advertisements[:1], 0.0)
    take_updates(flooder, 0.0)
    flooder.receive_advertisements(0, advertisements[1:], 0.0)
    expected = {2: advertisements[1:], 3: advertisements, 4: advertisements}
    assert take_updates(flooder, 0.1) == expected


def test_in_a_storm_only_the_root_starts_batches_down_the_tree():
    def count_updates(site, sender, receiver):
        (flooder, _), update_count = build_flooder(tree, site), 0
        for index in range(10_000):
            if index % 10 == 0:
                flooder.receive_advertisements(sender, [Generation(0, index + 1)], index / 1000)
            update_count += receiver in take_updates(flooder, index / 1000)
        return update_count

    # Router 0 is the root, and router 1 has the children 5 and 6.
    tree = build_topology(
        [(0, site, 100, 1) for site in range(1, 5)] + [(1, 5, 100, 1), (1, 6, 100, 1)]
    )
    batch_count = 10 / (ROOT_INTERVAL_COUNT * MAX_SEND_INTERVAL_S)
    assert count_updates(0, sender=1, receiver=2) == pytest.approx(batch_count, abs=3)
    assert count_updates(1, sender=5, receiver=6) == pytest.approx(batch_count / 2, abs=3)
    assert count_updates(1, sender=0, receiver=6) == 1000


def test_a_latent_advertisement_is_merged_once_a_heal_awaits_it():
    flooder, _ = build_flooder()
    flooder.merge_advertisements([LinkAdvertisement(1, 1, (2,))])
    flooder.receive_advertisements(2, [echo := LinkAdvertisement(2, 1, (2,), (7,))], 100.0)
    assert not flooder.take_batch(101.0)
    flooder.awaits_advertisements = True
    assert flooder.take_batch(101.0) == [echo]
    assert flooder.get_merge_deadline() == math.inf


def test_an_echo_soon_reaches_a_neighbour_that_holds_its_links_down():
    flooder, _ = build_flooder(MESH, 1)
    flooder.merge_advertisements([LinkAdvertisement(2, 1, tuple(MESH.find_router_links(2)))])
    take_updates(flooder, 0.0)
    flooder.receive_advertisements(0, [echo := LinkAdvertisement(3, 1, (), (7,))], 10.0)
    take_updates(flooder, 10.0)
    assert take_updates(flooder, 10.0 + REPAIR_DELAY_S) == {2: [echo]}


def test_an_echo_is_sent_only_over_the_tree():
    flooder, _ = build_flooder(MESH, 1)
    flooder.merge_advertisements([echo := LinkAdvertisement(1, 1, (), (7,))])
    assert take_updates(flooder, 0.0) == {0: [echo]}
    assert not take_updates(flooder, 2 * REPAIR_DELAY_S)


@pytest.mark.parametrize("down_fraction", [0.0, 0.3, 0.8])
def test_the_flooding_tree_is_sparse_and_connects_every_component(down_fraction):
    topology = generate_scenario("small").topology
    is_down = np.random.default_rng(0).random(topology.arc_count // 2) < down_fraction
    down_links = np.flatnonzero(is_down[topology.link_bundle]).tolist()
    sites, is_live = range(topology.site_count), topology.find_connecting_arcs(down_links)
    database = LinkStateDatabase(topology)
    database.merge_advertisements(LinkAdvertisement(site, 1, tuple(down_links)) for site in sites)
    trees = [find_tree_neighbours(database, site) for site in sites]
    neighbours = [{tree.parent, *tree.children} for tree in trees]
    arcs = zip(topology.arc_tail, topology.arc_head, strict=True)
    is_flooded = np.array([head in neighbours[tail] for tail, head in arcs]) & is_live
    assert is_flooded.sum() <= 2 * topology.site_count
    for site in sites:
        expected = topology.find_reachable_routers([site], is_live)
        assert np.array_equal(topology.find_reachable_routers([site], is_flooded), expected)


@pytest.mark.parametrize(("gap_s", "expected_count"), [(0.5, 12), (0.04, 1), (0.09, 2)])
def test_heals_that_follow_each_other_cost_few_merges(gap_s, expected_count):
    star = build_topology([(0, site, 100, 1) for site in range(1, 14)])
    (flooder, _), batch_count = build_flooder(star, 13), 0
    flooder.merge_advertisements([LinkAdvertisement(0, 0, tuple(range(12)))])
    for index in range(12):
        heal = LinkAdvertisement(0, index + 1, tuple(range(index + 1, 12)))
        flooder.receive_advertisements(0, [heal], index * gap_s)
        if (deadline_s := flooder.get_merge_deadline()) < (index + 1) * gap_s or index == 11:
            batch_count += bool(flooder.take_batch(deadline_s))
    assert batch_count == expected_count


def test_the_echo_of_a_revoked_router_behind_a_held_link_is_forwarded_promptly():
    """In the chain 0 - 1 - 2 - 3, router 0 holds its link down until router 3 has echoed."""
    chain = build_topology([(router, router + 1, 100, 1) for router in range(3)])
    flooder, _ = build_flooder(chain)
    flooder.merge_advertisements([Generation(0, 7, 1e9, (2, 3)), LinkAdvertisement(2, 1, (2,))])
    take_updates(flooder, 0.0)
    take_updates(flooder, 50.0)
    echo = LinkAdvertisement(3, 1, (2,), (7,))
    flooder.receive_advertisements(2, [echo], 100.0)
    assert any(echo in take_updates(flooder, now_s).get(0, ()) for now_s in (100.0, 100.5, 101.0))


def test_a_copy_of_grants_follows_the_tree_and_overtakes_nothing():
    flooder, _ = build_flooder(MESH, 1)
    earlier, copy = Generation(0, 1), ShareRecord(1, RecordKind.COPY, 1, b"grants")
    flooder.merge_advertisements([earlier, copy])
    assert take_updates(flooder, 0.0) == {0: [earlier, copy]}
    assert take_updates(flooder, 1.0) == {site: [earlier] for site in (2, 3, 4)}
    assert flooder.get_send_deadline() == math.inf
    flooder.reset_backlog(2)
    assert flooder.take_backlog(2) == [earlier]


def test_a_copy_of_grants_reaches_a_new_neighbour_of_the_tree():
    flooder, database = build_flooder(MESH, 1)
    flooder.merge_advertisements([copy := ShareRecord(1, RecordKind.COPY, 1, b"grants")])
    take_updates(flooder, 0.0)
    flooder.merge_advertisements([LinkAdvertisement(1, 1, (0,))])
    parent = find_tree_neighbours(database, 1).parent
    assert parent != 0
    assert [n for n, entries in take_updates(flooder, 0.1).items() if copy in entries] == [parent]


def test_an_invalid_version_does_not_remove_a_valid_one_from_the_backlog():
    flooder, _ = build_flooder()
    flooder.merge_advertisements([entry := LinkAdvertisement(1, 1, ())])
    flooder.receive_advertisements(0, [LinkAdvertisement(1, MAX_SEQUENCE + 1, ())], 0.0)
    assert flooder.take_backlog(0) == [entry]


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_a_batch_has_the_highest_priority_of_its_advertisements(order):
    flooder, _ = build_flooder()
    flooder.merge_advertisements([LinkAdvertisement(0, 0, ())])
    flooder.receive_advertisements(2, [Generation(0, 1)], 0.0)
    flooder.take_batch(0.0)
    entries = Generation(0, 2), LinkAdvertisement(2, 1, (2,)), LinkAdvertisement(0, 1, (0,))
    flooder.receive_advertisements(2, [entries[index] for index in order], 0.0)
    assert flooder.get_merge_deadline() == -math.inf


def test_only_the_heal_of_the_last_down_link_is_merged_at_once():
    flooder, _ = build_flooder(MESH, 1)
    flooder.merge_advertisements([LinkAdvertisement(0, 1, (1,)), LinkAdvertisement(3, 1, (5,))])
    flooder.receive_advertisements(0, [LinkAdvertisement(0, 2, ())], 100.0)
    assert not flooder.take_batch(100.0)
    flooder.receive_advertisements(0, [LinkAdvertisement(3, 2, ())], 100.0)
    assert len(flooder.take_batch(100.0)) == 2


@pytest.mark.parametrize(("held_index", "due_index"), [(0, 1), (1, 0)])
def test_a_neighbours_update_postpones_a_repair_only_to_what_it_lacks(held_index, due_index):
    flooder, _ = build_flooder(MESH, 4)
    times_s, entries = (0.0, 0.1), (Generation(0, 1), Generation(1, 1))
    for now_s, entry in zip(times_s, entries, strict=True):
        flooder.receive_advertisements(0, [entry], now_s)
        take_updates(flooder, now_s)
    flooder.receive_advertisements(1, [entries[held_index]], 0.2)
    due_at_s = times_s[due_index] + 2 * REPAIR_DELAY_S
    assert 1 not in take_updates(flooder, due_at_s - 0.01)
    assert take_updates(flooder, due_at_s)[1] == [entries[due_index]]


@pytest.mark.parametrize("site", [1, 4])
def test_no_advertisement_of_a_series_waits_longer_than_two_repair_delays(site):
    (flooder, _), delays_s, update_count = build_flooder(MESH, site), [], 0
    for tick in range(400):
        if tick % 3 == 0:
            flooder.receive_advertisements(0, [GrantReset(tick % 2, tick / 100)], tick / 100)
            delays_s.append(math.inf)
        if 2 in take_updates(flooder, tick / 100):
            update_count += 1
            delays_s = [min(each, tick / 100 - 0.03 * i) for i, each in enumerate(delays_s)]
    assert max(delays_s[:100]) <= 2 * REPAIR_DELAY_S + 0.011
    assert update_count <= 4 / (SERIES_REPAIR_FACTOR * REPAIR_DELAY_S) + 1


def test_only_the_first_of_a_series_of_failures_is_sent_to_all_neighbours_at_once():
    (flooder, _), broadcast_count = build_flooder(MESH, 4), 0
    for index, now_s in enumerate([0.0, 0.3, 0.6, 0.9, 2.0]):
        for neighbour in range(4):
            flooder.take_backlog(neighbour)
        flooder.receive_advertisements(0, [LinkAdvertisement(0, index + 1, (0,))], now_s)
        broadcast_count += len(take_updates(flooder, now_s)) == 3
    assert broadcast_count == 2


def test_the_revoked_routers_follow_the_current_generations():
    database = LinkStateDatabase(MESH)
    database.merge_advertisements([Generation(0, 1, 9.0, (1, 2)), Generation(1, 1, 9.0, (3,))])
    database.merge_advertisements([Generation(0, 2, 9.0, (2,))])
    assert database.revoked_routers == {2, 3}
    database.discard_generation(database.generations[1])
    assert database.revoked_routers == {2}


def test_the_heal_of_the_last_down_link_waits_for_no_batch_of_generations():
    flooder, _ = build_flooder(MESH, 1)
    flooder.merge_advertisements([LinkAdvertisement(0, 1, (1,))])
    flooder.receive_advertisements(0, [Generation(0, 2)], 100.0)
    flooder.merge_advertisements(flooder.take_batch(100.0))
    flooder.receive_advertisements(0, [Generation(0, 3)], 100.0)
    assert not flooder.take_batch(100.0)
    flooder.receive_advertisements(0, [LinkAdvertisement(0, 2, ())], 100.0)
    assert len(flooder.take_batch(100.0)) == 2

"""The link-state work that one router's restart causes, as the network grows."""

from collections import Counter

import pytest

from geltrun.lab.simulation.flooding import LinkLayer, TransitSpeaker
from geltrun.lab.simulation.scheduler import Scheduler
from geltrun.model.messages import Generation, LinkAdvertisement, LinkStateUpdate
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.router.synchronization import Synchronizer
from tests.topologies import build_topology

SITE = 7


class CountedNetwork(LinkLayer):
    """A ring in which each site has bundles of two links to the sites at ``offsets``."""

    def __init__(self, site_count, offsets):
        bundles = [
            (site, (site + step) % site_count) for site in range(site_count) for step in offsets
        ]
        self.topology = build_topology([(*ends, 100, 1 + sum(ends) % 5) for ends in bundles * 2])
        self.scheduler, self.message_count = Scheduler(0.0), 0
        super().__init__(self.topology, self.scheduler)
        self.start_routers(range(site_count), is_first_start=True)
        self.run_seconds(10)

    def start_routers(self, sites, is_first_start=False):
        def build_speaker(site):
            synchronizer = Synchronizer(self.topology, site, ClusterSettings(), is_first_start)
            return TransitSpeaker(site, synchronizer, self, self.scheduler)

        self.attach_speakers({site: build_speaker(site) for site in sites})

    def run_seconds(self, duration_s):
        self.scheduler.run_until(self.scheduler.now_s + duration_s)

    def _transmit_message(self, sender, receiver, deliver_message):
        self.message_count += 1
        super()._transmit_message(sender, receiver, deliver_message)


@pytest.mark.parametrize("outage_s", [0.0, 20.0])
@pytest.mark.parametrize(
    ("site_count", "offsets"),
    [(30, (1, 2, 5, 11)), (60, (1, 2, 5, 11, 17, 23)), (150, (1, 2, 3, 5, 11, 17, 23, 41, 59))],
)
def test_a_restart_costs_a_bounded_number_of_messages_per_bundle(
    site_count, offsets, outage_s, monkeypatch
):
    def count_merge(synchronizer, advertisements):
        if synchronizer is network.speakers[distant_site].synchronizer and advertisements:
            counts["distant merges"] += 1
        for entry in advertisements:
            if synchronizer is network.speakers[entry.origin].synchronizer:
                originated.add(entry)
        merge_advertisements(synchronizer, advertisements)

    network, counts, originated = CountedNetwork(site_count, offsets), Counter(), set()
    neighbours = set(network.speakers[SITE].synchronizer.bundles)
    distant_site = max(set(range(site_count)) - neighbours - {SITE})
    network.detach_speaker(SITE)
    network.run_seconds(outage_s)
    network.message_count, merge_advertisements = 0, Synchronizer.merge_advertisements
    monkeypatch.setattr(Synchronizer, "merge_advertisements", count_merge)
    network.start_routers([SITE])
    network.run_seconds(20)
    for speaker in network.speakers.values():
        assert not speaker.synchronizer.database.link_state.down_links
    origin_counts = Counter(entry.origin for entry in originated)
    assert origin_counts.keys() == {SITE} | (neighbours if outage_s else set())
    assert origin_counts.pop(SITE) <= 2 and set(origin_counts.values()) <= {1}
    assert counts["distant merges"] == 1
    # Sending each advertisement on each arc would take 2 messages per bundle and origin.
    messages_per_site = 8 if outage_s else 4
    bundle_count = network.topology.arc_count // 2
    assert network.message_count <= bundle_count + messages_per_site * site_count


@pytest.mark.parametrize("site_count", [40, 160])
def test_the_return_of_a_revoked_quarter_costs_a_bounded_number_of_messages_per_bundle(site_count):
    network, region = CountedNetwork(site_count, (1, 2, 5, 11)), range(site_count // 4)
    for site in region:
        network.detach_speaker(site)
    network.run_seconds(5)
    generation = Generation(0, 1, 1000.0, tuple(region))
    network.speakers[site_count // 2].originate_advertisements([generation])
    network.run_seconds(15)
    network.message_count = 0
    for site in region:
        network.start_routers([site])
        network.run_seconds(1 / len(region))
    network.run_seconds(1.5)
    for speaker in network.speakers.values():
        assert speaker.synchronizer.has_joined
        assert not speaker.synchronizer.database.link_state.down_links
    network.run_seconds(20)
    assert network.message_count <= 12 * network.topology.arc_count // 2


def test_only_the_routers_at_the_edge_of_a_cut_echo_a_generation():
    network = CountedNetwork(30, (1, 2))
    network.set_link_failure(20, True)
    network.detach_speaker(SITE)
    network.run_seconds(5)
    network.speakers[0].originate_advertisements([Generation(0, 1, 1000.0, (SITE,))])
    network.run_seconds(1)
    database = network.speakers[0].synchronizer.database
    assert database.get_link_advertisement(10).down_links == (20,)
    origins = [site for site in range(30) if database.get_link_advertisement(site).generation_ids]
    assert origins == [SITE - 2, SITE - 1, SITE + 1, SITE + 2]


@pytest.mark.parametrize(
    ("cpu_slowdown", "is_neighbour_starting", "expected_s"),
    [(1.0, True, 1.0), (5.0, True, 5.0), (500.0, True, 10.0), (5.0, False, 1.0)],
)
def test_only_a_group_that_waits_for_cpus_waits_longer_for_its_members(
    cpu_slowdown, is_neighbour_starting, expected_s
):
    topology = build_topology([(0, 1, 100, 1), (0, 2, 100, 1)])
    synchronizer = Synchronizer(topology, 0, ClusterSettings(), is_first_start=False)
    synchronizer.set_cpu_slowdown(cpu_slowdown)
    response = LinkStateUpdate(record_sequence=int(not is_neighbour_starting), clock_s=100.0)
    synchronizer.record_response(1, response, 0.0, 100.0)
    synchronizer.advance(100.0 + expected_s - 0.01)
    assert synchronizer.is_starting
    synchronizer.advance(100.0 + expected_s)
    assert synchronizer.is_synchronized


@pytest.mark.parametrize(("is_reported_down", "later_slowdown"), [(True, 10.0), (False, 1.0)])
def test_a_group_waits_only_while_cpus_are_scarce_and_a_member_may_be_starting(
    is_reported_down, later_slowdown
):
    topology = build_topology([(0, 1, 100, 1), (0, 2, 100, 1), (2, 3, 100, 1)])
    synchronizer = Synchronizer(topology, 0, ClusterSettings(), is_first_start=False)
    synchronizer.set_cpu_slowdown(10.0)
    synchronizer.record_response(1, LinkStateUpdate(record_sequence=0, clock_s=100.0), 0.0, 100.0)
    synchronizer.merge_advertisements([LinkAdvertisement(3, 1, (2,) * is_reported_down)])
    synchronizer.set_cpu_slowdown(later_slowdown)
    synchronizer.advance(101.0)
    assert synchronizer.is_synchronized


def test_a_response_can_end_the_wait_for_a_starting_neighbour():
    topology = build_topology([(0, 1, 100, 1), (0, 2, 100, 1)])
    synchronizer = Synchronizer(topology, 0, ClusterSettings(), is_first_start=False)
    synchronizer.merge_advertisements([LinkAdvertisement(1, 1, (0,))])
    starting = LinkStateUpdate(record_sequence=0, clock_s=100.0)
    synchronized = LinkStateUpdate(clock_s=100.0)
    synchronizer.record_update(2, starting, 100.0)
    for neighbour, response in (1, synchronized), (2, starting):
        synchronizer.record_response(neighbour, response, 0.0, 100.0)
    synchronizer.advance(100.0)
    synchronizer.merge_advertisements([LinkAdvertisement(1, 2, ())])
    synchronizer.advance(100.0)
    assert synchronizer.is_synchronized and not synchronizer.has_joined
    synchronizer.record_response(2, synchronized, 0.0, 100.0)
    synchronizer.advance(100.0)
    assert synchronizer.has_joined


def test_neighbours_that_restart_in_turn_do_not_wait_for_each_other():
    """Each ends its start while the other is synchronized and advertises their bundle as down."""
    network = CountedNetwork(30, (1, 2, 5, 11))
    for site in SITE, SITE + 1, SITE + 2:
        network.detach_speaker(site)
    network.run_seconds(5)
    network.start_routers([SITE + 1])
    network.run_seconds(5)
    network.start_routers([SITE])
    while not network.speakers[SITE].synchronizer.is_synchronized:
        network.run_seconds(0.001)
    network.detach_speaker(SITE + 1)
    network.start_routers([SITE + 1])
    network.run_seconds(3)
    assert all(network.speakers[site].synchronizer.has_joined for site in (SITE, SITE + 1))


@pytest.mark.parametrize(
    ("advertisements", "is_awaited"),
    [
        ([], True),
        ([LinkAdvertisement(1, 1, (3,))], True),
        ([LinkAdvertisement(1, 1, (3,)), LinkAdvertisement(2, 1, (4,))], False),
    ],
)
def test_a_start_does_not_wait_for_a_neighbour_that_all_others_have_lost(
    advertisements, is_awaited
):
    ends = (0, 1), (0, 2), (0, 3), (1, 3), (2, 3)
    topology = build_topology([(*each, 100, 1) for each in ends])
    synchronizer = Synchronizer(topology, 0, ClusterSettings(), is_first_start=False)
    synchronizer.merge_advertisements(advertisements)
    for neighbour in 1, 2:
        synchronizer.record_response(neighbour, LinkStateUpdate(clock_s=100.0), 0.0, 100.0)
    synchronizer.advance(100.0)
    assert synchronizer.is_starting == is_awaited
    assert (2 in synchronizer.down_links) != is_awaited


def cut_off_region(network, region):
    ends = enumerate(zip(network.topology.link_source, network.topology.link_target, strict=True))
    links = [link for link, (source, target) in ends if (source in region) != (target in region)]
    for link in links:
        network.set_link_failure(link, True)
    network.run_seconds(20)
    return links


def test_no_bundle_of_a_large_cut_comes_up_while_the_others_follow():
    network = CountedNetwork(60, (1, 2, 5, 11))
    links, database = cut_off_region(network, range(15)), network.speakers[40].synchronizer.database
    links.sort(key=network.topology.link_bundle.item)
    for index, link in enumerate(links):
        network.set_link_failure(link, False)
        network.run_seconds(0.02 * (index % 2))
        assert index > 0.8 * len(links) or database.link_state.down_links == set(links)
    network.run_seconds(1)
    assert not any(s.synchronizer.database.link_state.down_links for s in network.speakers.values())


def test_one_link_of_a_large_cut_comes_up_although_the_others_stay_down():
    network = CountedNetwork(60, (1, 2, 5, 11))
    links, database = cut_off_region(network, range(15)), network.speakers[40].synchronizer.database
    bundle = network.topology.find_bundle_links(network.topology.link_bundle[links[0]])
    for link in bundle:
        network.set_link_failure(link, False)
    network.run_seconds(1.5)
    assert database.link_state.down_links == set(links) - set(bundle)


def start_revoked_region():
    network, region = CountedNetwork(120, (1, 2, 5, 11)), range(30)
    for site in region:
        network.detach_speaker(site)
    network.run_seconds(5)
    network.speakers[60].originate_advertisements([Generation(0, 1, 1000.0, tuple(region))])
    network.run_seconds(15)
    network.start_routers(region)
    for site in region:
        network.speakers[site].synchronizer.is_member = False
    return network, region


def test_a_router_that_has_joined_the_generation_since_does_not_wait_behind_a_large_cut():
    network, region = start_revoked_region()
    network.run_seconds(5)
    for site in region:
        network.speakers[site].synchronizer.is_member = True
    cut_off_region(network, region)
    network.detach_speaker(15, keeps_signal=True)
    network.start_routers([15])
    network.run_seconds(0.5)
    assert network.speakers[15].synchronizer.database.generations
    assert network.speakers[15].synchronizer.has_joined


def test_a_revoked_router_inside_a_large_region_joins_only_once_the_region_is_connected():
    network, region = start_revoked_region()
    inner = network.speakers[15].synchronizer
    assert set(inner.bundles) <= set(region)
    for _ in range(300):
        network.run_seconds(0.01)
        assert not inner.has_joined or inner.database.find_reachable_routers(15)[60]
    assert inner.has_joined


@pytest.mark.parametrize("evidence", ["update", "generation"])
def test_on_scarce_cpus_a_start_awaits_a_lost_neighbour_that_may_be_returning(evidence):
    topology = build_topology([(0, 1, 100, 1), (0, 2, 100, 1), (2, 3, 100, 1)])
    synchronizer = Synchronizer(topology, 0, ClusterSettings(), is_first_start=False)
    synchronizer.set_cpu_slowdown(5.0)
    synchronizer.merge_advertisements([LinkAdvertisement(3, 1, (2,))])
    starting = LinkStateUpdate(record_sequence=0, clock_s=100.0)
    if evidence == "update":
        synchronizer.record_update(2, starting, 100.0)
    else:
        synchronizer.merge_advertisements([Generation(0, 1, 1000.0, (0, 1, 2))])
    synchronizer.record_response(1, starting, 0.0, 100.0)
    synchronizer.advance(104.9)
    assert synchronizer.is_starting
    synchronizer.advance(105.0)
    assert synchronizer.is_synchronized


@pytest.mark.parametrize("is_neighbour_starting", [False, True])
def test_a_starting_router_advertises_a_hold_only_beside_a_starting_neighbour(
    is_neighbour_starting,
):
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1), (2, 3, 100, 1)])
    settings = ClusterSettings(share_mode=ShareMode.DYNAMIC)
    synchronizer = Synchronizer(topology, 1, settings, is_first_start=False)
    synchronizer.merge_advertisements([LinkAdvertisement(2, 1, (1,))])
    synchronizer.advance(100.0)
    update = LinkStateUpdate(record_sequence=int(not is_neighbour_starting), clock_s=100.0)
    synchronizer.record_update(2, update, 100.0)
    if synchronizer.get_next_deadline() <= 100.0:
        synchronizer.advance(100.0)
    assert (
        synchronizer.database.get_link_advertisement(1).down_links == (1,) * is_neighbour_starting
    )
    for neighbour in 0, 2:
        synchronizer.record_response(neighbour, LinkStateUpdate(clock_s=100.1), 0.0, 100.1)
    synchronizer.advance(100.1)
    assert synchronizer.is_synchronized and synchronizer.down_links == {1}


@pytest.mark.parametrize(("pending_count", "is_merged"), [(0, True), (3, True), (4, False)])
def test_a_heal_is_merged_once_few_links_are_up_at_only_one_end(pending_count, is_merged):
    """Router 1 has a link to router 0, which merges, and to each of the routers 2 to 7."""
    topology = build_topology([(1, router, 100, 1) for router in (0, *range(2, 8))])
    synchronizer = Synchronizer(topology, 0, ClusterSettings(), is_first_start=True)
    far_ends = [LinkAdvertisement(router, 1, (router - 1,)) for router in range(2, 8)]
    synchronizer.merge_advertisements([LinkAdvertisement(1, 1, tuple(range(1, 7))), *far_ends])
    heals = [LinkAdvertisement(router, 3, ()) for router in range(2 + pending_count, 7)]
    flooder = synchronizer.flooder
    flooder.receive_advertisements(1, [LinkAdvertisement(1, 2, (6,)), *heals], 100.0)
    assert bool(flooder.take_batch(flooder.get_merge_deadline())) == is_merged
    assert is_merged or flooder.take_batch(flooder.get_merge_deadline())


def test_the_echoes_of_a_large_group_reach_a_distant_router_only_with_its_links():
    network, _ = start_revoked_region()
    database = network.speakers[75].synchronizer.database
    for _ in range(300):
        network.run_seconds(0.01)
        has_echo = bool(database.get_link_advertisement(15).generation_ids)
        assert has_echo == database.find_reachable_routers(75)[15]
    assert has_echo


def start_first_of_revoked_chain(chain_length):
    """Router 1 is the chain's end. Only its neighbour 0, the hub of the larger side, responds."""
    chain = [(router, router + 1) for router in range(chain_length)]
    spokes = [(0, router) for router in range(chain_length + 1, 3 * chain_length)]
    topology = build_topology([(*ends, 100, 1) for ends in chain + spokes])
    synchronizer = Synchronizer(topology, 1, ClusterSettings(), is_first_start=False)
    synchronizer.is_member = False
    synchronizer.set_cpu_slowdown(5.0)
    generation = Generation(0, 1, 1000.0, tuple(range(1, chain_length + 1)))
    synchronizer.merge_advertisements([generation, LinkAdvertisement(0, 1, (0,), (1,))])
    synchronizer.advance(100.0)
    synchronizer.record_response(0, LinkStateUpdate(clock_s=100.0), 0.0, 100.0)
    return synchronizer


@pytest.mark.parametrize(("chain_length", "is_awaited"), [(15, False), (16, True)])
def test_on_scarce_cpus_the_first_router_of_a_large_group_awaits_the_others(
    chain_length, is_awaited
):
    synchronizer = start_first_of_revoked_chain(chain_length)
    synchronizer.advance(104.9)
    assert synchronizer.is_starting == is_awaited


def test_an_island_of_a_large_group_joins_only_after_the_timeout_for_echoes():
    synchronizer = start_first_of_revoked_chain(16)
    synchronizer.advance(105.0)
    synchronizer.advance(116.9)
    assert synchronizer.is_synchronized and not synchronizer.has_joined
    synchronizer.advance(117.0)
    assert synchronizer.has_joined

"""The link-state work that one router's restart causes, as the network grows."""

from collections import Counter

import pytest

from geltrun.lab.simulation.flooding import LinkLayer, TransitSpeaker
from geltrun.lab.simulation.scheduler import Scheduler
from geltrun.model.settings import ClusterSettings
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

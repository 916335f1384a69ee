from geltrun.model.messages import LinkStateUpdate
from geltrun.model.settings import ClusterSettings
from geltrun.router.synchronization import Synchronizer
from tests.topologies import build_topology


def list_advertised_changes(toggle_times_s):
    """Fail and heal one member of a bundle in turn. Return when its advertised state changes."""
    topology = build_topology([(0, 1, 100, 1), (0, 1, 100, 1)])
    synchronizer, failed_links, times_s = (
        Synchronizer(topology, 0, ClusterSettings(), True),
        set(),
        [],
    )
    for now_s in range(1, 600):
        if now_s in toggle_times_s:
            failed_links ^= {0}
            synchronizer.set_failed_links(failed_links)
        if now_s in toggle_times_s or now_s >= synchronizer.get_next_deadline():
            synchronizer.advance(now_s)
        if any(synchronizer.take_updates(now_s).values()):
            times_s.append(now_s)
            synchronizer.record_update(1, LinkStateUpdate(clock_s=now_s), now_s)  # It floods too.
    return times_s


def test_failures_and_heals_that_are_far_apart_are_advertised_at_once():
    times_s = [10, 11, 100, 101, 200, 201, 300, 301]
    assert list_advertised_changes(times_s) == times_s


def test_a_flapping_link_stays_down_until_it_has_been_stable():
    assert list_advertised_changes(range(10, 110)) == [10, 11, 12, 13, 14, 169]

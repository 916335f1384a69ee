import math

from geltrun.model.messages import LinkAdvertisement
from geltrun.router.throttle import MERGE_BURST_COUNT, MERGE_INTERVAL_S, AdvertisementThrottle
from tests.topologies import build_topology

# Links 0 and 1 form one bundle.
TOPOLOGY = build_topology([(0, 1, 100, 1), (0, 1, 100, 1), (1, 2, 100, 1)])
STORM = [LinkAdvertisement(2, sequence, (2,)) for sequence in range(50)]


def start_storm():
    throttle, merged = AdvertisementThrottle(TOPOLOGY), []
    for index, advertisement in enumerate(STORM):
        throttle.add_advertisements([advertisement], merged)
        merged += throttle.take_batch(100 + index * 1e-4)
    return throttle, merged


def test_a_storm_is_merged_in_batches_and_nothing_is_lost():
    throttle, merged = start_storm()
    assert merged == STORM[:MERGE_BURST_COUNT]
    assert throttle.take_batch(throttle.get_next_deadline()) == set(STORM[MERGE_BURST_COUNT:])
    throttle.add_advertisements(STORM, STORM)
    assert throttle.get_next_deadline() == math.inf


def test_the_failure_of_part_of_a_bundle_is_never_delayed():
    throttle, merged = start_storm()
    throttle.add_advertisements([LinkAdvertisement(1, 1, (0, 1, 99))], merged)
    assert not throttle.take_batch(100.01)
    partial_failure = LinkAdvertisement(0, 1, (0,))
    throttle.add_advertisements([partial_failure], merged)
    assert partial_failure in throttle.take_batch(100.01)


def test_a_backward_clock_step_delays_a_batch_by_one_interval():
    throttle, _ = start_storm()
    assert not throttle.take_batch(90.0)
    assert throttle.take_batch(90.0 + MERGE_INTERVAL_S)

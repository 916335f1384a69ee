import math

import pytest
from geltrun.router.throttle import MERGE_BURST_COUNT, MERGE_INTERVAL_S, AdvertisementThrottle

from geltrun.model.intent import SHARE_MODE_KEY, IntentRecord, Version
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LinkAdvertisement
from tests.topologies import build_topology

# Links 0 and 1 form one bundle.
TOPOLOGY = build_topology([(0, 1, 100, 1), (0, 1, 100, 1), (1, 2, 100, 1)])
STORM = [LinkAdvertisement(2, sequence, (2,)) for sequence in range(50)]


def start_storm():
    """Return the throttle, its database, and the advertisements that it has passed."""
    database = LinkStateDatabase(TOPOLOGY)
    throttle, merged = AdvertisementThrottle(database), []
    for index, advertisement in enumerate(STORM):
        throttle.add_advertisements([advertisement])
        merged += database.merge_advertisements(throttle.take_batch(100 + index * 1e-4))
    return throttle, database, merged


def test_a_storm_is_merged_in_batches_and_nothing_is_lost():
    throttle, database, merged = start_storm()
    assert merged == STORM[:MERGE_BURST_COUNT]
    batch = throttle.take_batch(throttle.get_next_deadline())
    assert database.merge_advertisements(batch) == STORM[MERGE_BURST_COUNT:]
    throttle.add_advertisements(STORM)
    assert throttle.get_next_deadline() == math.inf


@pytest.mark.parametrize(
    "urgent",
    [
        LinkAdvertisement(0, 1, (0,)),
        IntentRecord(SHARE_MODE_KEY, Version(1)),
    ],
)
def test_a_partial_failure_or_a_command_is_never_delayed(urgent):
    throttle, *_ = start_storm()
    throttle.add_advertisements([LinkAdvertisement(1, 1, (0, 1, 99))])
    assert not throttle.take_batch(100.01)
    throttle.add_advertisements([urgent])
    assert urgent in throttle.take_batch(100.01)


def test_a_backward_clock_step_delays_a_batch_by_one_interval():
    throttle, *_ = start_storm()
    assert not throttle.take_batch(90.0)
    assert throttle.take_batch(90.0 + MERGE_INTERVAL_S)


@pytest.mark.parametrize(("is_overloaded", "expected_count"), [(False, 200), (True, 50)])
def test_an_overloaded_router_merges_less_often(is_overloaded, expected_count):
    throttle, batch_count = AdvertisementThrottle(LinkStateDatabase(TOPOLOGY)), 0
    for index in range(1000):
        throttle.add_advertisements([LinkAdvertisement(2, index + 1, (2,))])
        batch_count += bool(throttle.take_batch(index / 100, is_overloaded))
    assert batch_count == pytest.approx(MERGE_BURST_COUNT + expected_count, abs=1)

import pytest

from benchmarks.random_networks import simulate_network


def test_a_network_with_classes_an_idle_site_and_a_shift_carries_95_percent():
    assert min(simulate_network(12103).cycle_ratios) >= 0.95


@pytest.mark.parametrize("seed", [40824, 40967])
def test_a_network_with_classes_and_a_small_segment_depth_carries_95_percent(seed):
    assert min(simulate_network(seed).cycle_ratios) >= 0.95


def test_a_small_network_with_classes_and_bursts_carries_95_percent():
    assert min(simulate_network(42733).cycle_ratios) >= 0.95


@pytest.mark.parametrize("seed", [42547, 42973])
def test_margins_leave_room_in_the_promise_for_a_restart(seed):
    assert min(simulate_network(seed).cycle_ratios) >= 0.95


def test_a_network_with_classes_a_small_segment_depth_and_bursts_carries_95_percent():
    assert min(simulate_network(53680).cycle_ratios) >= 0.95

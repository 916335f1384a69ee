"""A part of ``benchmarks.random_networks``: every cycle carries 95% of central."""

import pytest

from benchmarks.random_networks import simulate_network

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.parametrize("seed", [5, 10, 20, 25, 80, 116, 131, 160, 1042, 2020, 2070, 2080, 2102])
def test_every_cycle_of_a_random_network_keeps_the_throughput_promise(seed):
    result = simulate_network(seed)
    if result.max_utilization > 1 + 1e-6:
        pytest.fail(f"max_utilization is {result.max_utilization}; expected at most 1")
    assert min(result.cycle_ratios) >= 0.95

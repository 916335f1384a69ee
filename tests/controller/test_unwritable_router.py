"""What a router whose writes fail, as on a read-only disk, costs the others of its slice."""

import pytest

from tests.controller.test_generations import fill_disks
from tests.router.shares.test_lending import (
    FIRST_PAIR,
    SECOND_PAIR,
    measure_bottleneck_gbps,
    start_cluster,
)

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its safe allowance stays reserved")
def test_an_idle_router_that_cannot_write_leaves_its_link_to_the_others():
    cluster = start_cluster({FIRST_PAIR: [90], SECOND_PAIR: [5]}, site_slice=(0,) * 4, cycle_s=20.0)
    if measure_bottleneck_gbps(cluster, 10, 14) < 94:
        pytest.fail("the traffic does not fit before the fault")
    fill_disks(cluster, [1])
    assert measure_bottleneck_gbps(cluster, 60, 70) > 0.95 * 95

"""A relay whose solver gives no result withdraws its claims, and its owners get the others'."""

import pytest

from tests.router.shares.test_lending import measure_admitted_gbps, start_cluster

pytestmark = pytest.mark.usefixtures("silence_logging")

LINKS = [*((site, 3, 400, 3) for site in range(3)), (3, 4, 100, 3)]
FAULTY_PAIR, BORROWING_PAIR = (0, 4), (2, 4)
RATES_GBPS = {FAULTY_PAIR: [80] * 4 + [5], (1, 4): [5], BORROWING_PAIR: [5] * 4 + [80]}


@pytest.mark.parametrize("owner_slice", [0, 1], ids=["own_arc", "other_arc"])
@pytest.mark.parametrize("is_stalled", [False, True], ids=["failed", "stalled"])
def test_the_claims_of_a_faulty_solver_end_within_a_minute(is_stalled, owner_slice):
    """Each slice is provisioned a third of the link. Slice 0 has borrowed 47% before its fault."""

    def is_faulty(router):
        return site_slice[router] == 0 and 25 < cluster.scheduler.now_s < 110

    def run_faulty_job(router, job):
        return None if is_faulty(router) and not is_stalled else run_job(router, job)

    def draw_bid_duration(router):
        return 110 - cluster.scheduler.now_s if is_faulty(router) and is_stalled else 0.0

    site_slice = 0, 1, 2, owner_slice, 1
    cluster = start_cluster(RATES_GBPS, LINKS, site_slice, dict.fromkeys(RATES_GBPS, 30))
    run_job, cluster.share_network.run_bid_job = cluster.share_network.run_bid_job, run_faulty_job
    cluster.environment.draw_bid_duration = draw_bid_duration
    assert measure_admitted_gbps(cluster, [FAULTY_PAIR], 20, 24) > 79
    assert measure_admitted_gbps(cluster, [BORROWING_PAIR], 85, 105) > 58
    assert measure_admitted_gbps(cluster, [BORROWING_PAIR], 135, 140) > 79

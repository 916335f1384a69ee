"""At the end of a large outage, the shares return before a slow solver has a new bid."""

import pytest

from tests.router.shares.test_lending import (
    FIRST_PAIR,
    SECOND_PAIR,
    measure_admitted_gbps,
    start_cluster,
)

pytestmark = pytest.mark.usefixtures("silence_logging")

BID_DURATION_S = 8.0
STOP_AT_S, RETURN_AT_S = 60, 120


def return_router(rates):
    """Router 1 is the source of ``SECOND_PAIR``. Each slice is provisioned with 50 Gbps."""
    cluster = start_cluster(rates)
    cluster.environment.draw_bid_duration = lambda _: BID_DURATION_S
    cluster.scheduler.call_at(STOP_AT_S, lambda: cluster.stop_router(1))
    cluster.scheduler.call_at(RETURN_AT_S, lambda: cluster.start_router(1))
    outage_gbps = measure_admitted_gbps(cluster, [FIRST_PAIR], RETURN_AT_S - 10, RETURN_AT_S)
    assert outage_gbps > 0.95 * min(rates[FIRST_PAIR][0], 95)
    return cluster


def measure_return_gbps(cluster, pair):
    return measure_admitted_gbps(cluster, [pair], RETURN_AT_S + 4, RETURN_AT_S + 8, step_s=0.5)


def test_a_lender_takes_back_the_share_of_its_returning_router():
    cluster = return_router({FIRST_PAIR: [150], SECOND_PAIR: [45]})
    assert measure_return_gbps(cluster, SECOND_PAIR) > 44


def test_a_borrower_claims_the_loan_of_its_returning_router_again():
    cluster = return_router({FIRST_PAIR: [20], SECOND_PAIR: [70]})
    assert measure_return_gbps(cluster, SECOND_PAIR) > 69


def test_a_relay_that_has_started_during_the_outage_stops_lending():
    cluster = start_cluster({FIRST_PAIR: [150], SECOND_PAIR: [45]})
    cluster.environment.draw_bid_duration = lambda _: BID_DURATION_S
    cluster.scheduler.call_at(STOP_AT_S, lambda: cluster.stop_router(1))
    for router in 2, 3:
        cluster.scheduler.run_until(STOP_AT_S + 5 * router)
        cluster.stop_router(router)
        cluster.start_router(router)
    assert measure_admitted_gbps(cluster, [FIRST_PAIR], RETURN_AT_S - 5, RETURN_AT_S) > 90
    cluster.scheduler.call_at(RETURN_AT_S, lambda: cluster.start_router(1))
    assert measure_return_gbps(cluster, SECOND_PAIR) > 44


def test_the_solver_replaces_the_earlier_bid():
    rates = {FIRST_PAIR: [150], SECOND_PAIR: [45] * 9 + [10]}
    cluster = return_router(rates)
    assert measure_admitted_gbps(cluster, [FIRST_PAIR], RETURN_AT_S + 40, RETURN_AT_S + 50) > 85

"""When a relay publishes a bid."""

import numpy as np
import pytest

from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.bidder import MAX_SOLVE_INTERVAL_S, SliceBidder
from tests.router.shares.test_solver_process import build_job


@pytest.mark.parametrize(("rate_gbps", "is_published"), [(41, False), (20, False), (150, True)])
def test_a_bid_is_published_only_if_its_shares_carry_more(rate_gbps, is_published):
    def compute_bid(time_s, pair_gbps):
        rates_gbps = np.zeros((1, 6, 6))
        rates_gbps[0, [1, 2], 3] = 10, pair_gbps
        traffic = job.traffic._replace(rate_gbps=rates_gbps)
        return bidder.compute_bid(job._replace(time_s=time_s, traffic=traffic))

    job = build_job(1.0)
    bidder = SliceBidder(
        job.config, ShareAllocator(job.config.network, job.config.provisioned_share)
    )
    assert compute_bid(0.0, 40).is_request
    job = job._replace(granted_share=bidder._published.own_share)
    result = compute_bid(MAX_SOLVE_INTERVAL_S + 1, rate_gbps)
    assert (result.is_request, result.bid is not None) == (is_published, is_published)


def test_a_lender_publishes_a_large_loan_without_a_request():
    job = build_job(1.0)
    job = job._replace(config=job.config._replace(slice_index=1))
    network, share = job.config.network, job.config.provisioned_share
    bidder, rate_gbps = SliceBidder(job.config, ShareAllocator(network, share)), np.zeros((1, 6, 6))
    rate_gbps[0, [1, 2], 3] = 40
    bidder.compute_bid(job._replace(traffic=job.traffic._replace(rate_gbps=rate_gbps)))
    result = bidder.compute_bid(job._replace(time_s=1.0, granted_share=share[1]))
    assert result.bid[-1, 4] < 0.2 < share[1, 4]

"""One relay's bids: when it solves the whole network, when it publishes, and what it recalls.

A slice lends on some arcs because it expects to borrow on others. A fault can deny those loans, and
its traffic can rise. So each job also checks the slice's rates against the shares in force.
"""

import logging
import math

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.shares import ClassPriority
from geltrun.model.topology import compute_utilization
from geltrun.te.shares.allocation import NetworkTraffic, ShareAllocator
from geltrun.te.shares.deadband import REPAIR_DEADBAND, TRAFFIC_DEADBAND, exceeds_deadband
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.flows import Flows, FlowSolver, Limits
from geltrun.te.shares.jobs import BidderConfig, BidJob, BidResult
from geltrun.te.traffic_change import has_traffic_changed

logger = logging.getLogger(__name__)

MAX_SOLVE_INTERVAL_S = 90.0
PEAK_WINDOW_S = 150.0  # a peak is remembered for one to two of these
TRANSFER_TIMEOUT_S = 3.0  # from a publication until its grants are expected
MIN_REQUEST_INTERVAL_S = 1.0  # a request so soon after its own publication has the same cause
# A loan is recalled once the load exceeds the share by these fractions of itself and of the arc.
MIN_RECALLED_LOAD = 0.05
MIN_RECALLED_SHARE = 0.002
# A slice's loans are denied if it lacks this fraction of its traffic for the first duration. It
# then retains its static load for the second, and for as long as any slice is not pooled.
MAX_SHORTFALL = 0.01
SHORTFALL_DURATION_S = 8.0
DENIAL_DURATION_S = 300.0


class BidSolver:
    """Runs the jobs of one router."""

    def __init__(self, priority: ClassPriority) -> None:
        self._priority = priority
        self._bidder: SliceBidder | None = None

    def run_job(self, job: BidJob) -> BidResult | None:
        """Return None after an error."""
        try:
            if not self._bidder or self._bidder.config.bidder_id != job.config.bidder_id:
                self._bidder = SliceBidder(job.config, self._priority)
            return self._bidder.compute_bid(job)
        except Exception:
            logger.exception("a bid failed; the slice lends nothing until the next one")
            self._bidder = None
            return None


class SliceBidder:
    def __init__(self, config: BidderConfig, priority: ClassPriority) -> None:
        network, index = config.network, config.slice_index
        self.config = config
        self._allocator = allocator = ShareAllocator(network, config.provisioned_share, priority)
        sites = np.flatnonzero(network.site_slice == index)
        self._grant_solver = FlowSolver(network, sites, allocator.settings)
        self._is_own = allocator.pair_slice == index
        self._peaks: dict[int, FloatArray] = {}  # the maximum rates, by window
        self._solved: NetworkTraffic | None = None
        self._solved_at_s = self._published_at_s = self._denied_until_s = -math.inf
        self._short_since_s = math.inf
        self._flows: Flows  # of the published bid
        self._published_gbps: FloatArray  # its rates
        self._published_bid: FloatArray = np.zeros((0, 0, 0))  # [row, slice, arc]
        self._recalled_share: FloatArray = 0 * config.provisioned_share[index]
        self._static_share: FloatArray = self._recalled_share  # retained while its loans are denied
        self._sent_bid: FloatArray = np.zeros((0, 0))

    def compute_bid(self, job: BidJob) -> BidResult:
        traffic = NetworkTraffic(
            job.rate_gbps,
            self._update_peaks(job),
            job.capacity_gbps,
            job.drained_sites,
            job.is_pooled,
        )
        age_s, is_repair = job.time_s - self._published_at_s, self._is_repair(traffic)
        if is_repair:
            self._short_since_s, self._denied_until_s = math.inf, -math.inf
        is_request = (
            not is_repair and age_s > TRANSFER_TIMEOUT_S and self._check_loans(job, traffic)
        )
        is_requested = job.is_requested and age_s > MIN_REQUEST_INTERVAL_S
        if is_repair or is_request or is_requested or self._is_solve_due(traffic, job.time_s):
            self._solved, self._solved_at_s = traffic, job.time_s
            flows = self._allocator.allocate_flows(traffic)
            bid = self._allocator.compute_bids(flows, traffic)
            is_request |= not is_requested and self._exceeds_deadband(bid, job, is_repair)
            if is_request or is_requested:
                self._flows, self._published_gbps = flows, traffic.rate_gbps
                self._published_bid, self._published_at_s = bid, job.time_s
                self._recalled_share = 0 * self._recalled_share
        if job.time_s > self._published_at_s:
            self._recall_loans(job)
        index = self.config.slice_index
        own_bid = self._published_bid[:, index].copy()
        retained = own_bid[-1], self._recalled_share, self._static_share * self._is_denied(job)
        own_bid[-1] = np.minimum(np.max(retained, axis=0), self.config.provisioned_share[index])
        is_same = np.array_equal(own_bid, self._sent_bid) and not is_request
        self._sent_bid = own_bid
        return BidResult(self.config.bidder_id, None if is_same else own_bid, is_request)

    def _is_repair(self, traffic: NetworkTraffic) -> bool:
        return not (
            (old := self._solved)
            and np.array_equal(old.capacity_gbps, traffic.capacity_gbps)
            and np.array_equal(old.is_pooled, traffic.is_pooled)
            and old.drained_sites == traffic.drained_sites
        )

    def _update_peaks(self, job: BidJob) -> FloatArray:
        window, rate_gbps = int(job.time_s // PEAK_WINDOW_S), job.rate_gbps
        previous_gbps = self._peaks.get(window - 1, rate_gbps)
        present_gbps = np.maximum(self._peaks.get(window, rate_gbps), rate_gbps)
        self._peaks = {window: present_gbps, window - 1: previous_gbps}
        return (
            np.maximum(previous_gbps, present_gbps)
            * job.is_pooled[self.config.network.site_slice, None]
        )

    def _is_solve_due(self, traffic: NetworkTraffic, now_s: float) -> bool:
        assert self._solved, "the first job is a repair"
        old_gbps, site_slice = self._solved.rate_gbps, self.config.network.site_slice
        return now_s > self._solved_at_s + MAX_SOLVE_INTERVAL_S or any(
            has_traffic_changed(old_gbps[:, site_slice == s], traffic.rate_gbps[:, site_slice == s])
            for s in np.flatnonzero(traffic.is_pooled)
        )

    def _exceeds_deadband(self, bid: FloatArray, job: BidJob, is_repair: bool) -> bool:
        if not self._published_bid.size:
            return True
        present, config = self._published_bid.copy(), self.config
        retained_share = present[-1, config.slice_index]
        np.maximum(retained_share, self._recalled_share, out=retained_share)
        deadband = REPAIR_DEADBAND if is_repair else TRAFFIC_DEADBAND
        return exceeds_deadband(present, bid, config.provisioned_share, job.capacity_gbps, deadband)

    def _recall_loans(self, job: BidJob) -> None:
        """Take back what the published routes lack at the present rates. It needs no solve."""
        carried_gbps, settings = self._flows.carried_gbps, self._allocator.settings
        old_gbps = self._published_gbps.reshape(len(job.rate_gbps), -1)
        growth = job.rate_gbps.reshape(old_gbps.shape) / (old_gbps + EPSILON_GBPS)
        growth[carried_gbps[:-1] <= settings.min_carried_fraction * old_gbps] = 1.0
        weight = np.vstack([growth * self._is_own, 0 * growth[0]]).take(self._flows.pair, axis=1)
        load = compute_utilization(self._flows.compute_load(weight).sum(axis=0), job.capacity_gbps)
        share = np.maximum(job.granted_share, self._published_bid[-1, self.config.slice_index])
        is_short = load - share > MIN_RECALLED_LOAD * load + MIN_RECALLED_SHARE
        self._recalled_share = np.maximum(self._recalled_share, load * is_short)

    def _is_denied(self, job: BidJob) -> bool:
        has_fault = self._denied_until_s > -math.inf and not job.is_pooled.all()
        return has_fault or job.time_s < self._denied_until_s

    def _check_loans(self, job: BidJob, traffic: NetworkTraffic) -> bool:
        """Return whether the granted shares now carry less than both expected and provisioned.

        New bids of all slices end that, unless the cause is a fault.
        """
        allocator, index, bid = self._allocator, self.config.slice_index, self._published_bid
        rate_gbps = self._flows.carried_gbps[:-1, self._is_own]
        max_gbps, is_denied = MAX_SHORTFALL * rate_gbps.sum(), self._is_denied(job)
        expected_share = divide_arcs(bid[:-1], bid[-1], self.config.provisioned_share)[index]
        needed_share = (1 + allocator.settings.reading_error) * bid[:-1, index].sum(axis=0)
        unmet_share = np.maximum(np.minimum(expected_share, needed_share) - job.granted_share, 0.0)
        if not is_denied and unmet_share @ job.capacity_gbps <= max_gbps:
            self._short_since_s = math.inf
            return False
        error_gbps = allocator.settings.reading_error * rate_gbps.sum(axis=0)
        static = allocator.solve_static(index, rate_gbps, error_gbps, traffic)
        self._static_share = compute_utilization(
            static.compute_load().sum(axis=0), job.capacity_gbps
        )
        if is_denied:
            return False
        tiers = allocator.build_tiers(rate_gbps, error_gbps)
        granted, expected = (
            self._grant_solver.solve_tiers(
                tiers, Limits(share * job.capacity_gbps, job.drained_sites)
            )
            for share in (job.granted_share, expected_share)
        )
        weight = np.append(np.ones(len(rate_gbps)), allocator.settings.peak_value)
        gbps = [weight @ flows.carried_gbps.sum(axis=1) for flows in (granted, expected, static)]
        is_short = gbps[0] < min(gbps[1:]) - max_gbps
        self._short_since_s = min(self._short_since_s, job.time_s) if is_short else math.inf
        if job.time_s > self._short_since_s + SHORTFALL_DURATION_S:
            self._short_since_s, self._denied_until_s = math.inf, job.time_s + DENIAL_DURATION_S
        return self._short_since_s == job.time_s

"""One relay's bids: when it solves the whole network, when it publishes, and what it recalls.

A transfer makes headends refit and controllers replan, so a bid is published only if its shares
carry more than the present ones. A slice lends on some arcs because it expects to borrow on others.
A fault can deny those loans, and its traffic can rise. So each job also checks the shares in force.
"""

import logging
import math
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.outages import MAX_ONSET_S
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.shares import ClassPriority
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.flows import Flows, FlowSolver
from geltrun.te.shares.jobs import BidderConfig, BidJob, BidResult, NetworkTraffic
from geltrun.te.traffic_change import find_steps, has_traffic_changed

logger = logging.getLogger(__name__)

MAX_SOLVE_INTERVAL_S = 90.0
PEAK_WINDOW_S = 150.0  # a peak is remembered for one to two of these
# Shares are compared at this multiple of the traffic. New ones must gain a fraction of it, and a
# fraction of what they still lose, since noise alone shows gains on full arcs.
LOAD_FACTOR, MIN_GAIN, NOISE_FRACTION = 1.05, 0.001, 0.3
LARGE_SHORTFALL = 0.05  # of a slice's claims, summed over the arcs in Gbps
# A loan is recalled once the load exceeds the share by these fractions of itself and of the arc.
MIN_RECALLED_LOAD, MIN_RECALLED_SHARE = 0.05, 0.01
MIN_SERVED_FRACTION = 0.85  # of its rate; with less, a pair's load does not follow its rate
# A slice's loans are denied if it lacks this fraction of its traffic for the first duration. It
# then retains its static load for the second, and for as long as any slice is not pooled.
MAX_SHORTFALL, SHORTFALL_DURATION_S, DENIAL_DURATION_S = 0.01, 8.0, 300.0
MIN_DENIED_SHORTFALL = 0.02  # replaces the fraction while only headroom is lacking
TRANSFER_TIMEOUT_S = 3.0  # from a publication until its grants are expected


class BidSolver:
    """Runs the jobs of one router."""

    def __init__(self, priority: ClassPriority) -> None:
        self._priority = priority
        self._bidder: SliceBidder | None = None

    def run_job(self, job: BidJob) -> BidResult | None:
        """Return None after an error."""
        try:
            if not self._bidder or self._bidder.config.bidder_id != job.config.bidder_id:
                network, share = job.config.network, job.config.provisioned_share
                self._bidder = SliceBidder(
                    job.config, ShareAllocator(network, share, self._priority)
                )
            return self._bidder.compute_bid(job)
        except Exception:
            logger.exception("a bid failed; the slice lends nothing until the next one")
            self._bidder = None
            return None


class _Solution(NamedTuple):
    job: BidJob
    ceiling: FloatArray  # as in ``NetworkBids``
    flows: Flows
    bid: FloatArray  # [row, slice, arc]
    share: FloatArray  # [slice, arc], what the owners would grant

    @property
    def own_share(self) -> FloatArray:
        own_share: FloatArray = self.share[self.job.config.slice_index]
        return own_share

    @property
    def traffic(self) -> NetworkTraffic:
        return self.job.traffic.scale_capacity(self.ceiling)


def _has_same_network(first: NetworkTraffic, second: NetworkTraffic) -> bool:
    """Return whether they differ only in their rates."""
    return not any(np.any(a != b) for a, b in zip(first[1:], second[1:], strict=True))


def _has_large_shortfall(solution: _Solution, share: FloatArray) -> bool:
    """Return whether any slice lacks such large loans that no solve need confirm their gain.

    The lenders see that too, so they publish without waiting for the borrower's request.
    """
    claim = np.minimum(solution.bid[:-1].sum(axis=0), solution.share)
    capacity_gbps = solution.traffic.capacity_gbps
    share = np.maximum(share, solution.job.config.provisioned_share)  # A recall gives that much.
    unmet_gbps = np.maximum(claim - share, 0.0) @ capacity_gbps
    return bool((unmet_gbps > LARGE_SHORTFALL * (claim @ capacity_gbps)).any())


class SliceBidder:
    def __init__(self, config: BidderConfig, allocator: ShareAllocator) -> None:
        self.config, self._index, network = config, config.slice_index, config.network
        self._provisioned_share = config.provisioned_share[self._index]
        self._allocator = allocator
        self._solver = FlowSolver(network, network.router_slice == self._index, allocator.settings)
        self._is_own = allocator.pair_slice == self._index
        self._peaks: dict[int, FloatArray] = {}  # by window
        self._last_gbps: FloatArray | float = math.inf
        self._solved: _Solution | None = None
        self._solved_job: BidJob  # the last with a solve on the links of that solution
        self._published: _Solution
        self._earlier: tuple[BidJob, _Solution] | None = None  # those two, before an outage
        self._repaired_at_s = -math.inf
        self._published_at_s = self._denied_at_s = self._denied_until_s = -math.inf
        self._short_since_s = math.inf
        # After a repair the relays can have published for different links. That lasts until a
        # request between repairs, which makes all of them publish again.
        self._may_lack_grants = self._is_comparison_due = False
        self._sent_bid: FloatArray = np.zeros(0)
        self._recalled_share: FloatArray = 0 * self._provisioned_share

    def compute_bid(self, job: BidJob) -> BidResult:
        traffic, now_s, old, peaks = job.traffic, job.time_s, self._solved, self._update_peaks(job)
        is_repair = not old or not _has_same_network(old.job.traffic, traffic)
        if is_repair:
            self._short_since_s, self._denied_until_s = math.inf, -math.inf
            self._may_lack_grants = old is not None
        age_s = now_s - self._published_at_s
        is_request = not old or bool((old.job.traffic.is_pooled != traffic.is_pooled).any())
        is_request |= not is_repair and age_s > TRANSFER_TIMEOUT_S and self._check_loans(job)
        is_due, solved = is_request or job.is_requested, old
        needs_rates = is_request or (job.is_requested and not job.keeps_solution)
        if old and is_repair and (earlier := self._find_earlier_solution(old, job)):
            self._solved_job, self._solved = _, solved = earlier
            is_request |= not is_due and solved is not self._published
        elif not solved or is_repair or self._is_solve_due(self._solved_job, job, needs_rates):
            self._solved = solved = self._solve_network(job, peaks)
            self._solved_job = job
            self._recalled_share = np.minimum(self._recalled_share, solved.bid[-1, self._index])
            is_request |= not is_due and self._is_gain(solved, job)
        elif self._is_comparison_due and age_s > TRANSFER_TIMEOUT_S and not is_due:
            is_request = solved is not self._published and self._is_gain(solved, job)
        self._may_lack_grants &= is_repair or not is_request or age_s <= TRANSFER_TIMEOUT_S
        if (is_request or is_due) and (not old or self._published is not solved):
            self._published, self._published_at_s = solved, now_s
            self._recalled_share *= 0
        else:
            self._recall_loans(job)
        bid = self._published.bid[:, self._index].copy()
        bid[-1] = np.maximum(bid[-1], self._recalled_share)
        has_fault = self._denied_until_s > -math.inf and not traffic.is_pooled.all()
        if has_fault or now_s < self._denied_until_s:
            static = self._solve_own(solved, self._provisioned_share, LOAD_FACTOR**2)
            bid[-1] = np.maximum(bid[-1], static.compute_shares(1.0, solved.traffic).sum(axis=0))
        bid[-1] = np.minimum(bid[-1], self._provisioned_share)
        is_same, self._sent_bid = np.array_equal(bid, self._sent_bid) and not is_request, bid
        return BidResult(self.config.bidder_id, None if is_same else bid, is_request)

    def _find_earlier_solution(
        self, old: _Solution, job: BidJob
    ) -> tuple[BidJob, _Solution] | None:
        """Take a change of the network. Return ``_earlier`` if it is valid again.

        Its shares are those for which the controllers have kept their routings.
        """
        is_lasting, self._repaired_at_s = job.time_s > self._repaired_at_s + MAX_ONSET_S, job.time_s
        if (earlier := self._earlier) and _has_same_network(earlier[0].traffic, job.traffic):
            self._earlier = None
            old_gbps, new_gbps = earlier[0].traffic.rate_gbps, job.traffic.rate_gbps
            # A relay that has started during the outage may lack the rates of a returned router.
            new_gbps = np.where(new_gbps.any(axis=(0, 2), keepdims=True), new_gbps, old_gbps)
            # The first readings of those routers are not smoothed. The next job compares them.
            routers = self.config.network.router_slice
            change_gbps = np.bincount(routers, abs(new_gbps - old_gbps).sum(axis=(0, 2)))
            total_gbps = np.bincount(routers, old_gbps.sum(axis=(0, 2)))
            max_gbps = self._allocator.settings.reading_error * total_gbps
            return earlier if (change_gbps <= max_gbps).all() else None
        has_lost = (job.traffic.capacity_gbps < old.job.traffic.capacity_gbps).any()
        if has_lost and (is_lasting or not earlier):
            is_current = _has_same_network(self._published.job.traffic, old.job.traffic)
            self._earlier = self._solved_job, self._published if is_current else old
        return None

    def _is_gain(self, solution: _Solution, job: BidJob) -> bool:
        """Return whether ``solution`` is worth a transfer.

        It must not count on published shares that may never have been granted. During a transfer
        the grants are unknown, so the comparison is then repeated after it. After a recent denial a
        fault withholds them, and no transfer helps.
        """
        share = self._published.own_share
        is_settled = job.time_s > self._published_at_s + TRANSFER_TIMEOUT_S
        self._is_comparison_due = self._may_lack_grants and not is_settled
        if (
            self._may_lack_grants
            and is_settled
            and job.time_s > self._denied_at_s + DENIAL_DURATION_S
        ):
            share = np.minimum(share, job.granted_share)
        return _has_large_shortfall(solution, self._published.share) or self._is_short(
            solution, share, MIN_GAIN, NOISE_FRACTION
        )

    def _solve_network(self, job: BidJob, peaks: FloatArray) -> _Solution:
        ceiling, flows, bid = self._allocator.solve_network(job.traffic, peaks)
        previous = self._published.share if self._solved else None
        shares = self.config.provisioned_share, job.traffic.held_share
        share = divide_arcs(bid[:-1], bid[-1], *shares, previous_share=previous)
        return _Solution(job, ceiling, flows, bid, share)

    def _update_peaks(self, job: BidJob) -> FloatArray:
        """Return each rate's distance from its recent maximum, and from a recent burst.

        A burst begins with a step, so a lasting fall leaves no reserve.
        """
        rate_gbps = job.traffic.rate_gbps.reshape(len(job.traffic.rate_gbps), -1)
        has_risen = find_steps(np.minimum(self._last_gbps, rate_gbps), rate_gbps)
        window, new_gbps = (
            int(job.time_s // PEAK_WINDOW_S),
            np.array([rate_gbps, rate_gbps * has_risen]),
        )
        self._peaks = {w: self._peaks.get(w, new_gbps) for w in (window - 1, window)}
        self._peaks[window], self._last_gbps = np.maximum(self._peaks[window], new_gbps), rate_gbps
        peak_gbps: FloatArray = np.maximum(*self._peaks.values())
        peak_gbps[1] *= find_steps(rate_gbps, peak_gbps[1])
        peak_gbps *= job.traffic.is_pooled[self._allocator.pair_slice]
        return (peak_gbps - rate_gbps).clip(min=0)

    def _is_solve_due(self, old: BidJob, job: BidJob, is_bid_due: bool) -> bool:
        """Relays that solve the same series of inputs have the same solutions."""
        old_gbps, new_gbps = old.traffic.rate_gbps, job.traffic.rate_gbps
        is_member = np.equal.outer(
            range(len(job.traffic.is_pooled)), self.config.network.router_slice
        )
        return (
            job.time_s > old.time_s + MAX_SOLVE_INTERVAL_S
            or (is_bid_due and not np.array_equal(old_gbps, new_gbps))
            or any(has_traffic_changed(old_gbps[:, row], new_gbps[:, row]) for row in is_member)
        )

    def _recall_loans(self, job: BidJob) -> None:
        """Take back what the published routes lack at the present rates. It needs no solve."""
        old_job, ceiling, flows, bid, _ = self._published
        old_gbps, new_gbps = (e.traffic.rate_gbps.reshape(len(bid) - 1, -1) for e in (old_job, job))
        is_served = flows.carried_gbps[:-1] > MIN_SERVED_FRACTION * old_gbps
        growth = np.where(is_served, new_gbps / (old_gbps + EPSILON_GBPS), 1.0) * self._is_own
        weight = np.vstack([growth, 0 * growth[0]]).take(flows.pair, axis=1)
        load = flows.compute_shares(weight, job.traffic.scale_capacity(ceiling)).sum(axis=0)
        excess = load - np.maximum(job.granted_share, bid[-1, self._index])
        is_short = excess > MIN_RECALLED_LOAD * load + MIN_RECALLED_SHARE
        self._recalled_share = np.maximum(self._recalled_share, load * is_short)

    def _solve_own(self, solution: _Solution, share: FloatArray, factor: float) -> Flows:
        """Route ``factor`` times this slice's part of ``solution`` inside ``share``."""
        rate_gbps = factor * solution.flows.carried_gbps[:, self._is_own]
        rate_gbps[-2] += rate_gbps[-1]  # The reserve counts with the lowest class.
        return self._solver.solve_classes(rate_gbps[:-1], share, solution.traffic)

    def _is_short(self, solution: _Solution, share: FloatArray, gain: float, noise: float) -> bool:
        """Return whether the shares of ``solution`` would carry more than ``share``."""
        claim = LOAD_FACTOR * solution.bid[:, self._index].cumsum(axis=0)
        claim[-1] = np.maximum(claim[-2], solution.bid[-1, self._index])
        unmet = np.maximum(np.minimum(solution.own_share, claim) - share, 0.0)
        rate_gbps = solution.flows.carried_gbps[:, self._is_own].sum(axis=1).cumsum()
        if (unmet @ solution.traffic.capacity_gbps <= gain * rate_gbps).all():
            return False
        old_gbps, new_gbps = (self._sum_carried(solution, e) for e in (share, solution.own_share))
        lost_gbps = LOAD_FACTOR * np.delete(rate_gbps, -2) - new_gbps
        return bool((new_gbps - old_gbps > gain * new_gbps + noise * lost_gbps).any())

    def _is_below_static(self, solution: _Solution, share: FloatArray, factor: float) -> bool:
        static_gbps = (1 - MAX_SHORTFALL) * self._sum_carried(
            solution, self._provisioned_share, factor
        )
        return bool((self._sum_carried(solution, share, factor) < static_gbps).any())

    def _sum_carried(
        self, solution: _Solution, share: FloatArray, factor: float = LOAD_FACTOR
    ) -> FloatArray:
        """Return the Gbps of each class with the higher ones."""
        return np.cumsum(self._solve_own(solution, share, factor).carried_gbps.sum(axis=1))

    def _check_loans(self, job: BidJob) -> bool:
        """Return whether the granted shares now carry less than both expected and provisioned.

        New bids of all slices end that, unless the cause is a fault.
        """
        now_s, solution, share = job.time_s, self._published, job.granted_share
        is_short = now_s > self._denied_until_s and self._is_short(
            solution, share, MAX_SHORTFALL, 0
        )
        is_short = is_short and self._is_below_static(solution, share, LOAD_FACTOR)
        self._short_since_s = min(self._short_since_s, now_s) if is_short else math.inf
        if now_s > self._short_since_s + SHORTFALL_DURATION_S:
            # Bids that differ slightly cost only headroom, which is not worth ending the loans.
            self._short_since_s = math.inf
            if self._is_short(solution, share, MIN_DENIED_SHORTFALL, 0) or self._is_below_static(
                solution, share, 1.0
            ):
                self._denied_at_s, self._denied_until_s = now_s, now_s + DENIAL_DURATION_S
        return self._short_since_s == now_s

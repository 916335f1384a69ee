"""A relay's view of all slices' rates and bids. It emits a solver's jobs and takes their results.

Each relay solves the whole network by itself, and waits for no other. A slice whose rates are
unknown, or which does not lend, counts as using its provisioned shares, which are the forecast's.
So does one whose relay has *withdrawn* its bid, after its solver has given no result for a lease.
"""

import math
import zlib
from collections.abc import Collection

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.shares import SliceClaims
from geltrun.router.shares.bids import MAX_QUIET_TIME_S, BidHistory
from geltrun.router.shares.floor import OVERLOAD_FACTOR
from geltrun.router.shares.frozen import read_frozen_shares
from geltrun.router.shares.ingress_moves import IngressMoves
from geltrun.router.shares.link_reports import LinkReports
from geltrun.router.shares.rounds import LATE_REPLY_FACTOR, MAX_REPLY_TIMEOUT_S
from geltrun.router.shares.timing import MIN_BATCH_DELAY_S, ShareTiming
from geltrun.router.shares.view import NetworkView, ShareConfig
from geltrun.te.latency import compute_sample_latency
from geltrun.te.shares.division import compute_held_fraction
from geltrun.te.shares.jobs import (
    BidderConfig,
    BidJob,
    BidResult,
    NetworkTraffic,
    select_class_rows,
)

START_TIMEOUT_S = (
    0.5  # a new relay waits this long for its members' rates, and again for its peers'
)
MAX_SOLVER_LOAD = 1 / 3  # of one core; a job that waits for a CPU needs no pause after it
MAX_ROOT = 6e4  # the largest float16


class SliceLending:
    def __init__(
        self,
        config: ShareConfig,
        view: NetworkView,
        timing: ShareTiming,
        link_reports: LinkReports,
        now_s: float,
    ) -> None:
        self._timing, self._view, self._link_reports = timing, view, link_reports
        self._disputed_links: frozenset[int] = frozenset()  # at the start of the last job
        self._job_relays, self._was_reachable = view.relays, view.is_reachable  # likewise
        self._unsolved_since_s = math.inf  # of the first change of links since then
        self._job_digest, self._is_job_requested = 0, False
        self.is_overloaded = False  # set by the caller; link state and bids are then late
        self._heard_members: set[int] = set()  # with or without rates
        self._member_rates: dict[int, FloatArray] = {}  # kept for a member that returns
        self._job: BidJob | None = None  # not yet taken
        self._running_since_s: float | None = None
        self._withdraw_at_s = math.inf  # unless the solver gives a result before
        self._rates_at_s = self._job_at_s = math.inf
        self._paced_until_s = self._rates_sent_at_s = self._links_changed_at_s = -math.inf
        self._bidder_id = -math.inf
        self._load_config(config, now_s)

    def _load_config(self, config: ShareConfig, now_s: float) -> None:
        network = config.network
        self._config, self._started_at_s = config, now_s
        self._links_view = self._view  # jobs ignore the later changes among unreachable routers
        # All slices' new rates, or all advertisements of one failure, arrive within this delay.
        latency_ms = compute_sample_latency(network.topology)
        self._peer_delay_s = MIN_BATCH_DELAY_S + float(latency_ms[latency_ms < np.inf].max()) / 1e3
        self._class_count = CLASS_COUNT if network.has_classes else 1
        # [router], since when each member has been reachable without sending rates.
        self._read_at_s = np.full(network.topology.router_count, now_s)
        self._claims: dict[int, SliceClaims] = {}  # the last of each other slice
        self._heard_at_s = np.full(network.slice_count, -math.inf)
        self._participants = np.zeros((2, network.slice_count), bool)  # pooled; with rates
        self._is_withdrawn = np.zeros(network.slice_count, bool)
        self._lacks_readings = np.zeros(network.slice_count, bool)  # of a member, for a lease
        self._requested_at_s = 0.0
        self._digests = [0] * network.slice_count  # as in each slice's ``SliceClaims``
        self._announced = self._list_requests()  # when the owners last got the bids
        self._rate_root: FloatArray | None = None
        self._moves = IngressMoves(config, self._view, self._timing)
        self._job_gbps: FloatArray | None = None  # the rates of the last job
        self._frozen_root: FloatArray | None = None  # the rates at a freeze that this relay saw
        self._held_fraction = np.ones(network.slice_count)
        self._is_send_due = False
        self._claim = np.zeros((self._class_count, *config.min_share.shape), np.float32)
        self._reset_bidder(now_s)

    def _reset_bidder(self, now_s: float) -> None:
        config, index = self._config, self._config.slice_index
        self._bidder_id = max(now_s, math.nextafter(self._bidder_id, math.inf))
        self._bidder = BidderConfig(self._bidder_id, config.network, index, config.min_share)
        self._bids = BidHistory(self._compute_reachable_capacity())
        self._published_digest = 0  # of the links of the solver's last published bid
        # Those of the unanswered requests for new links, and 0 for any other request.
        self._requested_digests: set[int] = set()
        self._digests[index], self._rates_at_s = 0, now_s

    def set_view(self, config: ShareConfig, view: NetworkView, now_s: float) -> bool:
        """Return whether the slice has a new bid."""
        previous, self._view, has_new_bid = self._view, view, False
        self._read_at_s[~previous.is_reachable] = now_s
        if config is not self._config:
            self._load_config(config, now_s)
        elif not view.has_same_links(self._links_view, config.network):
            self._links_view, self._links_changed_at_s = view, now_s
            self._unsolved_since_s = min(self._unsolved_since_s, now_s)
            self._schedule_job(now_s + self._peer_delay_s)
        if view.link_state is not previous.link_state and self._moves.set_view(view):
            self._rates_at_s = now_s
        if self._unsolved_since_s < math.inf and not self._is_return_incomplete():
            has_new_bid = self._bids.set_capacity(self._compute_reachable_capacity(), now_s)
        if has_new_bid:
            self._apply_bid()
        self._is_send_due |= view.relays != previous.relays
        return has_new_bid

    def set_frozen(self, is_frozen: bool) -> None:
        self._frozen_root = self._rate_root if is_frozen else None
        self._held_fraction[self._config.slice_index], self._is_send_due = 1.0, True

    def record_rates(self, router: int, rate_gbps: FloatArray | None, now_s: float) -> None:
        """Equal rates also renew the message, and start the check of the shares in force."""
        self._heard_members.add(router)
        if rate_gbps is None:
            return
        is_due = now_s > self._rates_sent_at_s + 0.5 * self._timing.renewal_interval_s
        if is_due or not np.array_equal(rate_gbps, self._member_rates.get(router, ())):
            self._rates_at_s = min(self._rates_at_s, now_s + self._timing.reading_delay_s)
        self._member_rates[router], self._read_at_s[router] = rate_gbps, now_s

    def receive_claims(self, slice_index: int, claims: SliceClaims, now_s: float) -> bool:
        """Return whether the slice has a new bid."""
        config, previous = self._config, self._claims.get(slice_index)
        class_count, site_count = self._class_count, config.network.topology.site_count
        member_count = np.count_nonzero(config.network.router_slice == slice_index)
        if (
            slice_index == config.slice_index
            or claims.rate_root.shape != (class_count, member_count, site_count)
            or claims.bid_root.shape not in ((0, 0), (class_count + 1, config.min_share.shape[1]))
            or (
                previous
                and previous.sender == claims.sender
                and previous.sent_at_s > claims.sent_at_s
            )
        ):
            return False
        self._claims[slice_index], self._heard_at_s[slice_index] = claims, now_s
        self._held_fraction[slice_index] = claims.held_fraction
        is_request = bool(previous and claims.requested_at_s != previous.requested_at_s)
        if previous and claims.links_digest not in (0, self._digests[slice_index]):
            is_request &= claims.links_digest != self._digests[config.slice_index]
            self._requested_digests |= {claims.links_digest} if is_request else set()
        elif is_request:
            self._requested_digests.add(0)
        if is_request or not previous or not np.array_equal(previous.rate_root, claims.rate_root):
            self._schedule_job(now_s + self._peer_delay_s)
        # A relay that has just started lacks this slice's rates.
        has_started = not previous or claims.bid_root.size < previous.bid_root.size
        self._is_send_due |= has_started
        self._digests[slice_index] = claims.links_digest
        if claims.bid_root.size:
            retains_all = (claims.bid_root[-1] == 1).all()
            self._is_withdrawn[slice_index] = retains_all and not claims.bid_root[:-1].any()
            self._lacks_readings[slice_index] = retains_all and claims.links_digest
        if not claims.bid_root.size or (
            previous
            and previous.links_digest == claims.links_digest
            and np.array_equal(previous.bid_root, claims.bid_root)
        ):
            return False
        self._claim[:, slice_index] = _square(claims.bid_root[:-1])
        return True

    def take_job(self) -> BidJob | None:
        """The next job follows the result of this one."""
        job, self._job = self._job, None
        return job

    def receive_result(self, result: BidResult | None, now_s: float) -> bool:
        """Return whether the slice has a new bid. After a failure, None, it lends nothing."""
        start_s = now_s if self._running_since_s is None else self._running_since_s
        interval_s = result.cpu_s / MAX_SOLVER_LOAD if result else math.inf
        paced_until_s = max(self._paced_until_s, start_s) + interval_s
        self._paced_until_s = min(paced_until_s, now_s + 2 * self._timing.renewal_interval_s)
        self._running_since_s = None
        if result is None:
            self._reset_bidder(now_s)
            self._started_at_s = -math.inf
            return True
        if result.bidder_id != self._bidder_id:
            return False
        index, self._withdraw_at_s = self._config.slice_index, math.inf
        was_withdrawn, self._is_withdrawn[index] = self._is_withdrawn[index], False
        root = None if result.bid is None else _take_root(result.bid)
        has_changed = self._bids.record_result(root, now_s - start_s, now_s) or root is not None
        if result.is_request or self._is_job_requested:
            has_changed |= self._published_digest != self._job_digest
            self._published_digest = self._job_digest
            self._requested_digests.discard(self._job_digest)
        if not (has_changed or was_withdrawn):
            return False
        self._requested_at_s = now_s if result.is_request else self._requested_at_s
        self._apply_bid()
        return True

    def advance(
        self, lenders: Collection[int], granted_share: FloatArray, now_s: float
    ) -> SliceClaims | None:
        """Return any message for the other relays. All routers of the ``lenders`` acknowledge."""
        config, timing = self._config, self._timing
        if now_s >= self._rates_at_s:
            self._update_rates(now_s)
        self._heard_at_s[config.slice_index] = now_s
        if not self._bids.root.size:
            self._withdraw_at_s = min(self._withdraw_at_s, now_s + timing.lease_s)
        if now_s >= self._withdraw_at_s and not self._is_withdrawn[config.slice_index]:
            self._is_withdrawn[config.slice_index] = self._is_send_due = True
        lacks_readings = now_s >= self._find_reading_timeout()
        self._is_send_due |= bool(lacks_readings != self._lacks_readings[config.slice_index])
        self._lacks_readings[config.slice_index] = lacks_readings
        slices = np.arange(len(self._heard_at_s))
        is_lender = np.isin(slices, list(lenders))
        is_heard = is_lender & (self._heard_at_s > now_s - timing.lease_s)
        has_rates = is_heard & (~self._is_withdrawn | (slices == config.slice_index))
        is_pooled = has_rates | self._view.find_isolated_slices(config.network.router_slice)
        if not np.array_equal([is_pooled, has_rates], self._participants):
            self._participants = np.array([is_pooled, has_rates])
            self._schedule_job(now_s + self._peer_delay_s)
        if self._rate_root is None:
            self._job_at_s, self._unsolved_since_s, self._is_send_due = math.inf, math.inf, False
            return None
        if now_s >= self._get_job_time():
            self._job_at_s = self._unsolved_since_s = math.inf
            if (is_lender > is_heard).any() and now_s < self._started_at_s + 2 * START_TIMEOUT_S:
                self._job_at_s = now_s + self._peer_delay_s
            elif (is_pooled | is_heard).sum() > 1 or self._bids.root.size:
                self._start_job(self._rate_root, granted_share, now_s)
        if not self._is_send_due:
            return None
        self._is_send_due, is_withdrawn = False, self._is_withdrawn[config.slice_index]
        return SliceClaims(
            config.router,
            now_s,
            self._rate_root,
            self._build_sent_bid(),
            self._requested_at_s,
            float(self._held_fraction[config.slice_index]),
            0 if is_withdrawn else self._digests[config.slice_index],
        )

    def record_publication(self) -> None:
        self._announced = self._list_requests()

    def needs_answers(self, slice_index: int) -> bool:
        """Return whether the slice's new bid is a request, or for other links than its last."""
        request = self._list_requests()[slice_index]
        return bool(self._digests[slice_index]) and request != self._announced[slice_index]

    def awaits_bids(self, bidders: Collection[int]) -> bool:
        """Return whether a bid is missing or for other links, or a job for later ones follows."""
        lenders = np.flatnonzero(self._participants[1]).tolist()
        digests = {self._digests[index] for index in lenders} - {0}
        is_solving = self._running_since_s is not None and self._job_digest not in digests
        if len(digests) > 1 or is_solving or self._unsolved_since_s < math.inf:
            return True
        if any(not self._claims[each].bid_root.size for each in self._claims.keys() & lenders):
            return True
        has_request = any(  # on the same links, so that no digest shows its answers
            new[0] == old[0] and new[1] != old[1]
            for new, old in zip(self._list_requests(), self._announced, strict=True)
        )
        return has_request and any(self._digests[e] and e not in bidders for e in lenders)

    def compute_answer_deadline(self, requested_at_s: float) -> float:
        """Return until when a bid waits for those that answer it, or that are for later links."""
        max_wait_s = self._timing.renewal_interval_s
        timeout_s = max(
            LATE_REPLY_FACTOR * self._bids.solve_s, self._scale_timeout(MAX_REPLY_TIMEOUT_S)
        )
        start_s = max(requested_at_s, self._links_changed_at_s)
        return min(start_s + timeout_s, requested_at_s + max_wait_s)

    def get_next_deadline(self) -> float:
        is_due = self._is_send_due and self._rate_root is not None
        return -math.inf if is_due else min(self._rates_at_s, self._get_job_time())

    def get_claims(self) -> FloatArray | None:
        """Return ``claim[class, slice, arc]``. The owners keep older ones while a bid is due."""
        if not (self._bids.root.size or self._is_withdrawn[self._config.slice_index]):
            return None
        claim: FloatArray = self._claim * (self._participants[1] & ~self._is_withdrawn)[:, None]
        return claim

    def get_held_fractions(self) -> tuple[float, ...]:
        return tuple(np.where(self._participants[1], self._held_fraction, 1.0).tolist())

    def get_retained_share(self, granted_share: FloatArray, now_s: float) -> FloatArray:
        """A new relay continues its predecessor's loans until it has a bid.

        Without the rates of a reachable member, or with a stalled solver, it lends nothing.
        """
        has_rates = self._member_rates.keys() >= set(self._find_reachable_members())
        end_s = min(self._find_reading_timeout(), self._withdraw_at_s)
        if self._bids.root.size and has_rates and now_s < end_s:
            return _square(self._bids.root[-1])
        is_new = now_s < self._started_at_s + self._timing.renewal_interval_s
        return np.where((granted_share > 0) & is_new, granted_share, 1.0)

    def _find_reading_timeout(self) -> float:
        return float(self._read_at_s[self._find_reachable_members()].min() + self._timing.lease_s)

    def _build_sent_bid(self) -> FloatArray:
        """A slice that lends nothing retains 1 of each arc. A withdrawn bid also has no claims."""
        index, root = self._config.slice_index, self._bids.root
        if self._is_withdrawn[index]:
            root = np.zeros((self._class_count + 1, self._claim.shape[-1]), np.float16)
        elif not (root.size and self._lacks_readings[index]):
            return root
        return np.vstack([root[:-1], np.ones_like(root[-1])])

    def _compute_held_shares(self) -> FloatArray | None:
        """Return ``share[slice, arc]`` that the others cannot borrow although it may be idle."""
        share = read_frozen_shares(self._link_reports.database, self._config)
        if share is not None:
            share *= np.minimum(self.get_held_fractions(), 1.0)[:, None]
        if not (is_retained := self._lacks_readings & self._participants[1]).any():
            return share
        retained_share = self._config.min_share * is_retained[:, None]
        return np.asarray(np.maximum(retained_share, 0.0 if share is None else share))

    def _list_requests(self) -> list[tuple[int, float]]:
        """Return each slice's ``links_digest`` and ``requested_at_s``."""
        times_s = {index: each.requested_at_s for index, each in self._claims.items()}
        times_s[self._config.slice_index] = self._requested_at_s
        return [(digest, times_s.get(index, 0.0)) for index, digest in enumerate(self._digests)]

    def _apply_bid(self) -> None:
        self._claim[:, self._config.slice_index] = _square(self._bids.root[:-1])
        digest = 0 if self._bids.is_outdated else self._published_digest
        self._digests[self._config.slice_index], self._is_send_due = digest, True

    def _compute_reachable_capacity(self) -> FloatArray:
        view, topology = self._view, self._config.network.topology
        capacity_gbps: FloatArray = view.capacity_gbps * view.is_reachable[topology.arc_tail]
        return capacity_gbps

    def _find_reachable_members(self) -> list[int]:
        is_member = self._config.network.router_slice == self._config.slice_index
        return [int(router) for router in np.flatnonzero(is_member & self._view.is_reachable)]

    def _schedule_job(self, time_s: float) -> None:
        self._job_at_s = min(self._job_at_s, time_s)

    def _get_job_time(self) -> float:
        """A job may run ahead of the pace, since one transfer takes several in a row.

        While link state keeps changing, only a job for which another slice waits may do so.
        """
        credit_s = self._timing.renewal_interval_s
        resume_at_s = self._paced_until_s - credit_s
        if not self._requested_digests:
            stable_at_s = self._links_changed_at_s + credit_s
            resume_at_s = max(resume_at_s, min(self._paced_until_s, stable_at_s))
        if self._bids.is_outdated:
            resume_at_s = self._bids.job_at_s
        if self._running_since_s is not None:
            return math.inf
        return max(self._job_at_s, resume_at_s, self._get_settling_time())

    def _get_settling_time(self) -> float:
        """Return until when a job awaits an event's link state, and its new relays' rates."""
        if self._unsolved_since_s == math.inf:
            return -math.inf
        has_rates = all(
            self._participants[1, index] and self._claims[index].sender == router
            for index, router in self._view.relays.items() - self._job_relays.items()
            if index != self._config.slice_index
        )
        is_complete = has_rates and not self._is_return_incomplete()
        if is_complete and self._link_reports.find_disputed_links() <= self._disputed_links:
            return -math.inf
        end_s = self._unsolved_since_s + self._timing.renewal_interval_s
        return min(self._links_changed_at_s + self._scale_timeout(MAX_QUIET_TIME_S), end_s)

    def _scale_timeout(self, timeout_s: float) -> float:
        return timeout_s * (OVERLOAD_FACTOR if self.is_overloaded else 1)

    def _is_return_incomplete(self) -> bool:
        """A transfer would then end after the lenders' step, and more routers may follow."""
        is_reachable = self._view.is_reachable
        was_reachable = resize_with_zeros(self._was_reachable, len(is_reachable))
        return self._view.needs_cut and bool((is_reachable > was_reachable).any())

    def _update_rates(self, now_s: float) -> None:
        network, self._rates_at_s = self._config.network, math.inf
        if not self._member_rates:
            return
        missing_routers = self._find_reachable_members() - self._member_rates.keys()
        # Each member first connects to a new relay. Incomplete rates cost all relays a solve.
        are_heard = self._heard_members >= missing_routers
        timeout_s = START_TIMEOUT_S if are_heard else MAX_REPLY_TIMEOUT_S
        if missing_routers and now_s < self._started_at_s + timeout_s:
            self._rates_at_s = now_s + self._timing.batch_delay_s
            return
        routers, site_count = (
            network.find_slice_routers(self._config.slice_index),
            network.topology.site_count,
        )
        rate_gbps: FloatArray = np.zeros((self._class_count, len(routers), site_count))
        for row, router in enumerate(routers):
            if (member_gbps := self._member_rates.get(router)) is not None:
                member_gbps = resize_with_zeros(member_gbps, site_count)
                rate_gbps[:, row] = select_class_rows(member_gbps, network)
        is_read = np.array([router in self._member_rates for router in routers])
        rate_gbps = self._moves.divide_rates(rate_gbps, is_read, now_s)
        self._rates_at_s = self._moves.find_next_move(self._view, now_s)
        self._rate_root, self._rates_sent_at_s, self._is_send_due = (
            _take_root(rate_gbps),
            now_s,
            True,
        )
        self._schedule_job(now_s + self._peer_delay_s)
        if self._frozen_root is not None:
            index, fractions = self._config.slice_index, self._held_fraction
            rates = rate_gbps, _square(self._frozen_root)
            fractions[index] = compute_held_fraction(*rates, fractions[index])

    def _start_job(self, own_root: FloatArray, granted_share: FloatArray, now_s: float) -> None:
        config, view = self._config, self._links_view
        rate_gbps = np.zeros((self._class_count, len(self._read_at_s), own_root.shape[-1]))
        is_pooled, has_rates = self._participants
        for index in np.flatnonzero(has_rates).tolist():
            root = self._claims[index].rate_root if index in self._claims else own_root
            rate_gbps[:, config.network.router_slice == index] = _square(root)
        if self._job_gbps is not None:  # Other relays may hear of a return before this one.
            rate_gbps[:, ~view.is_reachable] = self._job_gbps[:, ~view.is_reachable]
            rate_gbps *= has_rates[config.network.router_slice, None]
        self._job_gbps = rate_gbps
        constraints = config.network.build_path_constraints(view.link_state)
        held_share = self._compute_held_shares()
        traffic = NetworkTraffic(rate_gbps, view.active_gbps, constraints, is_pooled, held_share)
        granted_share = np.where(granted_share > 0, granted_share, config.own_share)
        is_requested = bool(self._requested_digests) or self._bids.is_outdated
        keeps_solution = 0 not in self._requested_digests
        self._job = BidJob(
            self._bidder, now_s, traffic, granted_share, is_requested, keeps_solution
        )
        self._bids.record_job(capacity_gbps := self._compute_reachable_capacity())
        self._running_since_s, self._requested_digests = now_s, set()
        self._withdraw_at_s = min(self._withdraw_at_s, now_s + self._timing.lease_s)
        self._job_digest, self._is_job_requested = 1 + zlib.crc32(capacity_gbps.data), is_requested
        self._disputed_links = self._link_reports.find_disputed_links()
        self._job_relays, self._was_reachable = self._view.relays, view.is_reachable


def _take_root(value: FloatArray) -> FloatArray:
    return np.sqrt(value).clip(max=MAX_ROOT).astype(np.float16)


def _square(root: FloatArray) -> FloatArray:
    value: FloatArray = root.astype(float) ** 2
    return value

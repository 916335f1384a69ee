"""A slice's rates while a site's traffic moves between its routers. No I/O.

The readings show a move only up to two intervals later. Until then the relay divides the site's
traffic evenly among the routers in service, as the controller does at the same change of links.
The traffic itself moves a moment later, and until then a router also keeps the part that it has.
"""

import math

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.ingress import MAX_MOVE_DURATION_S, MOVE_DELAY_S, compute_offered_fractions
from geltrun.model.packing import EPSILON_GBPS
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import NetworkView, ShareConfig, sort_relay_candidates

_MIN_RELATIVE_RATE = 1e-6  # so that the parts of a site's routers have a positive sum


class IngressMoves:
    """Its arrays have a row for each router of the slice."""

    def __init__(self, config: ShareConfig, view: NetworkView, timing: ShareTiming) -> None:
        self._topology = topology = config.network.topology
        self._routers = np.array(config.network.find_slice_routers(config.slice_index))
        self._site = topology.router_site[self._routers]
        self._duration_s = MAX_MOVE_DURATION_S + 2 * timing.reading_interval_s
        is_in_service = self._find_routers_in_service(view)
        self._next_fraction = self._compute_fractions(is_in_service)
        is_in_service[_find_failed_predecessor(config, view)] = True
        self._fraction = self._compute_fractions(is_in_service)  # to which the rates belong
        # Until ``_end_s``, a rate is the larger of ``_moved_gbps`` and its reading, which has
        # ``_weight`` from ``_moved_at_s`` on.
        self._moved_at_s, self._end_s = np.full((2, len(self._routers)), -math.inf)
        self._weight = np.ones(len(self._routers))
        self._moved_gbps: FloatArray | None = None
        # Of its site's busiest router, when it left. A router returns with as much traffic.
        self._relative_rate = np.full(len(self._routers), np.nan)

    def set_view(self, view: NetworkView) -> bool:
        """Return whether any traffic moves."""
        if not self._topology.has_routers:
            return False
        previous = self._next_fraction
        self._next_fraction = self._compute_fractions(self._find_routers_in_service(view))
        return not np.array_equal(previous, self._next_fraction)

    def divide_rates(self, read_gbps: FloatArray, is_read: BoolArray, now_s: float) -> FloatArray:
        """``read_gbps[class, router, site]`` is 0 unless ``is_read[router]``."""
        if self._moved_gbps is None:
            self._moved_gbps = np.zeros_like(read_gbps)
        rate_gbps = self._apply_moves(self._moved_gbps, read_gbps, self._weight, now_s)
        for site in np.unique(self._site[self._fraction != self._next_fraction]):
            self._start_move(np.flatnonzero(self._site == site), rate_gbps, is_read, now_s)
        self._fraction = self._next_fraction
        weight = np.where(now_s < self._moved_at_s, 1.0, self._weight)
        return self._apply_moves(self._moved_gbps, read_gbps, weight, now_s)

    def find_next_move(self, view: NetworkView, now_s: float) -> float:
        """Return when ``divide_rates`` next lowers the rate of a router whose traffic has left."""
        is_pending = (self._moved_at_s > now_s) & (self._weight < 1)
        is_pending &= view.is_reachable[self._routers]
        return float(self._moved_at_s[is_pending].min(initial=math.inf))

    def _start_move(
        self, rows: IntArray, rate_gbps: FloatArray, is_read: BoolArray, now_s: float
    ) -> None:
        """``rows`` are the routers of one site."""
        assert self._moved_gbps is not None
        old, new = self._fraction[rows], self._next_fraction[rows]
        if not len(read_rows := rows[(old > 0) & is_read[rows]]):
            return
        part_gbps = rate_gbps[:, read_rows].mean(axis=1)
        is_leaving, is_entering = self._next_fraction[read_rows] == 0, (old == 0) & (new > 0)
        self._relative_rate[rows[(old > 0) & (new == 0)]] = np.nan
        if is_leaving.any():
            # A sibling with more than a router that leaves has already taken some of its traffic.
            part_gbps = np.minimum(part_gbps, rate_gbps[:, read_rows[is_leaving]].mean(axis=1))
            total_gbps = rate_gbps[:, read_rows].sum(axis=(0, 2))
            relative_rate = total_gbps / (total_gbps.max() + EPSILON_GBPS)
            self._relative_rate[read_rows[is_leaving]] = relative_rate[is_leaving]
        relative_rate = np.where(is_entering, self._relative_rate[rows], 1.0)
        new = new * np.nan_to_num(relative_rate, nan=1.0).clip(min=_MIN_RELATIVE_RATE)
        new /= new.sum()
        self._moved_gbps[:, rows] = part_gbps[:, None] * new[:, None] / old.max()
        # A reading counts fully unless it is known how much of it moves.
        is_known = (self._end_s[rows] <= now_s) & ~np.isnan(relative_rate).any()
        weight = np.where(old > 0, new / old.max(), 1.0).clip(max=1.0)
        self._weight[rows] = np.where(is_known, weight, new > 0)
        delay_s = MAX_MOVE_DURATION_S if is_entering.any() else MOVE_DELAY_S
        self._moved_at_s[rows], self._end_s[rows] = now_s + delay_s, now_s + self._duration_s

    def _apply_moves(
        self, moved_gbps: FloatArray, read_gbps: FloatArray, weight: FloatArray, now_s: float
    ) -> FloatArray:
        rate_gbps = np.maximum(moved_gbps, read_gbps * weight[:, None])
        return np.asarray(np.where((now_s < self._end_s)[:, None], rate_gbps, read_gbps))

    def _find_routers_in_service(self, view: NetworkView) -> BoolArray:
        """Nobody advertises the failure of a link between two routers that have both stopped."""
        return view.link_state.find_routers_in_service(self._topology) & view.is_reachable

    def _compute_fractions(self, is_in_service: BoolArray) -> FloatArray:
        """A site without a router in service keeps its rates for their return."""
        return compute_offered_fractions(self._topology, is_in_service).take(self._routers)


def _find_failed_predecessor(config: ShareConfig, view: NetworkView) -> list[int]:
    """Return the relay whose failure, too recent to have a cut, has made this router the relay."""
    routers = sort_relay_candidates(config.network)
    members = routers[config.network.router_slice[routers] == config.slice_index].tolist()
    earlier = [e for e in members[: members.index(config.router)] if not view.is_reachable[e]]
    return earlier[-1:] if view.needs_cut else []

"""Decides when to solve: once per cycle, and whenever the last plan no longer fits.

Inside a cycle, changes of demand and shares count only beyond a deadband around the last plan's
inputs, so noise causes no plan. Changes of link state and shares are coalesced by ``backoff``.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import get_args

import numpy as np

from geltrun.controller.backoff import Backoff
from geltrun.controller.planning_job import (
    PlanningInputs,
    PlanningJob,
    PlanningResult,
    RoutingPlanner,
)
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig
from geltrun.model.events import Trigger
from geltrun.model.link_state import LinkState
from geltrun.model.plan import Routing
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import decode_granted_share
from geltrun.model.traffic import DemandEstimate
from geltrun.te.shares.settings import FLOOR_FRACTION
from geltrun.te.traffic_change import has_traffic_changed

# How long after a cycle's start a replan waits for that cycle's telemetry.
TELEMETRY_WAIT_S = 1.0
MAX_PAUSE_S = 2.0
# In scenario seconds: how long both phases of a share transfer take over wide-area delays, and how
# long restored capacity waits for its shares. Nothing is lost meanwhile that was carried before.
SHARE_TRANSFER_S = 1.6
HEAL_DELAY_S = 2.0
REPAIR_DURATION_S = 4.0  # for this long after a failure, a plan does not wait for a transfer to end
MIN_BUDGET_CHANGE = 0.005  # of the slice's budget, summed over the arcs
SHORTFALL_DEADBAND = 0.1  # the fraction of it that applies while the plan leaves demand unserved


class PlanningScheduler:
    def __init__(
        self, config: ControllerConfig, settings: ClusterSettings, planner: RoutingPlanner
    ) -> None:
        self._config = config
        self._settings = settings
        self._planner = planner
        self._sites = config.network.find_slice_sites(config.slice_index)
        self._capacity_gbps = config.network.topology.compute_arc_capacity()
        self._inputs = PlanningInputs()
        self._estimate: DemandEstimate | None = None
        self._rate_gbps: FloatArray = np.zeros(0)  # of the slice's own pairs
        self._planned_rate_gbps: FloatArray | None = None
        self._granted_units, self._followed_site = b"", -1
        self._follow_until_s = self._started_at_s = self._idle_until_s = -math.inf
        self._share = self._planned_share = config.share
        self._backoff = Backoff()
        self._triggered_at_s: dict[Trigger, float] = {}
        self._due_at_s, self._failed_at_s = math.inf, -math.inf
        self._is_short = self._is_running = self._has_discarded_result = False

    def set_estimate(self, estimate: DemandEstimate, now_s: float) -> None:
        self._estimate = estimate
        site_count = self._config.network.topology.site_count
        self._rate_gbps = estimate.demands.to_dense(site_count)[self._sites]
        if estimate.cycle != self._inputs.cycle:
            self._set_inputs(replace(self._inputs, cycle=estimate.cycle), "telemetry", now_s)
        elif has_traffic_changed(self._planned_rate_gbps, self._rate_gbps):
            self._request_job("demand", now_s)

    def set_link_state(self, link_state: LinkState, now_s: float) -> None:
        previous = self._inputs.link_state
        if link_state != previous:
            delay_s = self._backoff.record_event(now_s / self._settings.reaction_scale)
            is_heal = link_state.down_links < previous.down_links and bool(self._granted_units)
            if not link_state.down_links <= previous.down_links:
                self._failed_at_s = self._follow_until_s = now_s
            self._inputs = replace(self._inputs, link_state=link_state)
            self._request_job("link_state", now_s, max(delay_s, HEAL_DELAY_S * is_heal))

    def set_granted_units(self, site: int, granted_units: bytes, now_s: float) -> None:
        """Follow one router at a time, since the others repeat its changes with other delays."""
        is_followed = site == self._followed_site or now_s >= self._follow_until_s
        if granted_units == self._granted_units or not is_followed:
            return
        self._granted_units, self._followed_site = granted_units, site
        self._follow_until_s = now_s + self._settings.share_epoch_s / 4
        share = decode_granted_share(granted_units, len(self._share))
        if 2 * np.count_nonzero(share) > len(share):
            # The fault is then with the other arcs' owners, and not with this router.
            share = np.maximum(share, FLOOR_FRACTION * np.minimum(self._config.share, 1.0))
        self._share = (
            np.where(share > 0, share, self._share) if granted_units else self._config.share
        )
        change_gbps = (self._share - self._planned_share) * self._capacity_gbps
        deadband_gbps = MIN_BUDGET_CHANGE * (self._planned_share @ self._capacity_gbps)
        if np.abs(change_gbps).sum() > deadband_gbps * (
            SHORTFALL_DEADBAND if self._is_short else 1
        ):
            self._request_job("shares", now_s, SHARE_TRANSFER_S)
        if self._is_repairing(now_s) and np.maximum(change_gbps, 0.0).sum() > deadband_gbps:
            delay_s = self._backoff.record_event(now_s / self._settings.reaction_scale)
            self._request_job("shares", now_s, delay_s)

    def set_unresponsive_sites(self, sites: frozenset[int], now_s: float) -> None:
        self._set_inputs(replace(self._inputs, unresponsive_sites=sites), "router_state", now_s)

    def set_frozen_routings(self, routings: Mapping[int, Routing] | None, now_s: float) -> None:
        self._set_inputs(replace(self._inputs, frozen_routings=routings), "router_state", now_s)

    def get_start_time(self, now_s: float) -> float:
        """Return when the next job can start; ``math.inf`` if none is needed or one is running."""
        if self._is_running or self._estimate is None or self._inputs.frozen_routings == {}:
            return math.inf
        earliest_s = self._settings.get_cycle_start(self._inputs.cycle)
        next_cycle_s = self._settings.get_cycle_start(self._inputs.cycle + 1)
        if now_s >= next_cycle_s and "telemetry" not in self._triggered_at_s:
            earliest_s = next_cycle_s + min(TELEMETRY_WAIT_S, self._settings.cycle_s / 2)
        if self._triggered_at_s.keys() <= {"demand", "shares"} and not self._is_repairing(now_s):
            earliest_s = max(earliest_s, self._idle_until_s)
        return max(earliest_s, self._due_at_s)

    def record_progress(self, now_s: float) -> None:
        """Pause for as long as the last solve and rollout took, so that load cannot feed itself."""
        duration_s = min(now_s - self._started_at_s, MAX_PAUSE_S)
        self._idle_until_s = now_s + duration_s

    def start_job(
        self, compute_available_share: Callable[[frozenset[int], float], FloatArray], now_s: float
    ) -> PlanningJob | None:
        if self._estimate is None or now_s < self.get_start_time(now_s):
            return None
        inputs, link_state = self._inputs, self._inputs.link_state
        trigger = next(each for each in get_args(Trigger) if each in self._triggered_at_s)
        triggered_at_s = self._triggered_at_s[trigger]
        self._triggered_at_s, self._due_at_s, self._is_running = {}, math.inf, True
        self._planned_rate_gbps, self._planned_share = self._rate_gbps, self._share
        self._started_at_s = now_s
        unusable_links = link_state.down_links | link_state.drained_links
        capacity_gbps = self._config.network.topology.compute_arc_capacity(unusable_links)
        provisioned_share = self._config.share
        return PlanningJob(
            inputs,
            trigger,
            triggered_at_s,
            self._planner,
            self._estimate,
            capacity_gbps * (self._share / np.where(provisioned_share > 0, provisioned_share, 1.0)),
            compute_available_share(inputs.unresponsive_sites, now_s),
            sorted(set(self._sites) - inputs.unresponsive_sites),
        )

    def finish_job(self, result: PlanningResult) -> bool:
        """Return whether to roll ``result`` out. A failure preempts it, but not twice in a row."""
        self._planner, self._is_running = result.planner, False
        planned_gbps = result.diagnostics.get("planned_gbps", 0.0)
        self._is_short = planned_gbps < 0.999 * result.diagnostics.get("estimated_gbps", 0.0)
        is_stale = not self._inputs.link_state.down_links <= result.inputs.link_state.down_links
        self._has_discarded_result = is_stale and not self._has_discarded_result
        if self._has_discarded_result:
            self._triggered_at_s[result.trigger] = self._due_at_s = result.triggered_at_s
        return not self._has_discarded_result

    def _is_repairing(self, now_s: float) -> bool:
        return now_s < self._failed_at_s + REPAIR_DURATION_S * self._settings.reaction_scale

    def _set_inputs(self, inputs: PlanningInputs, trigger: Trigger, now_s: float) -> None:
        if inputs != self._inputs:
            self._inputs = inputs
            self._request_job(trigger, now_s)

    def _request_job(self, trigger: Trigger, now_s: float, scenario_delay_s: float = 0.0) -> None:
        if self._inputs.frozen_routings is None or trigger not in ("demand", "shares"):
            self._triggered_at_s.setdefault(trigger, now_s)
            due_at_s = now_s + scenario_delay_s * self._settings.reaction_scale
            self._due_at_s = min(self._due_at_s, due_at_s)

"""What each failure, heal and drain costs, measured from the event. See docs/reference/report.md.

The *loss* is the optimum of the network as it is, less the delivered traffic. The *avoidable loss*
of an event is the loss above its level before the event. Both count until the next event, and for
one cycle at most. A change of traffic does not raise the cost of a change of capacity.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from geltrun.lab.evaluation.baselines import GAP_TOLERANCE, BaselineRates
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.replay import CycleReplay
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.scenario import FaultKind
from geltrun.ops.history.faults import ROUTER_FAULTS

STOPPED_FRACTION = 0.9  # of the peak avoidable loss
SETTLED_FRACTION = 0.005  # of the settled throughput
NEAR_OPTIMUM_FRACTION = 0.01
LEVEL_CYCLE_FRACTION = 1 / 30  # the levels before an event and at its end are medians over this
SIMULTANEOUS_CYCLE_FRACTION = 1e-3  # changes this close to the first one form one event
# What the floor assumes of the hardware.
MIN_DETECTION_S = 0.03  # three missed BFD packets at 10 ms
MIN_FSYNC_S = 0.002


@dataclass(frozen=True)
class Floor:
    """The least that detection, propagation, round trips and fsync allow."""

    gigabits: float
    repair_s: float  # until the headends of nine tenths of the dropped traffic can know
    replan_s: float  # until every slice can have shrunk, then grown, its routers' allowances


@dataclass(frozen=True)
class NetworkEvent:
    """Durations are on the node clock. One that had not ended within ``window_s`` is None."""

    changes: list[str]
    cycle: int
    offset_s: float  # scenario seconds
    window_s: float
    lost_gigabits: float
    avoidable_gigabits: float
    peak_avoidable_gbps: float
    repair_s: float | None  # until nine tenths of that peak have stopped for good
    settled_s: float | None
    floor: Floor
    near_optimum_s: float | None = None  # until the throughput stays within 1% of the optimum


@dataclass(frozen=True, eq=False)
class LossTimeline:
    start_s: FloatArray  # [interval]
    delivered_gbps: FloatArray  # [interval]
    loss_gbps: FloatArray  # [interval]
    router_drop_gbps: dict[float, FloatArray]  # as in CycleReplay
    traffic_change_s: list[float]  # likewise

    @classmethod
    def from_replay(cls, replay: CycleReplay, baselines: BaselineRates) -> "LossTimeline":
        start_s = np.array(replay.boundary_s[:-1])
        segment = np.searchsorted(baselines.boundary_s, start_s, "right") - 1
        delivered_gbps = replay.interval_gbps["delivered"].copy()
        loss_gbps = np.array(baselines.optimum_gbps)[segment] - delivered_gbps
        return cls(
            start_s, delivered_gbps, loss_gbps, replay.router_drop_gbps, replay.traffic_change_s
        )

    @classmethod
    def from_parts(cls, parts: list["LossTimeline"]) -> "LossTimeline":
        return cls(
            np.concatenate([part.start_s for part in parts]),
            np.concatenate([part.delivered_gbps for part in parts]),
            np.concatenate([part.loss_gbps for part in parts]),
            {time_s: drop for part in parts for time_s, drop in part.router_drop_gbps.items()},
            [time_s for part in parts for time_s in part.traffic_change_s],
        )

    def select_period(self, start_s: float, end_s: float) -> "LossTimeline":
        """Keep the intervals that overlap the period, and the one before them."""
        first, stop = self.start_s.searchsorted([start_s, end_s], "right").tolist()
        kept = slice(max(first - 2, 0), stop)
        return LossTimeline(
            self.start_s[kept],
            self.delivered_gbps[kept],
            self.loss_gbps[kept],
            self.router_drop_gbps,
            [time_s for time_s in self.traffic_change_s if start_s <= time_s < end_s],
        )

    def compute_overlap(self, start_s: float, end_s: float) -> FloatArray:
        """Return the seconds of each interval that lie between the two times."""
        return np.diff(np.append(self.start_s, math.inf).clip(start_s, end_s))


def list_network_changes(context: RunContext, end_s: float) -> dict[float, list[str]]:
    """Return what changed at the time of each event of a run that ends at ``end_s``."""
    events: dict[float, list[str]] = defaultdict(list)
    settings, event_at_s = context.settings, -math.inf
    for time_s, description in sorted(_describe_changes(context), key=lambda item: item[0]):
        if settings.epoch_s <= time_s < end_s:
            if time_s > event_at_s + SIMULTANEOUS_CYCLE_FRACTION * settings.cycle_s:
                event_at_s = time_s
            events[event_at_s].append(description)
    return events


def list_timeline_cycles(context: RunContext, end_s: float) -> set[int]:
    """Return the cycles whose ``LossTimeline`` the events need."""
    cycles = map(context.settings.get_cycle, list_network_changes(context, end_s))
    return {cycle + step for cycle in cycles for step in (-1, 0, 1)}


def measure_events(
    context: RunContext, end_s: float, timelines: Mapping[int, LossTimeline]
) -> list[NetworkEvent]:
    if not timelines:
        return []
    timeline = LossTimeline.from_parts(list(timelines.values()))
    changes = list_network_changes(context, end_s)
    return [
        _measure_event(context, timeline, changes[time_s], time_s, next_time_s)
        for time_s, next_time_s in itertools.pairwise([*changes, end_s])
    ]


def _describe_changes(context: RunContext) -> Iterator[tuple[float, str]]:
    topology = context.network.topology
    noun = "router" if topology.has_routers else "site"
    for fault in context.faults:
        verbs = "fail", "heal"
        if fault.origin == "migration" or fault.kind is FaultKind.ROUTER_DRAIN:
            continue
        if fault.kind is FaultKind.LINK_DOWN:
            target = f"link {topology.get_link_name(fault.target)}"
        elif fault.kind is FaultKind.CLOCK_STEP:
            verbs, target = ("step", "correct"), f"clock {topology.router_names[fault.target]}"
        elif fault.kind in ROUTER_FAULTS:
            target = f"{noun} {topology.router_names[fault.target]}"
        else:
            verbs, target = ("start", "end"), f"{fault.kind} {fault.target}"
        yield fault.start_s, f"{verbs[0]} {target}"
        yield fault.end_s, f"{verbs[1]} {target}"
    for old, new in zip(context.drains, context.drains[1:], strict=False):
        for verb, first, second in ("drain", new, old), ("undrain", old, new):
            for link in sorted(first.links - second.links):
                yield new.since_s, f"{verb} link {topology.get_link_name(link)}"
            for router in sorted(first.sites - second.sites):
                yield new.since_s, f"{verb} {noun} {topology.router_names[router]}"


def _measure_event(
    context: RunContext,
    timeline: LossTimeline,
    changes: list[str],
    time_s: float,
    next_time_s: float,
) -> NetworkEvent:
    settings = context.settings
    end_s = min(next_time_s, time_s + settings.cycle_s)
    level_s = LEVEL_CYCLE_FRACTION * settings.cycle_s
    timeline = timeline.select_period(time_s - level_s, end_s)
    duration_s, loss_gbps = timeline.compute_overlap(time_s, end_s), timeline.loss_gbps
    before_s = timeline.compute_overlap(time_s - level_s, time_s)
    final_s = timeline.compute_overlap(max(end_s - level_s, time_s), end_s)
    settled_gbps = _compute_quantile(timeline.delivered_gbps, final_s)
    optimum_gbps = timeline.delivered_gbps + loss_gbps
    lost_gigabits = float(np.maximum(loss_gbps, 0.0) @ duration_s)
    level_gbps = max(_compute_quantile(loss_gbps, before_s), 0.0)
    if all(change.split()[1] in ("link", "site", "router") for change in changes):
        loss_gbps = _exclude_traffic_changes(context, timeline, level_gbps, time_s, end_s)
    avoidable_gbps = np.maximum(loss_gbps - level_gbps, 0.0)
    peak_gbps = float(avoidable_gbps[duration_s > 0].max())

    def measure_duration(is_unfinished: BoolArray) -> float | None:
        stop = np.flatnonzero(is_unfinished & (duration_s > 0)).max(initial=-1) + 1
        return float(duration_s[:stop].sum()) if duration_s[stop:].any() else None

    # The optimum does not resolve a smaller loss.
    stopped_gbps = max((1 - STOPPED_FRACTION) * peak_gbps, GAP_TOLERANCE * settled_gbps)
    deviation_gbps = np.abs(loss_gbps - _compute_quantile(loss_gbps, final_s))
    cycle = settings.get_cycle(time_s + 1e-5)  # a cycle's start must not round into the one before
    return NetworkEvent(
        changes,
        cycle,
        offset_s=max(round(settings.get_offset(cycle, time_s), 3), 0.0),
        window_s=end_s - time_s,
        lost_gigabits=lost_gigabits,
        avoidable_gigabits=float(avoidable_gbps @ duration_s),
        peak_avoidable_gbps=peak_gbps,
        repair_s=measure_duration(avoidable_gbps > stopped_gbps),
        settled_s=measure_duration(deviation_gbps > SETTLED_FRACTION * settled_gbps),
        floor=_compute_floor(context, time_s, timeline.router_drop_gbps[time_s], peak_gbps),
        near_optimum_s=measure_duration(loss_gbps > NEAR_OPTIMUM_FRACTION * optimum_gbps),
    )


def _exclude_traffic_changes(
    context: RunContext, timeline: LossTimeline, level_gbps: float, time_s: float, end_s: float
) -> FloatArray:
    """Return the loss, bounded after each change of traffic by its value just before.

    If traffic changes together with the event, the bound is the capacity that the event changed.
    """
    loss_gbps = timeline.loss_gbps.copy()
    tolerance_s = SIMULTANEOUS_CYCLE_FRACTION * context.settings.cycle_s
    for change_s in timeline.traffic_change_s:
        index = int(np.searchsorted(timeline.start_s, change_s))
        if abs(change_s - time_s) <= tolerance_s:
            times_s = math.nextafter(time_s, -math.inf), time_s + tolerance_s
            before, after = map(context.compute_usable_conditions, times_s)
            old, new = map(context.get_drains, times_s)
            routers = list(old.sites ^ new.sites)
            changed_gbps = np.abs(before.capacity_gbps - after.capacity_gbps).sum()
            changed_gbps += after.capacity_gbps[
                np.isin(context.network.topology.arc_tail, routers)
            ].sum()
            loss_gbps[index:] = np.minimum(loss_gbps[index:], level_gbps + changed_gbps)
        elif time_s < change_s < end_s:
            loss_gbps[index:] = np.minimum(loss_gbps[index:], max(loss_gbps[index - 1], level_gbps))
    return loss_gbps


def _compute_quantile(value: FloatArray, weight: FloatArray, fraction: float = 0.5) -> float:
    """Return 0 if no value has a weight."""
    if not weight.any():
        return 0.0
    value, weight = value[weight > 0], weight[weight > 0]
    return float(np.quantile(value, fraction, weights=weight, method="inverted_cdf"))


def _compute_floor(
    context: RunContext, time_s: float, router_drop_gbps: FloatArray, peak_gbps: float
) -> Floor:
    network, topology = context.network, context.network.topology
    before, after = (
        context.compute_usable_conditions(each)
        for each in (math.nextafter(time_s, -math.inf), time_s)
    )
    is_live = after.capacity_gbps > 0
    ends = topology.arc_tail[is_live], topology.arc_head[is_live]
    graph = csr_array((after.latency_ms[is_live] / 1000, ends), (topology.router_count,) * 2)
    witnesses = np.unique(topology.arc_tail[before.capacity_gbps != after.capacity_gbps])
    known_at_s = np.nan_to_num(dijkstra(graph, indices=witnesses, min_only=True), posinf=0.0)
    known_at_s += MIN_DETECTION_S
    graphs, replan_s = (graph, graph.T.tocsr()), 0.0
    for routers in map(network.find_slice_routers, range(network.slice_count)):
        start_s = np.where(after.is_down, np.inf, known_at_s + 2 * MIN_FSYNC_S)[routers]
        if np.isfinite(start_s).any():
            replan_s = max(replan_s, _find_fastest_replan(graphs, routers, start_s))
    drop_gbps = np.where(router_drop_gbps > 1e-6, router_drop_gbps, 0.0)
    drop_gbps *= min(peak_gbps / (drop_gbps.sum() or 1.0), 1.0)
    repair_s = _compute_quantile(known_at_s, drop_gbps, STOPPED_FRACTION)
    return Floor(float(drop_gbps @ known_at_s), repair_s, replan_s)


def _find_fastest_replan(
    graphs: tuple[csr_array, csr_array], routers: list[int], start_s: FloatArray
) -> float:
    """Return the least ``start_s`` plus one round trip to shrink and one way to grow.

    The way to one candidate's farthest router bounds all others, so few of them need a search.
    """

    def compute_durations(graph: csr_array, index: np.intp) -> FloatArray:
        delay_s = dijkstra(graph, indices=routers[index])[routers]
        return np.asarray(3 * np.nan_to_num(delay_s, posinf=0.0))

    bound_s, evaluated = start_s, set()
    while (index := bound_s.argmin()) not in evaluated:
        evaluated.add(index)
        farthest = compute_durations(graphs[0], index).argmax()
        bound_s = np.maximum(bound_s, start_s + compute_durations(graphs[1], farthest))
    return float(bound_s[index])

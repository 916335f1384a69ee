"""What each event cost in time, traffic, messages and CPU time, and its stages second by second."""

from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from experiments.fault_costs.schedule import SAMPLE_INTERVAL_S, Network, read_epoch
from geltrun.model import events
from geltrun.storage.event_log import RefitSummary, read_events

# The minimum of an event is one flood, one synchronization of each returning bundle from both
# ends, one plan and two fits of its policies for each router, and the start of each process.
MESSAGE_CPU_S = 0.0003
FIT_CPU_S = 0.002
START_CPU_S = 0.06
COUNTED_EVENTS = {
    events.RouterStarted: "start",
    events.LinkStatusChanged: "link",
    events.NeighbourLost: "lost",
    events.FenceAccepted: "fence",
    events.RoutersRevoked: "revoke",
    events.PlanAccepted: "plan",
    events.RolloutFinished: "rollout",
    events.ForwardingChanged: "refit",
    RefitSummary: "refit",
    events.SharesChanged: "grant",
}
CPU_COLUMNS = ("router", "controller", "other")
MESSAGE_COLUMNS = ("link_state", "share", "request")
STATE_COLUMNS = ("closed", "floor")


def read_stages(path: Path) -> list[tuple[float, str, int]]:
    """Return (time_s, column, increment). A state column counts the routers in that state."""
    rows, states = [], dict.fromkeys(STATE_COLUMNS, False)
    types = [*COUNTED_EVENTS.keys() - {RefitSummary}, events.GrantsChanged]
    for event in read_events(path, types, has_refit_arrays=False):
        if column := COUNTED_EVENTS.get(type(event)):
            rows.append((event.time_s, column, 1))
        match event:
            case RefitSummary():
                column, state = "closed", not event.admits_traffic
            case events.ForwardingChanged():
                column, state = "closed", not event.policies.rate_limit_gbps.any()
            case events.GrantsChanged():
                column, state = "floor", event.ungranted_arc_count > 0
            case _:
                continue
        rows.append((event.time_s, column, state - states[column]))
        states[column] = state
    return rows


class Timeline:
    """Cumulative counts as functions of the seconds since cycle 0."""

    def __init__(self, options, records: list[dict]) -> None:
        paths = sorted((options.cluster_directory / "logs").glob("[rc]o*.events"))
        with ProcessPoolExecutor(options.workers) as executor:
            rows = sorted(row for rows in executor.map(read_stages, paths) for row in rows)
        steps, epoch_s = defaultdict(lambda: [(-np.inf, 0)]), read_epoch(options)
        for time_s, column, increment in rows:
            steps[column].append((time_s - epoch_s, steps[column][-1][1] + increment))
        self.stage_columns = [*dict.fromkeys(COUNTED_EVENTS.values())]
        self._steps = {
            name: np.array(steps[name]).T for name in (*self.stage_columns, *STATE_COLUMNS)
        }
        samples = [record for record in records if record["kind"] == "usage"]
        self._sample_times_s = np.array([sample["time_s"] for sample in samples])
        self._usage = {
            name: np.array([sample[name] for sample in samples])
            for name in (*CPU_COLUMNS, *MESSAGE_COLUMNS)
        }

    def get_count(self, column: str, time_s: float) -> float:
        if column in self._usage:
            return np.interp(time_s, self._sample_times_s, self._usage[column])
        times_s, counts = self._steps[column]
        return counts[np.searchsorted(times_s, time_s) - 1]

    def compute_increase(self, columns, start_s: float, end_s: float) -> float:
        return sum(self.get_count(name, end_s) - self.get_count(name, start_s) for name in columns)

    def compute_idle_rate(self, columns) -> float:
        """Return the lowest mean rate over 4 s of the run."""
        starts_s = np.arange(0, self._sample_times_s[-1] - 4)
        return min(self.compute_increase(columns, start_s, start_s + 4) / 4 for start_s in starts_s)


def find_up_time(phase: dict, outages: list) -> float:
    """Return when the last process that the phase starts is up, or else the phase's start."""
    ends_s = [
        end_s
        for _, end_s, kind, _ in outages
        if kind == "site" and phase["start_s"] < end_s < phase["end_s"]
    ]
    return max(ends_s, default=phase["start_s"])


def summarize_event(
    network: Network, phase: dict, series: dict, timeline: Timeline, outages: list
) -> dict:
    """Messages and CPU time are those above the idle rate, until 3 s after the recovery."""
    start_s, end_s, sites = phase["start_s"], phase["end_s"], phase["affected_sites"]
    selected = (series["time_s"] >= start_s) & (series["time_s"] < end_s)
    time_s, optimum_gbps = series["time_s"][selected], series["optimum_gbps"][selected]
    loss_gbps, up_s = (
        optimum_gbps - series["delivered_gbps"][selected],
        find_up_time(phase, outages),
    )
    is_low = loss_gbps > 0.01 * optimum_gbps
    recovered_s = (time_s[is_low] + SAMPLE_INTERVAL_S / 2).max(initial=start_s)
    bound = ">" * bool(is_low[-1])
    is_affected = np.isin(np.arange(network.site_count), sites)
    own_gbps = network.demand_gbps[is_affected[:, None] | is_affected].sum()
    if phase["name"] == "rolling-restart":  # Each demand is affected at both of its ends.
        own_gbps *= 2
    start_count = timeline.compute_increase(["start"], start_s, end_s)
    is_return = not (phase["down_sites"] or phase["down_bundles"])
    bundle_count = (
        np.count_nonzero(is_affected[network.arc_tail] | is_affected[network.arc_head]) // 2
    )
    running_count = network.site_count - len(phase["down_sites"])
    flood_count = network.site_count if phase["name"] == "rolling-restart" else 1
    min_message_count = running_count * (flood_count + 1) + 4 * bundle_count * is_return
    min_cpu_s = min_message_count * MESSAGE_CPU_S + 2 * running_count * FIT_CPU_S
    min_cpu_s += start_count * START_CPU_S
    window_end_s = min(recovered_s + 3, end_s)
    message_count, cpu_s = (
        timeline.compute_increase(columns, start_s, window_end_s)
        - timeline.compute_idle_rate(columns) * (window_end_s - start_s)
        for columns in (MESSAGE_COLUMNS, CPU_COLUMNS)
    )
    loss_gigabits = loss_gbps.sum() * SAMPLE_INTERVAL_S
    return {
        "event": phase["name"],
        "up s": f"{up_s - start_s:.1f}",
        "recovery s": f"{bound}{recovered_s - start_s:.1f}",
        "from up s": f"{bound}{max(recovered_s - up_s, 0):.1f}",
        "loss Tb": f"{loss_gigabits / 1e3:.0f}",
        "from up Tb": f"{loss_gbps[time_s >= up_s].sum() * SAMPLE_INTERVAL_S / 1e3:.0f}",
        "own s": f"{loss_gigabits / own_gbps:.1f}",
        "messages": f"{message_count:.0f}",
        "min messages": str(min_message_count),
        "CPU s": f"{cpu_s:.1f}",
        "min CPU s": f"{min_cpu_s:.1f}",
    }


def list_stages(
    network: Network, phase: dict, series: dict, timeline: Timeline, step_s: float
) -> list[dict]:
    """Return one row per `step_s`, until the third in which the phase has recovered for good.

    The columns from, to and rest give the percentage delivered of the demands from the affected
    sites, of the others to them, and of the remaining ones. `closed` counts the routers that admit
    nothing, and `floor` those that lack a grant.
    """
    is_affected = np.isin(np.arange(network.site_count), phase["affected_sites"])
    rows, low_count = [], 0
    for start_s in np.arange(phase["start_s"], phase["end_s"], step_s).tolist():
        end_s = min(start_s + step_s, phase["end_s"])
        selected = (series["time_s"] >= start_s) & (series["time_s"] < end_s)
        ratio = series["delivered_gbps"][selected] / series["optimum_gbps"][selected]
        row = {"time s": f"{start_s:.1f}", "%": f"{100 * ratio.mean():.1f}"}
        pair_masks = {
            "from": np.outer(is_affected, np.ones_like(is_affected)),
            "to": np.outer(~is_affected, is_affected),
            "rest": np.outer(~is_affected, ~is_affected),
        }
        group_gbps = series["group_gbps"][selected].mean(axis=0)
        pair_group = network.site_group[:, None] * len(group_gbps) + network.site_group
        for name, mask in pair_masks.items():
            delivered_gbps = group_gbps.ravel()[np.unique(pair_group[mask])].sum()
            row[name] = f"{100 * delivered_gbps / max(network.demand_gbps[mask].sum(), 1):.1f}"
        for name in "blackholed", "policed":
            row[f"{name[:5]} Tbps"] = f"{series[f'{name}_gbps'][selected].mean() / 1e3:.1f}"
        for name in CPU_COLUMNS:
            cores = timeline.compute_increase([name], start_s, end_s) / (end_s - start_s)
            row[f"{name[:4]} CPU"] = f"{cores:.1f}"
        for name in *MESSAGE_COLUMNS, *timeline.stage_columns:
            row[name] = f"{timeline.compute_increase([name], start_s, end_s):.0f}"
        rows.append(
            row | {name: f"{timeline.get_count(name, end_s):.0f}" for name in STATE_COLUMNS}
        )
        low_count = len(rows) if ratio.min() < 0.99 else low_count
    return rows[: low_count + 3]

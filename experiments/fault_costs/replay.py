"""Computes the delivered traffic from a run's trace, independently of ``geltrun report``."""

import json
import math
import zlib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import numpy as np

from experiments.fault_costs.schedule import (
    SAMPLE_INTERVAL_S,
    Network,
    read_epoch,
    read_json_lines,
    run_geltrun,
)
from geltrun.model.events import IngressChanged
from geltrun.storage.event_log import read_events


def read_node_logs(options) -> dict[str, list[dict]]:
    """Return each node's log records, with `offset_s` in seconds since cycle 0."""
    epoch_s, logs = read_epoch(options), {}
    for directory in (options.cluster_directory / "nodes").iterdir():
        paths = sorted(directory.glob("node.log*"), reverse=True)
        logs[directory.name] = [
            record | {"offset_s": datetime.fromisoformat(record["time"]).timestamp() - epoch_s}
            for path in paths
            for record in read_json_lines(path)
        ]
    return logs


def list_outages(
    network: Network, schedule: dict, logs: dict
) -> list[tuple[float, float, str, int]]:
    """Return (start_s, end_s, "site" or "bundle", index). An outage ends at RouterStarted."""
    outages = []
    for event in schedule["events"]:
        if network.router_key in event:
            site = network.site_names.index(event[network.router_key])
            start_s = event["start_cycle"] * schedule["cycle_s"] + event["offset_s"]
            end_s = (
                event.get("end_cycle", event["start_cycle"]) * schedule["cycle_s"]
                + event["offset_s"]
                + event.get("duration_s", 0)
            )
            if event["kind"] != "router_pause":
                starts_s = [
                    each["offset_s"]
                    for each in logs[f"router-{site}"]
                    if each["message"] == "RouterStarted"
                ]
                end_s = min((time_s for time_s in starts_s if time_s >= end_s), default=math.inf)
            else:
                outages += list_blocked_bundles(network, site, start_s, end_s, logs)
            outages.append((start_s, end_s, "site", site))
    for phase in schedule["phases"]:
        outages += [
            (phase["start_s"], phase["end_s"], "bundle", bundle) for bundle in phase["down_bundles"]
        ]
    return outages


def list_blocked_bundles(
    network: Network, site: int, paused_at_s: float, resumed_at_s: float, logs: dict
) -> list:
    """A neighbour that has detected a pause accepts no traffic until it advertises a link as up."""
    outages = []
    for arc in np.flatnonzero(network.arc_tail == site).tolist():
        changes = [
            record
            for record in logs[f"router-{network.arc_head[arc]}"]
            if record["message"] == "LinkStatusChanged"
            and record["offset_s"] >= paused_at_s
            and record["link"] in network.bundle_links[arc // 2]
        ]
        is_up = {each["link"]: each["is_up"] for each in changes if each["offset_s"] < resumed_at_s}
        if len(is_up) == len(network.bundle_links[arc // 2]) and not any(is_up.values()):
            times_s = [each["offset_s"] for each in changes if each["offset_s"] >= resumed_at_s]
            outages.append((resumed_at_s, min(times_s, default=math.inf), "bundle", arc // 2))
    return outages


def list_ingress_moves(options, network: Network) -> list[tuple[float, np.ndarray]]:
    """Return (time_s, fraction[site]) of each division of the locations' traffic among routers."""
    paths = (options.cluster_directory / "logs").glob("replayer-*.events")
    events = [event for path in paths for event in read_events(path, [IngressChanged])]
    is_in_service, epoch_s = np.ones(network.site_count), read_epoch(options)
    moves = [(-math.inf, network.compute_ingress_fractions(is_in_service))]
    for event in sorted(events, key=lambda event: event.moves_at_s):
        is_in_service[list(event.routers)] = event.is_in_service
        moves.append((event.moves_at_s - epoch_s, network.compute_ingress_fractions(is_in_service)))
    return moves


def extract_flows(network: Network, trace: dict, change: int) -> tuple:
    """Return rate_gbps[2, path], first_hop[path] and arc[hop] of the paths that `change` loads.

    The rates are the path's parts of the location's whole demand, and of the rate limit.
    """
    first, last = trace["change_policy_offset"][change : change + 2]
    path_offset = trace["policy_path_offset"][first : last + 1]
    path_policy = np.repeat(np.arange(last - first), np.diff(path_offset))
    weight = trace["path_weight"][path_offset[0] : path_offset[-1]].astype(float)
    demand_gbps = network.location_gbps[
        network.site_location[trace["change_site"][change]], trace["policy_target"][first:last]
    ]
    limit_gbps = np.minimum(demand_gbps, trace["policy_rate_limit_gbps"][first:last])
    weight_sum = np.bincount(path_policy, weight, last - first)
    rate_gbps = weight * ([demand_gbps, limit_gbps] / np.maximum(weight_sum, 1e-30))[:, path_policy]
    paths = np.flatnonzero(rate_gbps[1] > 0)
    site_offset = trace["path_site_offset"][path_offset[0] + paths]
    hop_count = trace["path_site_offset"][path_offset[0] + paths + 1] - site_offset - 1
    first_hop = np.cumsum(hop_count) - hop_count
    position = np.repeat(site_offset - first_hop, hop_count) + np.arange(hop_count.sum())
    return (
        rate_gbps[:, paths],
        first_hop,
        network.arc_index[trace["path_site"][position], trace["path_site"][position + 1]],
    )


def extract_final_state(network: Network, trace_path: Path) -> tuple[dict, dict]:
    """Return the last flows by site and the last policer shares by arc in `trace_path`."""
    trace = dict(np.load(trace_path))
    last_change = {int(site): change for change, site in enumerate(trace["change_site"])}
    share_arcs = network.arc_index[trace["share_source"], trace["share_target"]].tolist()
    flows = {site: extract_flows(network, trace, change) for site, change in last_change.items()}
    return flows, dict(zip(share_arcs, trace["share_fraction"], strict=False))


def replay_cycle(
    network: Network,
    trace_path: Path,
    flows: dict,
    shares: dict,
    outages: list,
    moves: list,
    cycle_s: int,
) -> list[dict]:
    """Return one sample per SAMPLE_INTERVAL_S. Its `utilization` is the maximum over every change.

    A path that meets a stopped router or a failed bundle loads only the arcs before it. A path
    delivers the fraction that its most restrictive slice policer passes.
    """
    trace, start_s = dict(np.load(trace_path)), int(trace_path.stem[6:]) * cycle_s
    arc_count, no_flows = (
        len(network.arc_tail),
        (np.zeros((2, 0)), np.zeros(0, int), np.zeros(0, int)),
    )
    share = np.array([shares.get(arc, np.zeros(network.slice_count)) for arc in range(arc_count)]).T
    share_arc, share_index = network.arc_index[trace["share_source"], trace["share_target"]], 0
    site_load_gbps, slice_load_gbps = (
        np.zeros((network.site_count, arc_count)),
        np.zeros_like(share),
    )
    admitted_gbps, live_rates_gbps = np.zeros(network.site_count), {}
    group_count, target_groups = network.site_group.max() + 1, {}
    is_site_down, is_arc_down = np.zeros(network.site_count, bool), np.zeros(arc_count, bool)
    fraction = [fraction for time_s, fraction in moves if time_s <= start_s][-1].copy()

    def update_site(site: int) -> None:
        (demand_gbps, limit_gbps), first_hop, arc = flows.setdefault(site, no_flows)
        rate_gbps = np.minimum(demand_gbps * fraction[site], limit_gbps) * (not is_site_down[site])
        hop_count, down_count = (
            np.diff(first_hop, append=len(arc)),
            np.cumsum(np.r_[0, is_arc_down[arc]]),
        )
        is_reached = down_count[1:] == np.repeat(down_count[first_hop], hop_count)
        load_gbps = np.bincount(arc, np.repeat(rate_gbps, hop_count) * is_reached, arc_count)
        slice_load_gbps[network.site_slice[site]] += load_gbps - site_load_gbps[site]
        site_load_gbps[site] = load_gbps
        last_hop = first_hop + hop_count - 1
        live_rates_gbps[site] = rate_gbps * is_reached[last_hop]
        target_groups[site] = network.site_group[network.arc_head[arc[last_hop]]]
        admitted_gbps[site] = rate_gbps[~is_site_down[network.arc_head[arc[last_hop]]]].sum()

    def update_topology(time_s: float) -> None:
        is_site_down[:] = is_arc_down[:] = False
        for begin_s, end_s, kind, index in outages:
            if begin_s <= time_s < end_s:
                if kind == "site":
                    is_site_down[index] = True
                else:
                    is_arc_down[2 * index : 2 * index + 2] = True
        is_arc_down[is_site_down[network.arc_tail] | is_site_down[network.arc_head]] = True
        for site in range(network.site_count):
            update_site(site)

    def compute_delivered() -> tuple[np.ndarray, np.ndarray]:
        """Return the Gbps by slice, and by the groups of the source and the target."""
        group_gbps = np.zeros((group_count, group_count))
        passed = np.minimum(
            1, (share * network.capacity_gbps + 1e-3) / np.maximum(slice_load_gbps, 1e-9)
        )
        is_policed, delivered_gbps = passed.min(axis=1) < 1, np.zeros(network.slice_count)
        for site, rate_gbps in live_rates_gbps.items():
            slice_index, (_, first_hop, arc) = network.site_slice[site], flows[site]
            if is_policed[slice_index] and len(arc):
                rate_gbps = rate_gbps * np.minimum.reduceat(passed[slice_index, arc], first_hop)
            delivered_gbps[slice_index] += rate_gbps.sum()
            group_gbps[network.site_group[site]] += np.bincount(
                target_groups[site], rate_gbps, group_count
            )
        return delivered_gbps, group_gbps

    boundaries_s = {start_s} | {
        time_s for each in outages for time_s in each[:2] if 0 < time_s - start_s < cycle_s
    }
    steps = [(time_s, 0, 0) for time_s in boundaries_s]
    steps += [
        (time_s, -1, index)
        for index, (time_s, _) in enumerate(moves)
        if 0 < time_s - start_s < cycle_s
    ]
    steps += [
        (start_s + time_s, 1, change)
        for change, time_s in enumerate(trace["change_time_s"].tolist())
    ]
    steps += [
        (start_s + time_s, 2, 0)
        for time_s in np.arange(SAMPLE_INTERVAL_S / 2, cycle_s, SAMPLE_INTERVAL_S)
    ]
    # A restarted process has no policies until its first change.
    # Only such an outage ends at a fractional time.
    restarted_sites = {
        end_s: index
        for _, end_s, kind, index in outages
        if kind == "site" and isinstance(end_s, float)
    }
    samples, peak_utilization, utilization, is_stale = [], 0.0, 0.0, True
    for time_s, step_kind, change in sorted(steps):
        if step_kind == -1:
            moved_sites = np.flatnonzero(moves[change][1] != fraction).tolist()
            fraction[:] = moves[change][1]
            for site in moved_sites:
                update_site(site)
        elif step_kind == 0:
            if time_s in restarted_sites:
                flows[restarted_sites[time_s]] = no_flows
            update_topology(time_s)
        elif step_kind == 1:
            site = int(trace["change_site"][change])
            flows[site] = extract_flows(network, trace, change)
            update_site(site)
        if step_kind < 2:
            utilization, is_stale = (
                (slice_load_gbps.sum(axis=0) / network.capacity_gbps).max(),
                True,
            )
            peak_utilization = max(peak_utilization, utilization)
            continue
        share_end = np.searchsorted(trace["share_time_s"], time_s - start_s)
        share[:, share_arc[share_index:share_end]] = trace["share_fraction"][
            share_index:share_end
        ].T
        if is_stale or share_end > share_index:
            (slice_gbps, group_gbps), live_gbps = (
                compute_delivered(),
                sum(each.sum() for each in live_rates_gbps.values()),
            )
        samples.append(
            dict(
                time_s=round(time_s, 3),
                delivered_gbps=slice_gbps.sum(),
                blackholed_gbps=admitted_gbps.sum() - live_gbps,
                policed_gbps=live_gbps - slice_gbps.sum(),
                utilization=peak_utilization,
                group_gbps=group_gbps,
                down_site_count=int(is_site_down.sum()),
                **{f"slice_{index}_gbps": rate_gbps for index, rate_gbps in enumerate(slice_gbps)},
            )
        )
        share_index, peak_utilization, is_stale = share_end, utilization, False
    samples[-1]["utilization"] = max(samples[-1]["utilization"], peak_utilization)
    return samples


def replay_trace(options, network: Network, outages: list, cycle_s: int) -> dict[str, np.ndarray]:
    trace_paths = sorted((options.cluster_directory / "trace").glob("cycle-*.npz"))
    flows, shares, futures, moves = {}, {}, [], list_ingress_moves(options, network)
    with ProcessPoolExecutor(options.workers) as executor:
        final_states = list(
            executor.map(extract_final_state, [network] * len(trace_paths), trace_paths)
        )
        for trace_path, (final_flows, final_shares) in zip(trace_paths, final_states, strict=False):
            futures.append(
                executor.submit(
                    replay_cycle, network, trace_path, flows, shares, outages, moves, cycle_s
                )
            )
            flows, shares = flows | final_flows, shares | final_shares
        samples = [sample for future in futures for sample in future.result()]
    return {key: np.array([sample[key] for sample in samples]) for key in samples[0]}


def compute_optimum(options, network: Network, down_sites: tuple, down_bundles: tuple) -> dict:
    """Return the summary of `geltrun plan` without `down_sites` and `down_bundles`."""
    arguments = [f"--fail-{network.router_key}={network.site_names[site]}" for site in down_sites]
    arguments += [
        f"--fail-link={link}" for bundle in down_bundles for link in network.bundle_links[bundle]
    ]
    path = (
        options.fixture_directory / f"optimum-{zlib.crc32(' '.join(arguments).encode()):08x}.json"
    )
    if not path.exists():
        scenario_directory = options.fixture_directory / "generated"
        output = run_geltrun(
            options, "plan", scenario_directory, "--cycle", network.peak_row, "--json", *arguments
        )
        path.write_text(json.dumps(json.loads(output)["summary"]))
    return json.loads(path.read_text())


def compute_optima(options, network: Network, phases: list[dict]) -> list[float]:
    """Return the upper bound in Gbps of each phase. The fixture caches it."""
    failures = [(tuple(phase["down_sites"]), tuple(phase["down_bundles"])) for phase in phases]
    with ThreadPoolExecutor(options.workers) as executor:
        optima = {
            failure: executor.submit(compute_optimum, options, network, *failure)
            for failure in set(failures)
        }
    return [optima[failure].result()["upper_bound_gbps"] for failure in failures]

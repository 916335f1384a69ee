"""Summarizes a run's phases, and checks its promises."""

import json
import math
from collections import Counter, defaultdict

import numpy as np

from experiments.fault_costs.replay import (
    compute_optima,
    list_outages,
    read_node_logs,
    replay_trace,
)
from experiments.fault_costs.schedule import (
    SAMPLE_INTERVAL_S,
    Network,
    read_json_lines,
    run_geltrun,
)
from experiments.fault_costs.timeline import Timeline, list_stages, summarize_event


def find_max_utilization(states: list) -> float:
    return max((state["utilization"] for state in states), default=0)


def summarize_phase(
    phase: dict, series: dict, states: list, logs: dict, poll_interval_s: float
) -> dict:
    start_s, end_s = phase["start_s"], phase["end_s"]
    selected = (series["time_s"] >= start_s) & (series["time_s"] < end_s)
    delivered_gbps, optimum_gbps = (
        series["delivered_gbps"][selected],
        series["optimum_gbps"][selected],
    )
    ratio, tail_count = delivered_gbps / optimum_gbps, round(2 / SAMPLE_INTERVAL_S)
    recovery_s = (np.flatnonzero(ratio < 0.99).max(initial=-1) + 1) * SAMPLE_INTERVAL_S
    phase_states = [state for state in states if start_s <= state["time_s"] < end_s]
    final_gbps = {
        each["site"]: each["delivered_gbps"]
        for each in phase_states
        if each["time_s"] > end_s - 2 * poll_interval_s
    }
    starved_nodes = {
        node
        for node, records in logs.items()
        for record in records
        if record["message"].startswith("short of CPU") and start_s <= record["offset_s"] < end_s
    }

    def format_terabits(rate_gbps: np.ndarray) -> str:
        return f"{rate_gbps.sum() * SAMPLE_INTERVAL_S / 1e3:.0f}"

    return {
        "phase": phase["name"],
        "window s": str(end_s - start_s),
        "optimum Tbps": f"{optimum_gbps[0] / 1e3:.1f}",
        "min %": f"{100 * ratio.min():.1f}",
        "mean %": f"{100 * ratio.mean():.1f}",
        "final %": f"{100 * ratio[-tail_count:].mean():.1f}",
        "polled final %": f"{100 * sum(final_gbps.values()) / optimum_gbps[0]:.1f}"
        if end_s - start_s > 10
        else "-",
        "first 99% s": f"{np.argmax(ratio >= 0.99) * SAMPLE_INTERVAL_S:.1f}"
        if ratio.max() >= 0.99
        else "never",
        "stays 99% s": f"{recovery_s:.1f}" if ratio[-1] >= 0.99 else "never",
        "loss Tb": format_terabits(optimum_gbps - delivered_gbps),
        "blackholed Tb": format_terabits(series["blackholed_gbps"][selected].clip(0)),
        "policed Tb": format_terabits(series["policed_gbps"][selected].clip(0)),
        "link %": f"{100 * series['utilization'][selected].max():.1f}",
        "polled link %": f"{100 * find_max_utilization(phase_states):.1f}",
        "starved routers": str(len(starved_nodes)),
    }


def check_durability(network: Network, logs: dict, states: list) -> tuple[str, str]:
    errors, counts, polled_versions = [], Counter(), defaultdict(int)
    for site in range(network.site_count):
        version, digest = 0, ""
        for record in logs[f"router-{site}"]:
            if record["message"] in ("PlanAccepted", "RouterStarted"):
                counts[record["message"]] += record["offset_s"] > 0
                is_foreign = (
                    record.get("slice_index", network.site_slice[site]) != network.site_slice[site]
                )
                if (
                    is_foreign
                    or record["version"] < version
                    or (record["version"] == version and record["digest"] != digest)
                ):
                    errors.append(
                        f"router-{site} at {record['offset_s']:.1f} s:"
                        f" version {record['version']} after {version}"
                    )
                version, digest = record["version"], record["digest"]
    for state in states:
        if state["state"] != "empty":  # An empty router does not report its stored plan.
            if state["version"] < polled_versions[state["site"]]:
                errors.append(
                    f"router-{state['site']} reported the older version"
                    f" {state['version']} at {state['time_s']} s"
                )
            polled_versions[state["site"]] = state["version"]
    detail = (
        f"{counts['PlanAccepted']} plans, {counts['RouterStarted']}"
        f" restarts, {len(states)} polled states"
    )
    return "violated" if errors else "held", "; ".join([detail, *errors[:3]])


def check_controller_outage(network: Network, schedule: dict, logs: dict, series: dict) -> dict:
    """Check fallback and isolation during a controller_kill without a standby."""
    kill = next((event for event in schedule["events"] if event["kind"] == "controller_kill"), None)
    if (
        kill is None
        or "controller-0-1" in logs
        or series["time_s"][-1] < kill["end_cycle"] * schedule["cycle_s"] + kill["offset_s"]
    ):
        return dict.fromkeys(
            ["isolation", "fallback"], ("not_exercised", "no slice was without a controller")
        )
    start_s, end_s = (
        kill[key] * schedule["cycle_s"] + kill["offset_s"] for key in ("start_cycle", "end_cycle")
    )
    is_member = network.site_slice == kill["slice"]
    last_cycle = max(
        record["cycle"]
        for site in np.flatnonzero(is_member)
        for record in logs[f"router-{site}"]
        if record["message"] == "PlanAccepted" and record["offset_s"] < end_s
    )
    expected_s, delays_s, disturbed_sites = (last_cycle + 4) * schedule["cycle_s"], [], []
    for site in sorted(set(range(network.site_count)) - set(schedule["region"])):
        records = [
            record for record in logs[f"router-{site}"] if start_s <= record["offset_s"] < end_s
        ]
        safe_times_s = [record["offset_s"] for record in records if record.get("kind") == "safe"]
        if is_member[site]:
            delays_s.append(min(safe_times_s, default=math.inf) - expected_s)
        elif safe_times_s or not any(record["message"] == "PlanAccepted" for record in records):
            disturbed_sites.append(site)
    other_gbps = series["delivered_gbps"] - series[f"slice_{kill['slice']}_gbps"]
    before_gbps, after_gbps = (
        other_gbps[abs(series["time_s"] - end_s - shift_s) < 10].mean() for shift_s in (-10, 10)
    )
    late_count = sum(abs(delay_s) > 2 for delay_s in delays_s)
    return {
        "isolation": (
            "violated" if disturbed_sites or after_gbps < 0.99 * before_gbps else "held",
            f"{len(disturbed_sites)} surviving routers of other"
            " slices fell back or got no plan; those slices"
            f" delivered {after_gbps / before_gbps:.2%} of"
            " their earlier rate after the controller's return",
        ),
        "fallback": (
            "violated" if late_count else "held",
            f"{len(delays_s) - late_count} of {len(delays_s)}"
            " surviving routers entered the safe plan within 2 s of"
            f" the end of cycle {last_cycle}'s lease"
            f" ({min(delays_s, default=0):+.2f} to {max(delays_s, default=0):+.2f} s)",
        ),
    }


def check_traffic(schedule: dict, series: dict, states: list) -> dict:
    """The optimum bounds the central baseline, so a cycle below 95% of it is only `unproven`."""
    cycle, ratios = (series["time_s"] // schedule["cycle_s"]).astype(int), {}
    for index in np.unique(cycle).tolist():
        if not any(
            each["kind"] == "controller_kill" and each["start_cycle"] <= index <= each["end_cycle"]
            for each in schedule["events"]
        ):
            ratios[index] = (
                series["delivered_gbps"][cycle == index].sum()
                / series["optimum_gbps"][cycle == index].sum()
            )
    low_cycles = {index: f"{ratio:.1%}" for index, ratio in ratios.items() if ratio < 0.95}
    overloaded_cycles = set(cycle[series["utilization"] > 1.0001].tolist())
    overloaded_cycles |= {
        int(state["time_s"] // schedule["cycle_s"])
        for state in states
        if state["utilization"] > 1.0001
    }
    return {
        "overload": (
            "violated" if overloaded_cycles else "held",
            f"worst link {series['utilization'].max():.2%} in"
            f" the trace, {find_max_utilization(states):.2%}"
            f" polled; cycles above 100%: {sorted(overloaded_cycles)}",
        ),
        "throughput": (
            "unproven" if low_cycles else "held",
            f"worst cycle {min(ratios.values()):.1%} of"
            f" the optimum; cycles below 95%: {low_cycles}",
        ),
    }


def summarize_resources(records: list, warm_up_s: int) -> list[dict]:
    """Compare the first and last sample, after the warm-up, of each node's longest process."""
    samples_by_process, longest, rows = defaultdict(list), {}, []
    for record in records:
        if record["kind"] == "resources" and record["time_s"] > warm_up_s - 12:
            for sample in record["nodes"]:
                samples_by_process[sample["node"], sample["pid"]].append(
                    sample | {"time_s": record["time_s"]}
                )
    for (node, _), samples in sorted(samples_by_process.items(), key=lambda item: len(item[1])):
        longest[node] = samples[0], samples[-1]
    columns = {
        "time_s": 1,
        "rss_bytes": 2**20,
        "descriptor_count": 1,
        "thread_count": 1,
        "event_log_bytes": 2**20,
        "text_log_bytes": 2**20,
        "store_bytes": 2**20,
    }
    for role in ("router", "controller", "replayer"):
        pairs = [pair for node, pair in longest.items() if node.startswith(role)]
        for name, aggregate in (("median", np.median), ("max", np.max)):
            rows.append({"role": f"{role} {name}"})
            for key, unit in columns.items():
                first, last = (
                    aggregate([pair[index][key] for pair in pairs]) / unit for index in (0, 1)
                )
                rows[-1][key.replace("bytes", "MiB")] = (
                    f"{first:.{int(unit > 1)}f} -> {last:.{int(unit > 1)}f}"
                )
    return rows


def print_table(rows: list[dict]) -> None:
    widths = [max(len(key), *(len(row[key]) for row in rows)) for key in rows[0]]
    for cells in [list(rows[0]), *(list(row.values()) for row in rows)]:
        print(
            cells[0].ljust(widths[0]),
            *(cell.rjust(width + 1) for cell, width in zip(cells[1:], widths[1:], strict=False)),
        )
    print()


def analyze_run(options, network: Network, schedule: dict) -> int:
    if not (options.cluster_directory / "trace").exists():
        run_geltrun(
            options,
            "report",
            options.cluster_directory,
            "--trace",
            "--no-baselines",
            "--breakdown-cycles",
            0,
            "--workers",
            options.workers,
            allowed_statuses=(0, 1),
        )
    logs, records = (
        read_node_logs(options),
        read_json_lines(options.output_directory / "record.jsonl"),
    )
    states = [record for record in records if record["kind"] == "state"]
    outages = list_outages(network, schedule, logs)
    series = replay_trace(options, network, outages, schedule["cycle_s"])
    phases = [
        each
        for each in schedule["phases"]
        if ((series["time_s"] >= each["start_s"]) & (series["time_s"] < each["end_s"])).any()
    ]
    series["optimum_gbps"] = np.zeros(len(series["time_s"]))
    for phase, optimum_gbps in zip(phases, compute_optima(options, network, phases), strict=True):
        series["optimum_gbps"][series["time_s"] >= phase["start_s"]] = optimum_gbps
    columns = {name: values for name, values in series.items() if values.ndim == 1}
    np.savetxt(
        options.output_directory / "timeline.csv",
        np.column_stack(list(columns.values())),
        "%.4f",
        ",",
        header=",".join(columns),
        comments="",
    )
    rows = [summarize_phase(phase, series, states, logs, options.poll_interval) for phase in phases]
    timeline = Timeline(options, records)
    for phase in phases if options.timeline_step else ():
        print(phase["name"])
        print_table(list_stages(network, phase, series, timeline, options.timeline_step))
    print_table(rows)
    print_table(summarize_resources(records, phases[0]["end_s"]))
    event_rows = [summarize_event(network, each, series, timeline, outages) for each in phases]
    print_table(event_rows)
    verdicts = {"durability": check_durability(network, logs, states)}
    verdicts |= check_controller_outage(network, schedule, logs, series) | check_traffic(
        schedule, series, states
    )
    for promise, (status, detail) in verdicts.items():
        print(f"{promise:11}{status:14}{detail}")
    errors = Counter(
        record["message"][:80]
        for each in logs.values()
        for record in each
        if record["level"] not in ("info", "warning")
    )
    print(f"logged errors: {dict(errors)}\n")
    summary = {"phases": rows, "events": event_rows, "verdicts": verdicts}
    (options.output_directory / "summary.json").write_text(json.dumps(summary))
    worst = max(rows, key=lambda row: float(row["loss Tb"]))
    print(
        f"seed {options.seed}: {sum(float(row['loss Tb']) for row in rows[1:]):.0f}"
        " Tb of avoidable loss,"
        f" most in '{worst['phase']}' ({worst['loss Tb']}"
        f" Tb); worst link {series['utilization'].max():.1%}; "
        + ", ".join(f"{promise} {status}" for promise, (status, _) in verdicts.items())
    )
    return int(any(status == "violated" for status, _ in verdicts.values()))

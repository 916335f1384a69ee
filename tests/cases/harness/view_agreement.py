"""Takes the four-site network through failures and drains, and compares every view of its traffic.

Each of the 12 pairs of sites has 30 Gbps. A site that is down or cut off loses the 3 pairs that
start there and the 3 that end there. No other state loses anything.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from harness.cluster import fetch_metrics
from harness.four_site_cluster import PAIR_GBPS, ROUTERS, TOTAL_GBPS, write_scenario
from harness.workspace import (
    BYTES_PER_GIGABIT,
    HarnessError,
    fetch_text,
    print_log,
    require_condition,
)

CYCLE_S = 30
METRIC_PERIOD_S = 4
SITE_GBPS = 3 * PAIR_GBPS


class State(NamedTuple):
    """State N lasts for the cycles 2N and 2N + 1."""

    name: str
    event: str = ""  # of the scenario
    drain: str = ""  # the option of the operator's command
    stopped_routers: tuple[str, ...] = ()
    loses_site: bool = False


STATES = (
    State("intact"),
    State("router failure", 'kind = "router_restart"\nrouter = "a2"', stopped_routers=("a2",)),
    State("site outage", 'kind = "router_restart"\nsite = "B"', "", ("b1", "b2"), True),
    State("cut-off site", 'kind = "link_down"\nsrlg = "d-duct"', loses_site=True),
    State("router drain", drain="--router=c1"),
    State("site drain", drain="--site=A"),
)


def compare_views(workspace, tolerance_gbps, *run_options):
    """Return the result for ``run_reproduction``."""

    def read_json(name):
        return json.loads((workspace.root / "run" / name).read_text())

    def sleep_until_cycle(cycle):
        time.sleep(max(epoch_s + cycle * CYCLE_S - time.time(), 0))

    events = "".join(
        f"[[events]]\n{state.event}\nstart_cycle = {2 * index}\nend_cycle = {2 * index + 2}\n"
        for index, state in enumerate(STATES)
        if state.event
    )
    write_scenario(workspace.root / "scenario", True, events)
    options = "--output=run", f"--cycle-seconds={CYCLE_S}", *run_options
    run = workspace.start_process("run", [workspace.program, "run", "scenario", *options])
    epoch_s = require_condition(
        lambda: read_json("run.json")["settings"]["epoch_s"], 180, "a start"
    )
    port, entries = workspace.allocate_port(), read_json("inventory.json")["entries"]
    workspace.start_process("web", [workspace.program, "web", "run", f"--port={port}"])
    views, drain = {}, ""
    for index, state in enumerate(STATES):
        sleep_until_cycle(2 * index + 0.1 * bool(state.drain))
        for command, option in ("undrain", drain), ("drain", state.drain):
            if option:
                workspace.run_geltrun(command, "run", option)
        drain = state.drain
        sleep_until_cycle(2 * index + 1.05)
        views[state] = read_live_views(workspace, state, entries, port)
        if time.time() > epoch_s + (2 * index + 2) * CYCLE_S:
            raise HarnessError(f"the state {state.name!r} ended before its views were read")
    run.wait(300)
    differences = []
    for index, state in enumerate(STATES):
        cycle = read_json("report.json")["cycles"][2 * index + 1]
        views[state]["report"] = complete_totals(cycle["offered_gbps"], cycle["delivered_gbps"])
        status = run_query(workspace, "status", f"--cycle={2 * index + 1}")
        views[state]["status --cycle"] = sum_status(status)
        lost_gbps = 2 * SITE_GBPS * state.loses_site
        for name, totals in views[state].items():
            print_log(state.name, name, np.round(totals, 1))
            expected = TOTAL_GBPS, TOTAL_GBPS - lost_gbps, lost_gbps
            if not np.allclose(totals, expected, rtol=0, atol=tolerance_gbps):
                differences.append(f"{state.name}: {name} has {np.round(totals)}, not {expected}")
    return bool(differences), "equal offered, delivered and lost traffic", differences or "the same"


def run_query(workspace, command, *arguments):
    return json.loads(workspace.run_geltrun(command, "run", *arguments, "--json").stdout)


def complete_totals(offered_gbps, delivered_gbps):
    return offered_gbps, delivered_gbps, offered_gbps - delivered_gbps


def sum_status(status):
    lost_gbps = sum(row["lost_gbps"] or 0 for row in status["slices"])
    return status["offered_gbps"], status["delivered_gbps"], lost_gbps


def read_live_views(workspace, state, entries, port):
    """Return (offered, delivered, lost) in Gbps by view."""
    routers = [name for name in ROUTERS if name not in state.stopped_routers]
    stopped_nodes = {f"router-{ROUTERS.index(name)}" for name in state.stopped_routers}
    views = {"metrics": read_metrics([e for n, e in entries.items() if n not in stopped_nodes])}
    # No router measures the traffic of a site that has none in service.
    views["metrics"] = complete_totals(*views["metrics"] + [SITE_GBPS * state.loses_site, 0])
    page = json.loads(fetch_text(f"http://127.0.0.1:{port}/state.json"))
    views["page"] = sum_status(page["overview"]["status"])
    views["status"] = sum_status(status := run_query(workspace, "status"))
    if {row["node"] for row in status["unreachable_nodes"]} != stopped_nodes:
        views["unreachable nodes"] = (np.nan,) * 3
    with ThreadPoolExecutor(2) as pool:
        plan = pool.submit(run_query, workspace, "plan")
        shown = list(pool.map(lambda name: run_query(workspace, "show", "router", name), routers))
    summary = plan.result()["summary"]
    views["plan"] = complete_totals(summary["offered_gbps"], summary["carried_gbps"])
    offered_gbps = sum(each["offered_gbps"] for each in shown)
    offered_gbps += SITE_GBPS * (state.loses_site and bool(state.stopped_routers))
    views["show"] = complete_totals(offered_gbps, sum(each["admitted_gbps"] for each in shown))
    return views


def read_metrics(entries):
    """Return the offered and the delivered Gbps. Every node of ``entries`` must respond."""

    def sum_metric(name):
        samples = [fetch_metrics(entry["metrics_port"]) for entry in entries]
        return sum(each.get(f"geltrun_router_{name}", 0) for each in samples) / BYTES_PER_GIGABIT

    start_s, start_gigabits = time.time(), sum_metric("offered_bytes_total")
    time.sleep(METRIC_PERIOD_S)
    end_s, end_gigabits = time.time(), sum_metric("offered_bytes_total")
    offered_gbps = (end_gigabits - start_gigabits) / (end_s - start_s)
    return np.array([offered_gbps, sum_metric("delivered_bytes_per_second")])

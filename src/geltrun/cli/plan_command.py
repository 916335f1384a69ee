"""``geltrun plan``: splits and link loads for one matrix, with what-if questions."""

import argparse
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from joblib import cpu_count

from geltrun import api
from geltrun.cli import plan_text
from geltrun.cli.argument_types import SHARE_MODES, parse_count, parse_index, parse_positive_number
from geltrun.cli.import_options import (
    add_file_options,
    build_topology_options,
    find_traffic_file,
    read_traffic_file,
)
from geltrun.cli.parser import REPEATABLE, Options
from geltrun.cli.policy_options import (
    add_policy_argument,
    read_policy_argument,
)
from geltrun.ops.formats.scenario import read_latency_bound, read_settings
from geltrun.ops.formats.topology_csv import read_topology
from geltrun.te.offline.what_if import FailureKind

# With --deployment, each costs a solve of the shares, and two plans of every controller.
MAX_MATRIX_COUNT = 12


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("NETWORK", Path, "a topology file or a scenario directory")
    add("--cycle N", parse_index, "the matrix to plan (default: the busiest)")
    add(
        "--max-utilization FRACTION",
        float,
        "a hard ceiling on every link, as in a policy",
        default=1.0,
    )
    add("--deployment DIRECTORY", Path, "predict its slices and shares")
    add_policy_argument(parser, "--deployment, or else none")
    add("--shares", str, "of --deployment", choices=SHARE_MODES, default=api.ShareMode.DYNAMIC)
    priorities, default = list(map(str, api.ClassPriority)), api.ClassPriority.NETWORK
    add("--class-priority", str, "of --deployment", choices=priorities, default=default)
    summary = "of interactive traffic's latency bound (default: as deployed or in the scenario)"
    add("--latency-factor FACTOR", float, summary, default=argparse.SUPPRESS)
    add("--latency-slack-ms MS", float, summary, default=argparse.SUPPRESS)
    add("--top N", parse_count, "rows of each table", default=10)
    add("--json", bool, "print every link, demand and path as JSON")
    add = Options(parser.add_argument_group("what-if options; --fail options may be repeated")).add
    add("--fail-link ID", str, "a circuit ID, or an index among the imported links", **REPEATABLE)
    add("--fail-group SRLG", str, "a shared-risk group", **REPEATABLE)
    add("--fail-bundle SITE", str, "the links between two sites or routers", nargs=2, **REPEATABLE)
    add("--fail-router ROUTER", str, "all its links", **REPEATABLE)
    add("--fail-site SITE", str, "all its links", nargs=1, **REPEATABLE)
    add("--load FACTOR", parse_positive_number, "1.2 adds 20%%", default=1.0)
    add = Options(parser.add_argument_group("analyses; they start from the what-if")).add
    add(
        "--sweep",
        str,
        "rank every failure of these kinds (default: all) by loss and added latency",
        nargs="*",
        choices=list(map(str, FailureKind)),
    )
    add(
        "--upgrades GBPS",
        parse_positive_number,
        "rank bundles by the gain of one more circuit (default: like their largest), "
        "also during the failures of --sweep",
        nargs="?",
        default=argparse.SUPPRESS,
    )
    add("--lowest-peak", bool, "the least peak utilization of any routing")
    add("--workers N", parse_count, "processes", default=min(cpu_count(), 8))
    add_file_options(parser)


def run_command(arguments: argparse.Namespace) -> None:
    topology, (*earlier_demands, demands), bound = _read_inputs(arguments)
    down_links = list(arguments.fail_link)
    for sites in arguments.fail_bundle + arguments.fail_site:
        down_links += api.find_links(topology, *sites)
    for name in arguments.fail_router:
        down_links += topology.find_router_links(topology.get_router_index(name))
    deployment = arguments.deployment and api.read_deployment(arguments.deployment)
    what_if = api.WhatIfOptions(
        down_links=down_links, down_groups=arguments.fail_group, load=arguments.load
    )
    bound = (deployment and deployment.network.latency_bound) or bound
    policy = read_policy_argument(arguments)
    baseline_options = api.PlanOptions(
        max_utilization=arguments.max_utilization,
        deployment=deployment,
        policy=policy,
        latency_bound=api.LatencyBound(
            getattr(arguments, "latency_factor", bound.factor),
            getattr(arguments, "latency_slack_ms", bound.slack_ms),
        ),
        share_mode=arguments.shares,
        class_priority=arguments.class_priority,
        earlier_demands=earlier_demands,
    )
    options: api.PlanOptions = {**baseline_options, **what_if}
    plan = api.plan_traffic(topology, demands, **options)
    results: dict[str, Any] = {"baseline": None, "summary": plan.summary}
    if down_links or arguments.fail_group or arguments.load != 1:
        results["baseline"] = api.plan_traffic(topology, demands, **baseline_options).summary
    if arguments.lowest_peak:
        if policy is None and deployment:
            policy = deployment.network.get_operator_policy()
        peak_utilization = api.find_lowest_peak_utilization(
            topology, demands, policy=policy, **what_if
        )
        results["lowest_peak_utilization"] = peak_utilization
    execution = {"worker_count": arguments.workers, "show_progress": True}
    if arguments.sweep is not None:
        kinds = [each for each in FailureKind if topology.has_routers or each != FailureKind.ROUTER]
        kinds = arguments.sweep = arguments.sweep or kinds
        results["failures"] = api.sweep_failures(topology, demands, kinds, **execution, **options)
    if "upgrades" in arguments:
        failures = results.get("failures", ())
        upgrades = api.rank_upgrades(
            topology, demands, arguments.upgrades, failures=failures, **execution, **options
        )
        failed_routers = set(arguments.fail_router) | {
            name
            for name, site in zip(topology.router_names, topology.router_site, strict=True)
            if [topology.site_names[site]] in arguments.fail_site
        }
        results["upgrades"] = [
            each for each in upgrades if failed_routers.isdisjoint((each.source, each.target))
        ]
    if arguments.json:
        results |= {"classes": plan.classes, "links": plan.links, "demands": plan.demands}
        print(msgspec.json.encode(results).decode())
    else:
        for link in dict.fromkeys(map(topology.get_link_index, arguments.fail_link)):
            print(f"Failing {topology.describe_link(link)}.")
        print(*_format_sections(plan, results, arguments), sep="\n\n")


def _format_sections(
    plan: api.TrafficPlan, results: dict[str, Any], arguments: argparse.Namespace
) -> Iterator[str]:
    baseline = results["baseline"]
    yield plan_text.format_summaries(
        {"baseline": baseline, "what-if": plan.summary} if baseline else {"plan": plan.summary}
    )
    if plan.classes.keys() - {"default"}:
        yield plan_text.format_classes(plan)
    if arguments.lowest_peak:
        yield f"Lowest possible peak utilization: {results['lowest_peak_utilization']:.1%}"
    if "failures" in results:
        for kind in arguments.sweep:
            yield plan_text.format_failures(results["failures"], kind, arguments.top)
    if "upgrades" in results:
        yield plan_text.format_upgrades(results["upgrades"], arguments.top)
        if any(impact.unreachable_gbps for impact in results.get("failures", ())):
            yield "A failure that disconnects traffic needs a new route, which is not tried."
    if results.keys().isdisjoint({"failures", "upgrades"}):
        yield plan_text.format_links(plan, arguments.top)
        yield plan_text.format_demands(plan, arguments.top)


def _read_inputs(
    arguments: argparse.Namespace,
) -> tuple[api.Topology, list[api.Demands], api.LatencyBound]:
    """The last matrix is the one to plan. The others are evenly spaced earlier rows."""
    if arguments.network.is_dir():
        topology = read_topology(arguments.network)
        traffic_path = arguments.traffic or arguments.network / "traffic.npz"
    else:
        topology = api.import_topology(arguments.network, build_topology_options(arguments))
        traffic_path = find_traffic_file(arguments, arguments.network)
    if traffic_path is None:
        raise api.InputError(f"{arguments.network} holds no traffic; pass --traffic FILE")
    traffic = read_traffic_file(arguments, traffic_path, topology)
    settings: dict[str, Any] = {}
    settings_path = arguments.network / "scenario.toml"
    if arguments.network.is_dir() and arguments.traffic:
        settings = {"latency_bound": read_latency_bound(settings_path)}
    elif arguments.network.is_dir():
        settings = read_settings(settings_path, topology, traffic.interval_s)
    total_gbps = traffic.rate_gbps.sum(axis=1, where=traffic.source != traffic.target)
    if (cycle := arguments.cycle) is not None:
        row_cycle = np.arange(traffic.row_count) // settings.get("rows_per_cycle", 1)
        if cycle > int(row_cycle[-1]):
            raise api.InputError(f"--cycle is {cycle}; {traffic_path} has 0 to {row_cycle[-1]}")
        total_gbps[row_cycle != cycle] = -1
    rows = np.unique(np.linspace(0, total_gbps.argmax(), MAX_MATRIX_COUNT).round().astype(int))
    return (
        topology,
        [traffic.get_demands(row) for row in rows],
        settings.get("latency_bound", api.LatencyBound()),
    )

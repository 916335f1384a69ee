"""``geltrun plan``: splits and link loads for one matrix, with what-if questions."""

import argparse
import logging
from collections.abc import Callable, Collection, Iterator
from dataclasses import replace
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
)
from geltrun.cli.parser import REPEATABLE, Options
from geltrun.cli.plan_inputs import PlanInputs, read_inputs
from geltrun.cli.policy_options import (
    add_policy_argument,
    read_policy_argument,
)
from geltrun.model.classes import CLASS_NAMES
from geltrun.ops.formats.candidates import read_circuits
from geltrun.ops.formats.scenario import (
    check_scenario_replaceable,
    write_scenario,
)
from geltrun.ops.inspection.times import TIME_FORMATS
from geltrun.storage.run_directory import check_outside_run
from geltrun.te.offline.circuits import list_circuits
from geltrun.te.offline.upgrade_selection import find_lowest_class
from geltrun.te.offline.what_if import FailureKind
from geltrun.te.operator_policy import report_similar_tags

MAX_DEFAULT_WORKER_COUNT = 16

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("NETWORK", Path, "a topology file, a scenario directory, or a cluster's directory")
    add(
        "--cycle N",
        parse_index,
        "the matrix to plan (default: the busiest, or a cluster's present one)",
    )
    add("--time TIME", str, f"a cluster's past state: {TIME_FORMATS} ago")
    add(
        "--max-utilization FRACTION",
        float,
        "a hard ceiling on every link, as in a policy",
        default=1.0,
    )
    add("--deployment DIRECTORY", Path, "predict its slices and shares")
    add_policy_argument(parser, "--deployment, or else none")
    add("--shares", str, "of --deployment (default: a cluster's, or dynamic)", choices=SHARE_MODES)
    summary = "of --deployment (default: a cluster's, or network)"
    add("--class-priority", str, summary, choices=list(map(str, api.ClassPriority)))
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
        "rank bundles by the gain of one more circuit (default: like their largest); "
        "with --sweep, also select the cheapest circuits with which no failure loses traffic",
        nargs="?",
        default=argparse.SUPPRESS,
    )
    add("--lowest-peak", bool, "the least peak utilization of any routing")
    add("--workers N", parse_count, "processes", default=min(cpu_count(), MAX_DEFAULT_WORKER_COUNT))
    add = Options(parser.add_argument_group("with --sweep and --upgrades")).add
    summary = "these and all higher classes must lose nothing: %(choices)s (default: all)"
    add("--survive CLASS", str, summary, nargs="+", choices=CLASS_NAMES)
    summary = (
        "the circuits that can be ordered, as a topology file (default: like those of NETWORK)"
    )
    add("--candidates FILE", Path, summary)
    add("--output DIRECTORY", Path, "write the upgraded network as a scenario")
    add_file_options(parser)


def run_command(arguments: argparse.Namespace) -> None:
    inputs = read_inputs(arguments)
    topology, demands = inputs.topology, inputs.demands
    baseline_options = _build_baseline_options(arguments, inputs)
    select_upgrades = _prepare_selection(arguments, inputs, baseline_options)
    what_if = _build_what_if(arguments, topology, baseline_options)
    options: api.PlanOptions = {**baseline_options, **what_if}
    if policy := options["policy"]:
        report_similar_tags(policy, topology)
    plan = api.plan_traffic(topology, demands, **options)
    results: dict[str, Any] = {"baseline": None, "summary": plan.summary}
    failures = (vars(arguments)[f"fail_{kind}"] for kind in ("link", *FailureKind))
    if any(failures) or arguments.load != 1:
        results["baseline"] = api.plan_traffic(topology, demands, **baseline_options).summary
    if arguments.lowest_peak:
        peak_utilization = api.find_lowest_peak_utilization(topology, demands, **options)
        results["lowest_peak_utilization"] = peak_utilization
    execution = {"worker_count": arguments.workers, "show_progress": True}
    if arguments.sweep is not None:
        kinds = [each for each in FailureKind if topology.has_routers or each != FailureKind.ROUTER]
        kinds = arguments.sweep = arguments.sweep or kinds
        sweep = api.run_sweep(topology, demands, kinds, **execution, **options)
        results |= {"failures": sweep.failures, "worst_links": sweep.links}
        if select_upgrades:
            results["upgrade_plan"] = select_upgrades(
                kinds, failures=sweep.failures, **execution, **options
            )
    # The selection replaces this ranking in the text.
    if "upgrades" in arguments and (arguments.json or not select_upgrades):
        upgrades = api.rank_upgrades(topology, demands, arguments.upgrades, **execution, **options)
        down_routers = set(what_if["down_routers"])
        results["upgrades"] = [e for e in upgrades if down_routers.isdisjoint((e.source, e.target))]
    if arguments.json:
        results |= {"classes": plan.classes, "links": plan.links, "demands": plan.demands}
        print(msgspec.json.encode(results | {"notes": inputs.notes}).decode())
    else:
        links = dict.fromkeys(map(topology.get_link_index, arguments.fail_link))
        for note in *inputs.notes, *(f"Failing {topology.describe_link(e)}." for e in links):
            print(note)
        print(*_format_sections(plan, results, arguments), sep="\n\n")


def _build_baseline_options(arguments: argparse.Namespace, inputs: PlanInputs) -> api.PlanOptions:
    options = inputs.options.copy()
    if arguments.deployment:
        options["deployment"] = api.read_deployment(arguments.deployment)
    if arguments.shares:
        options["share_mode"] = arguments.shares
    if arguments.class_priority:
        options["class_priority"] = arguments.class_priority
    deployment, bound = (
        options.get("deployment"),
        options.get("latency_bound") or api.LatencyBound(),
    )
    if deployment and deployment.network.latency_bound:
        bound = deployment.network.latency_bound
    options["latency_bound"] = api.LatencyBound(
        getattr(arguments, "latency_factor", bound.factor),
        getattr(arguments, "latency_slack_ms", bound.slack_ms),
    )
    options["max_utilization"] = arguments.max_utilization
    options["policy"] = read_policy_argument(arguments)
    return options


def _build_what_if(
    arguments: argparse.Namespace, topology: api.Topology, baseline: api.WhatIfOptions
) -> api.WhatIfOptions:
    return api.WhatIfOptions(
        down_links=[*baseline.get("down_links", ()), *arguments.fail_link],
        down_groups=[*baseline.get("down_groups", ()), *arguments.fail_group],
        down_bundles=arguments.fail_bundle,
        down_routers=[
            *baseline.get("down_routers", ()),
            *_list_failed_routers(arguments, topology),
        ],
        load=arguments.load,
    )


def _list_failed_routers(arguments: argparse.Namespace, topology: api.Topology) -> list[str]:
    """``--fail-site`` takes the name of a router too."""
    names = list(arguments.fail_router)
    for (name,) in arguments.fail_site:
        if name in topology.router_names and name not in topology.site_names:
            names.append(name)
        else:
            routers = topology.find_site_routers(topology.get_site_index(name))
            names += [topology.router_names[router] for router in routers]
    return names


def _prepare_selection(
    arguments: argparse.Namespace, inputs: PlanInputs, baseline_options: api.PlanOptions
) -> Callable[..., api.UpgradePlan] | None:
    """Check the inputs before the sweep. Return a function that selects and writes the upgrades."""
    if arguments.sweep is None or "upgrades" not in arguments:
        for name in "survive", "candidates", "output":
            if getattr(arguments, name):
                raise api.InputError(f"--{name} needs --sweep and --upgrades")
        return None
    topology, link_cost = inputs.topology, inputs.read_costs()
    candidates, cost = list_circuits(topology, link_cost, arguments.upgrades), link_cost
    if path := arguments.candidates:
        file_options = build_topology_options(arguments)
        candidates, cost = read_circuits(path, file_options, arguments.upgrades, topology)
    for circuit in candidates:
        circuit.check_values(topology)
    if cost is not None and (empty_count := int(np.isnan(cost).sum())):
        logger.warning("%d links have no cost, and are no candidates for an upgrade", empty_count)
    arguments.has_costs, classes = cost is not None, arguments.survive or CLASS_NAMES
    find_lowest_class(inputs.demands, classes)
    scenario = arguments.output and inputs.build_scenario(arguments, baseline_options)
    if scenario:
        check_outside_run(arguments.output)
        check_scenario_replaceable(arguments.output)

    def select_upgrades(kinds: Collection[str], **options: Any) -> api.UpgradePlan:
        plan = api.select_upgrades(
            topology, inputs.demands, kinds, classes=classes, candidates=candidates, **options
        )
        if scenario:
            upgraded = replace(scenario, topology=api.append_circuits(topology, plan.circuits))
            added_cost = [each.cost if arguments.has_costs else np.nan for each in plan.circuits]
            all_cost = None if link_cost is None else np.append(link_cost, added_cost)
            write_scenario(upgraded, arguments.output, all_cost)
        return plan

    return select_upgrades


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
        yield plan_text.format_worst_links(results["worst_links"], arguments.top)
    if "upgrades" in results:
        yield plan_text.format_upgrades(results["upgrades"], arguments.top)
    if upgrade_plan := results.get("upgrade_plan"):
        yield from plan_text.format_upgrade_plan(upgrade_plan, arguments.has_costs, arguments.top)
        if arguments.output:
            yield f"Wrote the upgraded network to {arguments.output}."
    if results.keys().isdisjoint({"failures", "upgrades"}):
        yield plan_text.format_links(plan, arguments.top)
        yield plan_text.format_demands(plan, arguments.top)

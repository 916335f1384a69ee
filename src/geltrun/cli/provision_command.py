"""``geltrun provision``: compute a deployment from a scenario's topology and history."""

import argparse
from dataclasses import replace
from pathlib import Path

from tabulate import tabulate

from geltrun.cli.argument_types import parse_count, parse_index
from geltrun.cli.parser import Options
from geltrun.cli.policy_options import (
    add_policy_argument,
    read_policy_argument,
)
from geltrun.model.alignment import align_scenario
from geltrun.model.deployment import Deployment
from geltrun.model.migration import extend_slices
from geltrun.model.policy import NO_POLICY
from geltrun.model.topology import Topology, list_member_names
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.deployment import (
    check_replaceable,
    read_manifest,
    read_network,
    write_deployment,
)
from geltrun.storage.run_directory import RunDirectory, check_outside_run
from geltrun.storage.selection import DeploymentCatalog
from geltrun.te.provision.pipeline import ProvisionSettings
from geltrun.te.provision.reproducible import provision_reproducibly
from geltrun.te.provision.stress import STRESS_MIXES


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("SCENARIO_DIRECTORY", Path)
    add("DEPLOYMENT_DIRECTORY", Path)
    add(
        "--max-segment-depth N",
        parse_count,
        "hops in the longest segment list; default: that of --from, or else twice the diameter, "
        "at least 12, and enough for the detours around any one failure",
    )
    add(
        "--max-paths-per-policy N",
        parse_count,
        "paths over which a router can split one policy; default: that of --from, or else no limit",
    )
    add(
        "--training-samples N",
        parse_index,
        "sampled shifts and failures to train the shares on; default: 120 to 480, by size",
        default=ProvisionSettings.training_sample_count,
    )
    add(
        "--train-for",
        str,
        "what the shares are fitted to; all is drift, surges and failures",
        choices=STRESS_MIXES,
        default="all",
    )
    add(
        "--from DIRECTORY",
        Path,
        "a cluster or a deployment; keep its slices and rows, so that it can migrate",
        dest="previous_directory",
    )
    add_policy_argument(parser, "--from, or else none")
    add("--workers N", parse_count, "default: one per core")


def run_command(arguments: argparse.Namespace) -> None:
    check_outside_run(arguments.deployment_directory)
    check_replaceable(arguments.deployment_directory)
    policy = read_policy_argument(arguments)
    scenario = read_scenario(arguments.scenario_directory)
    settings = ProvisionSettings(
        scenario.slice_count,
        scenario.paths_per_demand,
        max_segment_depth=arguments.max_segment_depth,
        max_paths_per_policy=arguments.max_paths_per_policy,
        training_sample_count=arguments.training_samples,
        stress_mix=STRESS_MIXES[arguments.train_for],
        worker_count=arguments.workers,
        show_progress=True,
        latency_bound=scenario.latency_bound,
        operator_policy=policy or NO_POLICY,
    )
    base_id = ""
    if arguments.previous_directory:
        base_directory = _find_base_directory(arguments.previous_directory)
        base_id = read_manifest(base_directory).deployment_id
        previous = read_network(base_directory)
        scenario = align_scenario(previous.topology, scenario)
        _print_changes(previous.topology, scenario.topology)
        site_slice = extend_slices(previous, scenario.topology)
        settings = replace(
            settings,
            slice_count=previous.slice_count,
            site_slice=site_slice,
            max_segment_depth=arguments.max_segment_depth or previous.max_segment_depth,
            max_paths_per_policy=arguments.max_paths_per_policy
            or previous.max_paths_per_policy
            or None,
            operator_policy=previous.get_operator_policy() if policy is None else policy,
        )
    deployment = provision_reproducibly(scenario.topology, scenario.history, settings)
    write_deployment(deployment, arguments.deployment_directory, base_id)
    print(_format_slices(deployment))
    if arguments.policy or settings.operator_policy:
        print(f"Policy: {settings.operator_policy}")
    print(f"Wrote deployment {deployment.deployment_id} to {arguments.deployment_directory}")


def _find_base_directory(directory: Path) -> Path:
    cluster = RunDirectory(directory)
    if cluster.manifest_path.exists():
        return DeploymentCatalog(cluster.deployment_directory).find_active_directory()
    return directory


def _print_changes(previous: Topology, topology: Topology) -> None:
    for link in sorted(topology.retired_links - previous.retired_links):
        print(f"Retired {topology.describe_link(link)}")
    for link in sorted(previous.retired_links - topology.retired_links):
        print(f"Restored {topology.describe_link(link)}")
    for link in range(previous.link_count, topology.link_count):
        print(f"Added {topology.describe_link(link)}")
    for router in range(previous.router_count, topology.router_count):
        print(f"Added {topology.router_names[router]!r} as router-{router}")
    old_gbps, new_gbps = previous.compute_link_capacity(), topology.compute_link_capacity()
    for link, (old, new) in enumerate(zip(old_gbps.tolist(), new_gbps.tolist(), strict=False)):
        if any(old) and any(new) and old != new:
            change = f"from {_format_capacity(old)} to {_format_capacity(new)} Gbps"
            print(f"Resized {topology.describe_link(link)} {change}")
    latencies_ms = zip(previous.link_latency_ms, topology.link_latency_ms, strict=False)
    for link, (old_ms, new_ms) in enumerate(latencies_ms):
        if old_ms != new_ms:
            change = f"from {old_ms:g} to {new_ms:g} ms"
            print(f"Changed the latency of {topology.describe_link(link)} {change}")
    link_names = list(map(topology.describe_link, range(topology.link_count)))
    site_names = [f"site {name!r}" for name in topology.site_names]
    groups = (list_member_names(e.group_links, e.link_count) for e in (previous, topology))
    for noun, subjects, old_names, new_names in (
        ("shared-risk groups", link_names, *groups),
        ("tags", link_names, previous.list_link_tags(), topology.list_link_tags()),
        ("tags", site_names, previous.list_site_tags(), topology.list_site_tags()),
    ):
        for subject, before, after in zip(subjects, old_names, new_names, strict=False):
            if before != after:
                old_text, new_text = (";".join(each) or "none" for each in (before, after))
                print(f"Changed the {noun} of {subject} from {old_text} to {new_text}")


def _format_capacity(direction_gbps: list[float]) -> str:
    return "/".join(f"{gbps:g}" for gbps in dict.fromkeys(direction_gbps))


def _format_slices(deployment: Deployment) -> str:
    network, forecast = deployment.network, deployment.planning_model.build_estimate().demands
    rate_gbps = forecast.to_dense(network.topology.site_count, network.topology.router_count)
    rows = []
    for slice_index in range(network.slice_count):
        routers = network.find_slice_routers(slice_index)
        safe_gbps = sum(
            deployment.safe_routings[router].policies.compute_path_flow(rate_gbps[router]).sum()
            for router in routers
        )
        site_count = len(set(network.topology.router_site[routers]))
        rows.append((slice_index, site_count, rate_gbps[routers].sum(), safe_gbps))
    headers = "slice", "sites", "forecast peak (Gbps)", "carried by safe plans (Gbps)"
    return tabulate(rows, headers, floatfmt=",.1f")

"""The commands that add, resize or retire a circuit of a running cluster."""

import asyncio
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Literal, Unpack

from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError, RunError
from geltrun.model.limits import MAX_LATENCY_MS, MAX_RATE_GBPS, MIN_CAPACITY_GBPS
from geltrun.model.topology import Topology
from geltrun.ops.formats.topology_csv import split_tags
from geltrun.ops.operations import circuits
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import States
from geltrun.ops.operations.guard import Change
from geltrun.ops.operations.migrate import Migration, has_later_change, list_loaded_ids
from geltrun.ops.operations.preview import fetch_preview
from geltrun.ops.operations.result import CommandResult
from geltrun.ops.operations.runner import (
    MIGRATION_TIMEOUT_S,
    PreviewOptions,
    format_option,
    list_items,
    run_change,
    run_operation,
)
from geltrun.storage.deployment import read_deployment


@dataclass(frozen=True)
class CircuitEdit:
    change: Literal["add", "resize", "retire"]
    circuit: str
    capacity_gbps: float = 0.0
    reverse_capacity_gbps: float | None = 0.0  # None: equal to ``capacity_gbps``
    ends: tuple[str, ...] = ()
    latency_ms: float = 0.0
    groups: tuple[str, ...] = ()
    tags: tuple[str, ...] | None = None  # None: unchanged

    def list_words(self) -> list[object]:
        words: list[object] = ["circuit", self.change, self.circuit, *self.ends]
        if self.change != "retire":
            words += "--capacity-gbps", self.capacity_gbps
            if self.reverse_capacity_gbps is not None:
                words += "--reverse-capacity-gbps", self.reverse_capacity_gbps
        if self.change == "add":
            words += "--latency-ms", self.latency_ms, *format_option("--srlg", self.groups)
        return words if self.tags is None else [*words, "--tags", *self.tags]

    def check_values(self) -> None:
        min_gbps = 0.0 if self.change == "retire" else MIN_CAPACITY_GBPS
        for name, value, minimum, maximum in (
            ("capacity_gbps", self.capacity_gbps, min_gbps, MAX_RATE_GBPS),
            ("reverse_capacity_gbps", self.reverse_capacity_gbps or 0, 0, MAX_RATE_GBPS),
            ("latency_ms", self.latency_ms, 0, MAX_LATENCY_MS),
        ):
            if not minimum <= value <= maximum:
                raise InputError(f"{name} is {value}; expected {minimum:g} to {maximum:g}")


def add_circuit(
    cluster_directory: Path | str,
    circuit_id: str,
    source: str,
    target: str,
    *,
    capacity_gbps: float,
    latency_ms: float,
    reverse_capacity_gbps: float | None = None,
    groups: Collection[str] = (),
    tags: Collection[str] | None = None,
    **options: Unpack[PreviewOptions],
) -> CommandResult:
    """Use a circuit that has been turned up. ``groups`` are its shared-risk groups."""
    capacities_gbps = capacity_gbps, reverse_capacity_gbps
    edit = CircuitEdit(
        "add", circuit_id, *capacities_gbps, (source, target), latency_ms, _list_names(groups)
    )
    return _run_edit(cluster_directory, edit, tags, options)


def resize_circuit(
    cluster_directory: Path | str,
    circuit: str | int,
    *,
    capacity_gbps: float,
    reverse_capacity_gbps: float | None = None,
    tags: Collection[str] | None = None,
    **options: Unpack[PreviewOptions],
) -> CommandResult:
    """Change a circuit's capacity: after it is raised, or before it is lowered.

    ``tags`` replaces its tags.
    """
    edit = CircuitEdit("resize", _get_name(circuit), capacity_gbps, reverse_capacity_gbps)
    return _run_edit(cluster_directory, edit, tags, options)


def retire_circuit(
    cluster_directory: Path | str,
    circuit: str | int,
    *,
    tags: Collection[str] | None = None,
    **options: Unpack[PreviewOptions],
) -> CommandResult:
    """Stop using a circuit. Its tags still bind its bundle, unless ``tags`` replaces them."""
    return _run_edit(cluster_directory, CircuitEdit("retire", _get_name(circuit)), tags, options)


def _get_name(circuit: str | int) -> str:
    return circuit if isinstance(circuit, str) else f"row:{circuit}"


def _list_names(names: Collection[str]) -> tuple[str, ...]:
    return tuple(list_items(names))


def _run_edit(
    cluster_directory: Path | str,
    edit: CircuitEdit,
    tags: Collection[str] | None,
    options: PreviewOptions,
) -> CommandResult:
    edit = edit if tags is None else replace(edit, tags=_list_names(tags))

    async def run_edit(client: OperatorClient) -> None:
        edit.check_values()
        apply_change = partial(_change_circuit, client, edit, options)
        await run_change(client, apply_change, needs_turn=not options.get("dry_run"))

    words, known_names = edit.list_words(), PreviewOptions.__optional_keys__
    return run_operation(
        cluster_directory, words, run_edit, options, known_names, MIGRATION_TIMEOUT_S
    )


async def _change_circuit(
    client: OperatorClient, edit: CircuitEdit, options: PreviewOptions, states: States
) -> None:
    """A command that started later can have had its turn first. This one then keeps its change."""
    loaded = [read_deployment(client.catalog.get_directory(e)) for e in list_loaded_ids(states)]
    source, target = _select_deployments(edit, loaded)
    topology = target.network.topology
    link = topology.get_link_index(f"id:{edit.circuit}" if edit.change == "add" else edit.circuit)
    is_overtaken = has_later_change(client, states, topology.get_link_name(link))
    if is_overtaken and source is not target:
        raise RunError(f"a later command has changed circuit {edit.circuit}")
    if target not in loaded:
        target = await asyncio.to_thread(circuits.recompute_safe_plans, target)
    if policy := target.network.get_operator_policy():
        # A misspelled tag would exempt the circuit from the rule.
        for tag in sorted(set(split_tags(";".join(edit.tags or ()))) - policy.tags):
            client.report_message(f"No rule of the policy names the tag {tag!r}.")
    client.result.deployment_id = target.deployment_id
    preview = await fetch_preview(client, Change(migration=(source, target)), states)
    if not await preview.review_change(options):
        return
    if is_forced := options.get("force", False):
        await preview.report_prediction()
    migration = Migration(client, source.deployment_id, target, is_forced, states, [link])
    await migration.apply_all_steps(None if is_forced else preview.repeat_check)
    client.report_message(f"The cluster runs {client.catalog.get_directory(target.deployment_id)}.")
    migration.report_skipped_nodes()


def _edit_topology(edit: CircuitEdit, topology: Topology) -> Topology:
    name, capacities_gbps = edit.circuit, (edit.capacity_gbps, edit.reverse_capacity_gbps)
    if edit.change == "add":
        topology = circuits.add_circuit(
            topology, name, list(edit.ends), edit.latency_ms, *capacities_gbps
        )
        name = f"id:{name}"
    else:
        topology = circuits.set_capacity(topology, name, *capacities_gbps)
    if edit.groups:
        topology = circuits.set_risk_groups(topology, name, list(edit.groups))
    return topology if edit.tags is None else circuits.set_tags(topology, name, list(edit.tags))


def _select_deployments(
    edit: CircuitEdit, loaded: list[Deployment]
) -> tuple[Deployment, Deployment]:
    """Return the source and the target. A repeated command resumes its open migration."""
    for source, target in zip(loaded, reversed(loaded), strict=True):
        with suppress(InputError):
            topology = _edit_topology(edit, source.network.topology)
            if circuits.has_same_inputs(circuits.replace_topology(source, topology), target):
                return source, target
    if len(loaded) > 1:
        raise InputError("a migration is open; finish it first (see `geltrun migrate status`)")
    topology = _edit_topology(edit, loaded[0].network.topology)
    return loaded[0], circuits.replace_topology(loaded[0], topology)

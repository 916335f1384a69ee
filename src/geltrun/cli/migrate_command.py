"""``geltrun migrate``: move a running cluster to another deployment."""

import argparse
from pathlib import Path

from tabulate import tabulate

from geltrun.cli.argument_types import parse_index
from geltrun.cli.operation_options import add_cluster_arguments, run_operation
from geltrun.model.errors import InputError, RunError
from geltrun.model.migration import OperationalState, Step
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.inventory_csv import read_inventory_csv
from geltrun.ops.operations.client import PROBE_TIMEOUT_S, OperatorClient
from geltrun.ops.operations.migrate import migrate_slices
from geltrun.storage.deployment import read_network


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("step", choices=["status", *map(str, Step)])
    add_cluster_arguments(parser)
    add("--to", type=Path, metavar="DEPLOYMENT_DIRECTORY", help="the target of the step")
    add("--slice", type=parse_index, nargs="+", default=[], metavar="N", help="default: all")
    add("--inventory", type=Path, metavar="FILE", help="the inventory CSV with the added routers")


def run_command(arguments: argparse.Namespace) -> int:
    async def apply_step(client: OperatorClient) -> None:
        await migrate_slices(client, Step(arguments.step), arguments.to, arguments.slice, inventory)
        await _print_slices(client)

    if arguments.step == "status":
        return run_operation(arguments, _print_slices)
    if arguments.to is None:
        raise InputError(f"step {arguments.step} needs --to DEPLOYMENT_DIRECTORY")
    inventory = None
    if arguments.inventory:
        inventory = read_inventory_csv(arguments.inventory, list_nodes(read_network(arguments.to)))
    return run_operation(arguments, apply_step)


async def _print_slices(client: OperatorClient) -> None:
    network = client.read_network()
    states = await client.fetch_states(range(network.topology.site_count), PROBE_TIMEOUT_S)
    rows = []
    for index in range(network.slice_count):
        try:
            controller = "frozen" if await client.fetch_freeze(index) else "planning"
        except RunError:
            controller = "no answer"
        texts = [_describe_state(states.get(site)) for site in network.find_slice_sites(index)]
        rows += [(index, controller, texts.count(text), text) for text in sorted(set(texts))]
    print(tabulate(rows, ("slice", "controller", "routers", "deployment"), disable_numparse=True))


def _describe_state(state: OperationalState | None) -> str:
    if state is None:
        return "no answer"
    selection = state.selection
    if not selection.other_id:
        return selection.active_id
    relation = "prepared for" if selection.is_prepared else "committed from"
    return f"{selection.active_id}, {relation} {selection.other_id}"

"""Prepares a node process to run as a router."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property, partial

from geltrun.model.codec import decode_value, encode_value
from geltrun.model.errors import InputError, RunError
from geltrun.model.migration import LoadedDeployments
from geltrun.model.topology import Topology
from geltrun.node.context import NodeContext
from geltrun.node.entry import NodeOptions, Serve, initialize_store
from geltrun.node.inventory import get_node_slice, read_inventory
from geltrun.protocols.rpc.deployment_files import fetch_active_id, fetch_deployment
from geltrun.protocols.rpc.deployment_repair import repair_first_deployment
from geltrun.router.core import build_initial_record
from geltrun.router.lease import RouterRecord
from geltrun.router.native.loader import load_kernels
from geltrun.router.service import RouterService, read_usable_config
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.selection import DeploymentCatalog, list_mirrors
from geltrun.te.latency import compute_sample_latency


def load_router(
    options: NodeOptions, build_service: Callable[[NodeContext, float], RouterService]
) -> Serve:
    """The caller holds the node's lock."""

    async def serve_router(context: NodeContext) -> None:
        if catalog.is_added_router(node):  # It cannot catch up from the first deployment.
            await _fetch_selection(context, catalog)
        await build_service(context.reload_inventory(), locked_at_monotonic_s).run_forever()

    catalog, node = DeploymentCatalog(options.directory.deployment_directory), options.node
    with repair_first_deployment(options):
        if not catalog.is_added_router(node):
            read_config = partial(catalog.read_router_config, node.index)
            config = catalog.read_start_config(node, read_config)
            initialize_store(options, build_initial_record(config))
    locked_at_monotonic_s = time.monotonic()
    load_kernels()
    return serve_router


def preload_inputs(directory: RunDirectory) -> None:
    """Fill the caches that are keyed by a file's content. A start still reads and checks each."""
    directory.read_manifest()
    read_inventory(directory.inventory_path, is_shared=True)
    topology = read_network(directory.deployment_directory).topology
    for name, attribute in vars(Topology).items():
        if isinstance(attribute, cached_property):
            getattr(topology, name)
    compute_sample_latency(topology)
    decode_value(encode_value(RouterRecord(0)), RouterRecord)  # msgspec compiles the types once.


async def _fetch_selection(context: NodeContext, catalog: DeploymentCatalog) -> None:
    """Cache a selection that the router can load. Raise ``RunError`` if its slice has none yet."""
    with suppress(InputError):
        read_usable_config(context, catalog.read_selection(context.node))
        return
    network = read_network(context.deployment_directory)
    for mirror in list_mirrors(network):
        with suppress(InputError):
            selection = LoadedDeployments(await fetch_active_id(context, mirror))
            await fetch_deployment(context, selection.active_id)
            if read_usable_config(context, selection).slice_index == get_node_slice(
                network, mirror
            ):
                catalog.write_selection(context.node, selection)
                return
    raise RunError(
        f"no responding mirror of its slice runs a deployment with {context.node}; "
        "start it after that slice's `geltrun migrate commit`"
    )

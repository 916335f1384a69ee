"""Prepares a node process to run as a controller."""

from geltrun.controller.service import load_kernels, serve_controller
from geltrun.node.entry import NodeOptions, Serve, is_before_first_cycle
from geltrun.protocols.rpc.deployment_repair import repair_first_deployment
from geltrun.storage.deployment import read_controller_config
from geltrun.storage.selection import DeploymentCatalog


def load_controller(options: NodeOptions) -> Serve:
    catalog, node = DeploymentCatalog(options.directory.deployment_directory), options.node
    with repair_first_deployment(options):
        config = catalog.read_start_config(
            node,
            lambda each: read_controller_config(catalog.get_directory(each.active_id), node.index),
        )
    if is_before_first_cycle(options.directory):
        load_kernels(config, options.directory.read_manifest().settings)
    return serve_controller

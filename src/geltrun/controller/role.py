"""Prepares a node process to run as a controller."""

from geltrun.controller.service import load_kernels, serve_controller
from geltrun.node.entry import NodeOptions, Serve, find_deployment, is_before_first_cycle
from geltrun.storage.deployment import read_controller_config


def load_controller(options: NodeOptions) -> Serve:
    config = read_controller_config(find_deployment(options), options.node.index)
    if is_before_first_cycle(options.directory):
        load_kernels(config, options.directory.read_manifest().settings)
    return serve_controller

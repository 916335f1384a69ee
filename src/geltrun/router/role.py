"""Prepares a node process to run as a router."""

import time
from functools import partial

from geltrun.node.entry import NodeOptions, Serve, find_deployment, initialize_store
from geltrun.router.core import build_initial_record
from geltrun.router.data_plane import BuildDataPlane
from geltrun.router.service import serve_router
from geltrun.storage.deployment import read_router_config


def load_router(options: NodeOptions, build_data_plane: BuildDataPlane) -> Serve:
    """The caller holds the node's lock."""
    config = read_router_config(find_deployment(options), options.node.index)
    initialize_store(options, build_initial_record(config))
    return partial(
        serve_router, build_data_plane=build_data_plane, locked_at_monotonic_s=time.monotonic()
    )

"""Prepares a node process to run as a router."""

import time
from collections.abc import Callable

from geltrun.node.context import NodeContext
from geltrun.node.entry import NodeOptions, Serve, find_deployment, initialize_store
from geltrun.router.core import build_initial_record
from geltrun.router.service import RouterService
from geltrun.storage.deployment import read_router_config


def load_router(
    options: NodeOptions, build_service: Callable[[NodeContext, float], RouterService]
) -> Serve:
    """The caller holds the node's lock."""
    config = read_router_config(find_deployment(options), options.node.index)
    initialize_store(options, build_initial_record(config))
    locked_at_monotonic_s = time.monotonic()
    return lambda context: build_service(context, locked_at_monotonic_s).run_forever()

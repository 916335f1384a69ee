"""The niceness of a supervisor's routers. Controllers, replayers and solvers keep its own."""

import math

import numpy as np

from geltrun.model.arrays import IntArray
from geltrun.model.deployment import Network
from geltrun.router.shares.solver_process import START_DELAYS_S
from geltrun.router.shares.view import sort_relay_candidates

# At equal priority, hundreds of busy routers would leave a controller a few percent of one core.
ROUTER_NICENESS = 12
# A router that starts has ten times the work of the others, and the network waits for it. At
# a lower value, a restart of all routers would starve the supervisor that starts them. Before
# cycle 0 the network waits for the controllers instead, so the value does not apply.
START_NICENESS = 6
# A relay has the work of its whole slice, and every transfer of shares waits for it.
RELAY_NICENESS = 2
WEIGHT_PER_STEP = 1.25  # Linux's ratio of CPU time between two successive values


def compute_router_niceness(network: Network) -> IntArray:
    """Return ``niceness[router]``. A hub has more work, and more routers that wait for it."""
    topology = network.topology
    degree = np.maximum(np.bincount(topology.arc_tail, minlength=topology.router_count), 1)
    steps = np.rint(2 * np.log(degree / np.median(degree)) / math.log(WEIGHT_PER_STEP))
    niceness: IntArray = (ROUTER_NICENESS - steps).clip(START_NICENESS, ROUTER_NICENESS).astype(int)
    candidates = sort_relay_candidates(network)
    for slice_index in range(network.slice_count):
        members = candidates[network.router_slice[candidates] == slice_index]
        niceness[members[: len(START_DELAYS_S)]] = RELAY_NICENESS  # the relay and its standby
    return niceness

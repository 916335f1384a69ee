"""The most traffic that any routing delivers under the policy, from the routers' replies alone."""

from collections import defaultdict
from functools import cache

import numpy as np
from scipy import optimize, sparse

from experiments.promises.policies import compute_hard_ceilings, find_excluded_arcs
from geltrun.model.classes import TrafficClass

MAX_LP_FLOWS = 20_000  # routers times arcs; a larger network is compared with its offered traffic


def compute_delivered_ratio(audit, states, time_s):
    """Return the delivered traffic of ``states[router]`` over its optimum.

    While routers have different deployments, the one that permits the most traffic counts.
    The optimum obeys the drains of sites and routers at ``time_s``, and may use drained links.
    """
    topology, demands = audit.topology, []
    if topology.router_count * topology.arc_count > MAX_LP_FLOWS:
        offered_gbps = sum(state.offered_gbps.sum() for state in states.values())
        return sum(state.delivered_gbps for state in states.values()) / max(offered_gbps, 1e-9)
    capacity_gbps = np.zeros(topology.arc_count)
    for router, state in states.items():
        capacity_gbps[state.outgoing_arc] = state.capacity_gbps
        for index, rate_gbps in np.ndenumerate(state.offered_gbps):
            traffic_class = index[0] if len(index) == 2 else TrafficClass.DEFAULT
            demands += [(router, index[-1], traffic_class, rate_gbps)] * bool(rate_gbps)
    bound_gbps = sum(demand[-1] for demand in demands)
    if demands:
        networks = {audit.get_network(state) for state in states.values()}
        intent = audit.find_intent(time_s)
        capacity_gbps[np.isin(topology.arc_head, list(intent["router_drain"]))] = 0.0
        arguments = tuple(demands), tuple(capacity_gbps), tuple(sorted(intent["site_drain"]))
        bound_gbps = max(compute_optimum_gbps(network, *arguments) for network in networks)
    return sum(state.delivered_gbps for state in states.values()) / max(bound_gbps, 1e-9)


@cache
def compute_optimum_gbps(network, demands, capacity_gbps, closed_routers):
    """Solve the maximum multicommodity flow over all paths.

    A demand is (router, target site, class, Gbps). A commodity is the traffic of one router that
    has the same excluded arcs, and any router of the target site can take it. ``closed_routers``
    forward only the traffic of their own site.
    """
    topology = network.topology
    commodities = defaultdict(lambda: np.zeros(topology.site_count))
    for *demand, rate_gbps in demands:
        commodities[demand[0], find_excluded_arcs(network, *demand)][demand[1]] += rate_gbps
    identity = sparse.identity(topology.router_count, format="csc")
    inflow = (identity[:, topology.arc_head] - identity[:, topology.arc_tail]).tocsr()
    router_site = sparse.identity(topology.site_count, format="csc")[:, topology.router_site]
    deliveries, site_deliveries, loads = [], [], []
    for source, excluded_arcs in commodities:
        is_closed = np.isin(topology.arc_tail, closed_routers)
        is_closed &= topology.router_site[topology.arc_tail] != topology.router_site[source]
        arcs = np.setdiff1d(np.flatnonzero(~is_closed), list(excluded_arcs))
        is_other = np.arange(topology.router_count) != source
        deliveries.append(inflow[is_other][:, arcs])
        site_deliveries.append(router_site[:, is_other] @ deliveries[-1])
        loads.append(sparse.identity(topology.arc_count, format="csc")[:, arcs])
    delivered = sparse.block_diag(deliveries)
    rows = sparse.vstack([sparse.block_diag(site_deliveries), -delivered, sparse.hstack(loads)])
    usable_gbps = capacity_gbps * compute_hard_ceilings(network)
    bounds = np.concatenate([*commodities.values(), np.zeros(delivered.shape[0]), usable_gbps])
    return -optimize.linprog(-np.asarray(delivered.sum(axis=0)).ravel(), rows, bounds).fun

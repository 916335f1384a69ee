"""How often simpler rules find a limited demand's bottleneck. See journal/inspection.md."""

import argparse
from collections import Counter
from dataclasses import replace
from itertools import pairwise

import numpy as np

from geltrun.cli import inspection_options
from geltrun.ops.inspection.demand import _compute_budget, _compute_headroom, describe_demand
from geltrun.ops.inspection.status import list_limited_demands

DEMAND_COUNT = 200
TOLERANCE_GBPS = 0.01


def count_correct_links(snapshot):
    network = snapshot.cluster.network
    topology, names = network.topology, np.array(network.topology.site_names)
    arc_ends = zip(names[topology.arc_tail], names[topology.arc_head], strict=True)
    arc_index = {ends: arc for arc, ends in enumerate(arc_ends)}
    routers = {site: replace(router, allowance=None) for site, router in snapshot.routers.items()}
    counts = Counter()
    for row in list_limited_demands(snapshot, snapshot.routers, DEMAND_COUNT):
        source, target = map(topology.get_site_index, (row.source, row.target))
        bounded = describe_demand(replace(snapshot, routers=routers), source, target)
        arcs = np.array([arc_index[ends] for ends in pairwise(bounded.paths[0].sites)])
        slice_load_gbps = snapshot.slice_load_gbps[network.router_slice[source]]
        share_use = slice_load_gbps / _compute_budget(snapshot, source)
        headroom_gbps = _compute_headroom(snapshot, source)
        for rule, arc in (
            ("busiest link", arcs[snapshot.utilization[arcs].argmax()]),
            ("most used share", arcs[share_use[arcs].argmax()]),
            ("bounded allowance", arc_index[bounded.paths[0].bottleneck]),
        ):
            counts[rule] += int(headroom_gbps[arc] <= headroom_gbps[arcs].min() + TOLERANCE_GBPS)
        counts["demands"] += 1
    return counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    inspection_options.add_directory_argument(parser)
    parser.set_defaults(live=True, cycle=None, time=None, timeout=None)
    arguments = parser.parse_args()
    cluster = inspection_options.read_cluster(arguments)
    print(dict(count_correct_links(inspection_options.take_snapshot(cluster, arguments))))

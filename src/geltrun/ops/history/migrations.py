"""A run across migrations is evaluated on its largest topology.

Migrations only append links and sites, so indexes mean the same in every deployment. A link or
site is absent, which has the effect of a fault, while no router's active deployment has it.
"""

import itertools
import math
from collections.abc import Iterator, Mapping

from geltrun.model.errors import InputError
from geltrun.model.events import MigrationStepApplied
from geltrun.model.migration import get_topology_size
from geltrun.model.scenario import FaultKind
from geltrun.model.topology import Topology
from geltrun.ops.history.faults import FaultInterval
from geltrun.ops.history.node_logs import NodeLogs


def find_absences(topologies: Mapping[str, Topology], logs: NodeLogs) -> Iterator[FaultInterval]:
    """``topologies`` is by deployment ID, and starts with the run's first deployment."""
    sizes = {name: get_topology_size(topology) for name, topology in topologies.items()}
    max_link_count, max_site_count = max(sizes.values())
    first_size = next(iter(sizes.values()))
    # An added router is stopped before the commit that removes it, and so never logs that step.
    active_sizes = dict.fromkeys(range(min(sizes.values())[1]), first_size)
    steps = sorted(
        (step.time_s, site, step.deployment_id)
        for site in active_sizes
        for step in logs.get_router_log(site).select_events(MigrationStepApplied)
    )
    # Earlier releases log no steps, so any link may have been in use.
    changes = [(-math.inf, first_size)] if steps else []
    for time_s, site, deployment_id in steps:
        if deployment_id not in sizes:
            raise InputError(f"router-{site} ran deployment {deployment_id}; copy it to migration/")
        active_sizes[site] = sizes[deployment_id]
        if (size := max(active_sizes.values())) != changes[-1][1]:
            changes.append((time_s, size))
    changes.append((math.inf, first_size))
    for (start_s, (link_count, site_count)), (end_s, _) in itertools.pairwise(changes):
        for link in range(link_count, max_link_count):
            yield FaultInterval(FaultKind.LINK_DOWN, link, start_s, end_s, "migration")
        for site in range(site_count, max_site_count):
            times_s = [e.time_s for e in logs.get_router_log(site).events if e.time_s < end_s]
            stopped_at_s = min(start_s, max(times_s, default=start_s))
            yield FaultInterval(FaultKind.ROUTER_RESTART, site, stopped_at_s, end_s, "migration")

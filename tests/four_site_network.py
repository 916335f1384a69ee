"""Four sites and seven routers, none of which has the index of its site.

A, B and C form a triangle, with one link between each two routers of the same number. D's only
router joins a1 and c2 through one duct. Each site sends ``SOURCE_GBPS`` to each other site.
"""

import itertools

import numpy as np

from geltrun.model.scenario import Scenario
from geltrun.model.topology import Routers, Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario

SITES = "ABCD"
ROUTERS = "d1", "c2", "b2", "a1", "c1", "b1", "a2"
SOURCE_GBPS = {"A": 10.0, "B": 20.0, "C": 30.0, "D": 40.0}
TOTAL_GBPS = 300.0
LINKS = [
    *((f"{site}1", f"{site}2", 800, 0.01) for site in "abc"),
    *((f"{a}{index}", f"{b}{index}", 400, 2) for a, b in ("ab", "bc", "ca") for index in "12"),
    ("a1", "d1", 200, 3),
    ("c2", "d1", 200, 3),
]
DUCT_LINKS = 9, 10


def build_four_site_topology(sites=SITES, routers=ROUTERS):
    """The circuit IDs are the numbers of the rows in reverse order."""
    sources, targets, capacity_gbps, latency_ms = zip(*LINKS, strict=True)
    return Topology(
        tuple(sites),
        *np.full((2, len(sites)), np.nan),
        *(np.int32([routers.index(name) for name in names]) for names in (sources, targets)),
        np.array(capacity_gbps, float),
        np.array(latency_ms, float),
        circuit_ids={link: str(len(LINKS) - 1 - link) for link in range(len(LINKS))},
        risk_groups={"duct": DUCT_LINKS},
        routers=Routers(routers, np.int32([sites.index(name[0].upper()) for name in routers])),
    )


def write_four_site_scenario(directory, cycle_count, faults=(), sites=SITES, routers=ROUTERS):
    source, target = np.int32(list(itertools.permutations(range(len(sites)), 2))).T.copy()
    rate_gbps = np.tile([SOURCE_GBPS[sites[each]] for each in source], (cycle_count, 1))
    traffic = TrafficSeries(source, target, rate_gbps, 0.0, 300.0)
    topology = build_four_site_topology(sites, routers)
    write_scenario(Scenario(topology, traffic, traffic, 2, faults=tuple(faults)), directory)
    return directory

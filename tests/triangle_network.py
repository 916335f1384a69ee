"""An operator's files for three sites."""

from geltrun.ops.formats.topology_import import TopologyOptions, import_topology

FILES = {
    "links.csv": "source,target,capacity_gbps,latency_ms A,B,100,1 A,C,100,1 C,B,100,1",
    "addresses.csv": "site,address A,192.0.2.1 B,192.0.2.2/32 C,192.0.2.3",
    "adjacency_sids.csv": "source,target,sid A,B,24012 A,C,24013 B,A,24021 B,C,24023"
    " C,A,24031 C,B,24032",
    "binding_sids.csv": "source,target,sid A,B,15002",
}
# A and B have two routers each, and every link between two sites has 100 Gbps.
ROUTER_FILES = {
    "links.csv": "source,target,capacity_gbps,latency_ms a1,b1,100,1 a2,c,100,1 c,b2,100,1"
    " a1,a2,400,0.01 b1,b2,400,0.01",
    "routers.csv": "router,site c,C a1,A b1,B a2,A b2,B",
    "addresses.csv": FILES["addresses.csv"],
    "router_addresses.csv": "router,address a1,192.0.2.11 a2,192.0.2.12 b1,192.0.2.21"
    " b2,192.0.2.22 c,192.0.2.3",
    "adjacency_sids.csv": "source,target,sid a1,b1,21 b1,a1,22 a2,c,23 c,a2,24 c,b2,25 b2,c,26"
    " a1,a2,27 a2,a1,28 b1,b2,29 b2,b1,30",
    "binding_sids.csv": "source,target,sid a2,B,15002",
}


def write_router_triangle(directory):
    """Return the topology."""
    for name, text in ROUTER_FILES.items():
        (directory / name).write_text(text.replace(" ", "\n") + "\n")
    options = TopologyOptions(routers_path=directory / "routers.csv")
    return import_topology(directory / "links.csv", options)


def write_triangle(directory):
    """Return the topology."""
    for name, text in FILES.items():
        (directory / name).write_text(text.replace(" ", "\n") + "\n")
    return import_topology(directory / "links.csv")

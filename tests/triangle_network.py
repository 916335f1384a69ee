"""An operator's files for three sites."""

from geltrun.ops.formats.topology_import import import_topology

FILES = {
    "links.csv": "source,target,capacity_gbps,latency_ms A,B,100,1 A,C,100,1 C,B,100,1",
    "addresses.csv": "site,address A,192.0.2.1 B,192.0.2.2/32 C,192.0.2.3",
    "adjacency_sids.csv": "source,target,sid A,B,24012 A,C,24013 B,A,24021 B,C,24023"
    " C,A,24031 C,B,24032",
    "binding_sids.csv": "source,target,sid A,B,15002",
}


def write_triangle(directory):
    """Return the topology."""
    for name, text in FILES.items():
        (directory / name).write_text(text.replace(" ", "\n") + "\n")
    return import_topology(directory / "links.csv")

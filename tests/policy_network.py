"""A scenario with tags, in which the shortest path between two sites is the tagged one.

fra ==subsea, 10 ms== nyc
 |                     |
ams ------ 30 ms ---- bos
"""

from textwrap import dedent

import numpy as np

SITES = "site,tags\nfra,\nams,\nnyc,\nbos,Untrusted\n"
LINKS = """source,target,capacity_gbps,latency_ms,circuit_id,tags
fra,nyc,100,10,TAT-1,Subsea; leased
fra,ams,100,2,EU-1,
ams,bos,100,30,TAT-2,
bos,nyc,100,2,US-1,
"""
RATES_GBPS = {("fra", "nyc"): 60.0, ("nyc", "fra"): 40.0, ("ams", "bos"): 20.0, ("bos", "fra"): 5.0}
EXCLUSION = '[[exclusions]]\ntags = "subsea"\n'
HARD_CEILING = "[[ceilings]]\nmax_utilization = 0.45\nhard = true\n"


def write_policy(directory, text, name="policy.toml"):
    (directory / name).write_text(dedent(text))
    return directory / name


def write_tagged_scenario(directory, classes=(), row_count=4, events=""):
    """Each of ``classes`` has an equal part of every pair's traffic."""
    directory.mkdir()
    (directory / "sites.csv").write_text(SITES)
    (directory / "links.csv").write_text(LINKS)
    (directory / "scenario.toml").write_text("slice_count = 2\n" + dedent(events))
    class_count = len(classes) or 1
    source, target = np.repeat(list(RATES_GBPS), class_count, axis=0).T
    rate_gbps = np.repeat(list(RATES_GBPS.values()), class_count) / class_count
    arrays = {"source": source, "target": target, "rate_gbps": np.tile(rate_gbps, (row_count, 1))}
    if classes:
        arrays["traffic_class"] = np.tile(classes, len(RATES_GBPS))
    for name in "traffic.npz", "history.npz":
        np.savez(directory / name, start_time=0, interval_s=300, **arrays)
    return directory

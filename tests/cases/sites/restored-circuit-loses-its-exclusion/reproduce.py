"""A retired satellite circuit loses its tag at the next provisioning, and returns without it.

The operator retires the circuit, removes it from the circuit list as the guide says, provisions and
migrates, and later restores it with `circuit resize`. --control leaves the migration out.
"""

import sys
import time
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "hub", 400, 10), ("hub", "d", 400, 10), ("b", "d", 400, 5)]
LINKS += [("hub", "b", 400, 5, "satellite"), ("a", "d", 400, 5, "satellite")]
SCENARIO = SiteScenario(["a", "hub", "d", "b"], LINKS, {("a", "d", "interactive"): 80})
POLICY = '[[exclusions]]\ntags = ["satellite"]\nclasses = ["interactive"]\n'


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO, POLICY) as cluster:
        cluster.start_cluster()
        cluster.run_command("circuit", "retire", "a-d")
        if not IS_CONTROL:
            cluster.provision_next(replace(SCENARIO, links=LINKS[:-1]))
            for step in "prepare", "commit", "finish":
                cluster.run_command("migrate", step, "--to=next")
        cluster.run_command("circuit", "resize", "a-d", "--capacity-gbps=400")
        time.sleep(10)
        satellite_gbps = cluster.compute_arc_loads(cluster.read_named_states()).get(("a", "d"), 0.0)
        cluster.require_running_nodes()
    return (
        satellite_gbps > 0,
        "no interactive traffic on the restored satellite circuit",
        f"{satellite_gbps:.1f} of 80 Gbps",
    )


run_reproduction(reproduce_bug)

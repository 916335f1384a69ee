"""A frozen slice sends interactive traffic over an excluded link after `migrate finish`.

The cluster starts without classes. It migrates to a deployment with classes that keeps interactive
traffic off the satellite link, and then the traffic is marked, as docs/guides/classes.md advises.
--control leaves the freeze out.
"""

import shutil
import sys
import time
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "hub", 400, 10), ("hub", "d", 400, 10), ("a", "d", 400, 5, "satellite")]
SCENARIO = SiteScenario(["a", "hub", "d"], LINKS, {("a", "d"): 80}, interval_s=20)
POLICY = '[[exclusions]]\ntags = ["satellite"]\nclasses = ["interactive"]\n'


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        if not IS_CONTROL:
            cluster.run_command("freeze", "--slice=0")
        marked = replace(SCENARIO, rates_gbps={("a", "d", "interactive"): 80})
        cluster.provision_next(marked, "--policy", workspace.write_file("next.toml", POLICY))
        for step in "prepare", "commit", "finish":
            cluster.run_command("migrate", step, "--to=next")
        cluster.kill_node("replayer-0")
        shutil.copy(cluster.root / "next-scenario/traffic.npz", cluster.directory / "scenario")
        cluster.start_node("replayer-0")
        require_condition(
            lambda: cluster.read_named_states()["a"].offered_gbps.ndim == 2, 60, "marked traffic"
        )
        time.sleep(25)
        states = cluster.read_named_states()
        print_log("offered by class:", states["a"].offered_gbps.sum(axis=1))
        satellite_gbps = cluster.compute_arc_loads(states).get(("a", "d"), 0.0)
        cluster.run_command("show", "policy")
        result = cluster.run_geltrun("verify", "cluster", check=False)
        verdicts = [line for line in result.stdout.splitlines() if line.startswith("exclusions")]
        cluster.require_running_nodes()
    return (
        satellite_gbps > 0,
        "no interactive traffic on the satellite link",
        f"{satellite_gbps:.1f} of 80 Gbps; verify: {' '.join(' '.join(verdicts).split())}",
    )


run_reproduction(reproduce_bug)

"""A restore of every machine from before the first migration leaves routers on two deployments.

Every machine is restored with `tar -x`. Those of slice 0 were replaced, so their directories are
empty first. The others still have `migration/`. The control empties every machine's directory.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment

OBSERVATION_S, SETTLED_S = 60, 15


def add_arguments(parser):
    parser.add_argument("--shares", choices=["dynamic", "static"], default="dynamic")
    parser.add_argument("--replace", choices=["slice", "router"], default="slice")


def check_restore(cluster, arguments):
    cluster.provision(utilization=1.1)
    options = "--utilization", 1.1, "--slices", 2, "--seed", 5
    cluster.run_geltrun("import", "links.csv", "new-scenario", *options)
    cluster.run_geltrun("provision", "new-scenario", "new", "--from", "deployment", "--workers", 1)
    machines = {node: index for index, node in enumerate(cluster.list_nodes())}
    cluster.configure(machines)
    for node in machines:
        cluster.start_node(node)
    cluster.start_observer()
    cluster.wait_for_plans()
    cluster.run_geltrun("shares", "cluster", arguments.shares)
    names = ["data", *(f"machine-{machine}" for machine in machines.values())]
    subprocess.run(["tar", "-cf", "backup.tar", *names], cwd=cluster.root, capture_output=True)
    for step in ("prepare", "commit", "finish"):  # Shares for other traffic exceed the loss limit.
        cluster.run_geltrun("migrate", step, "cluster", "--to", "new", "--force")
    for node in machines:
        cluster.stop_process(node)
    sites = cluster.list_slice_sites(0)[-1 if arguments.replace == "router" else 0 :]
    for node in machines if arguments.control else [f"router-{site}" for site in sites]:
        shutil.rmtree(cluster.get_machine_directory(machines[node]))
        shutil.rmtree(cluster.get_data_directory(node))
    subprocess.run(["tar", "-xf", "backup.tar"], cwd=cluster.root, check=True)
    for node in machines:
        cluster.start_node(node)
    time.sleep(OBSERVATION_S)
    cluster.print_states("after the restore")
    result = cluster.run_geltrun("migrate", "status", "cluster", check=False)
    print(result.stdout)
    since_s = time.time() - SETTLED_S
    samples = [
        s for site in cluster.samples for s in cluster.list_samples(site, since_s) if s.state
    ]
    ids = {sample.state.status.deployment_id for sample in samples if sample.admitted_gbps}
    utilization = max(
        (s.state.slice_load_gbps.sum(0) / s.state.capacity_gbps).max() for s in samples
    )
    fraction = sum(s.admitted_gbps for s in samples) / sum(s.offered_gbps for s in samples)
    return len(ids) > 1 or utilization > 1.05, (
        f"expected: routers admit traffic on 1 deployment, and no link exceeds 105%; observed: "
        f"{len(ids)} deployments, busiest link {utilization:.1%}, {fraction:.1%} admitted, "
        f"`migrate status` exits with {result.returncode}"
    )


run_experiment(check_restore, add_arguments)

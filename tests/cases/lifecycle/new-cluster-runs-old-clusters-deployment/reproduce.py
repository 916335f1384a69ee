"""A newly configured cluster runs the previous cluster's deployment on machines that it reuses.

The new files are copied over the old ones, and the stores are moved away, as the nodes request.
With `--machines mixed`, slice 0 gets new machines. The control also deletes `migration/`.
"""

import json
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment

OBSERVATION_S = 35


def add_arguments(parser):
    parser.add_argument("--machines", choices=["mixed", "reused"], default="mixed")


def check_new_cluster(cluster, arguments):
    cluster.provision(utilization=1.1)
    options = "--utilization", 1.1, "--slices", 2, "--seed", 5
    cluster.run_geltrun("import", "links.csv", "other-scenario", *options)
    cluster.run_geltrun(
        "provision", "other-scenario", "other", "--from", "deployment", "--workers", 1
    )
    cluster.configure()
    nodes = cluster.list_nodes()
    for node in nodes:
        cluster.start_node(node)
    time.sleep(max(cluster.epoch_s + 3 - time.time(), 0))
    for step in ("prepare", "commit", "finish"):  # Shares for other traffic exceed the loss limit.
        cluster.run_geltrun("migrate", step, "cluster", "--to", "other", "--force")
    for node in nodes:
        cluster.stop_process(node)

    cluster.directory.rename(cluster.root / "old-cluster")
    (cluster.root / "data").rename(cluster.root / "old-data")
    new_nodes = ["controller-0", *(f"router-{site}" for site in cluster.list_slice_sites(0))]
    for node in nodes:
        directory = cluster.get_machine_directory(cluster.machine_by_node[node])
        if arguments.machines == "mixed" and node in new_nodes:
            shutil.rmtree(directory)
        elif arguments.control:
            shutil.rmtree(directory / "migration", ignore_errors=True)
    cluster.configure()
    for node in nodes:
        cluster.start_node(node)
    cluster.start_observer()
    time.sleep(cluster.epoch_s + OBSERVATION_S - time.time())
    cluster.print_states("the new cluster")
    result = cluster.run_geltrun("migrate", "status", "cluster", check=False)
    print(result.stdout)
    expected_id = json.loads((cluster.root / "deployment/manifest.json").read_text())[
        "deployment_id"
    ]
    samples = [
        s
        for site in cluster.samples
        for s in cluster.list_samples(site, cluster.epoch_s)
        if s.state
    ]
    wrong_sites = {
        s.state.status.site for s in samples if s.state.status.deployment_id != expected_id
    }
    ratios = ((s.state.slice_load_gbps.sum(0) / s.state.capacity_gbps).max() for s in samples)
    return wrong_sites, (
        f"expected: every router runs the configured deployment, or refuses to start; observed: "
        f"{len(wrong_sites)} of 6 run the old cluster's, busiest link "
        f"{max(ratios, default=0):.1%}, "
        f"`migrate status` exits with {result.returncode}"
    )


run_experiment(check_new_cluster, add_arguments)

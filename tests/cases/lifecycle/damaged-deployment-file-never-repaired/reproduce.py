"""A router that restarts without one file of its migrated deployment never copies it from a mirror.

Trigger `missing` deletes the file, and `truncated` halves it. The control deletes the whole
`migration/` directory, from which the router does recover.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment

OBSERVATION_S = 20


def add_arguments(parser):
    parser.add_argument("--trigger", choices=["missing", "truncated"], default="missing")


def check_repair(cluster, arguments):
    cluster.provision()
    cluster.configure()
    for node in cluster.list_nodes():
        cluster.start_node(node)
    cluster.start_observer()
    cluster.wait_for_plans()
    cluster.run_geltrun("circuit", "resize", "cluster", "C0-0", "--capacity-gbps", 400)
    cluster.wait_for_plans()
    site = cluster.list_slice_sites(0)[-1]
    node = f"router-{site}"
    cluster.stop_process(node)
    directory = cluster.get_machine_directory(cluster.machine_by_node[node]) / "migration"
    (path,) = directory.glob("*/share-1.msgpack.zst")
    if arguments.control:
        shutil.rmtree(directory)
    elif arguments.trigger == "missing":
        path.unlink()
    else:
        path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    process = cluster.start_node(node)
    has_fetched = has_plan = cluster.wait_for_plans([site], OBSERVATION_S, is_required=False)
    statuses = []
    if not has_fetched:
        print(cluster.read_last_lines(node, 1))
        target = cluster.directory / "migration" / path.parent.name
        for step in (["prepare", "cluster", "--to", target], ["status", "cluster"]):
            statuses.append(
                cluster.run_geltrun("migrate", *step, "--timeout", 8, check=False).returncode
            )
        if process.poll() is not None:
            process = cluster.start_node(node)
        has_plan = cluster.wait_for_plans([site], OBSERVATION_S / 2, is_required=False)
    return not has_fetched, (
        f"expected: {node} copies the file from a mirror and admits traffic; observed: recovered "
        f"{has_fetched}, exit status {process.poll()}, recovered after `migrate prepare` "
        f"{has_plan}, "
        f"exit statuses of `migrate prepare` and `status` {statuses}"
    )


run_experiment(check_repair, add_arguments)

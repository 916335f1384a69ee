"""O33: `migrate prepare` must refuse a deployment that lacks a later `circuit retire`.

One slice has committed that deployment before, and has gone back. With --without-from it was never
used, but was provisioned without `--from`. With --control the first attempt ends before the commit.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction


def measure_link_load(cluster):
    """Return the load on FRA-PAR from fra, in Gbps."""
    time.sleep(5)
    arc = cluster.read_active_network().topology.find_arc("fra", "par")
    state = cluster.read_router_states()[SITES.index("fra")]
    return state.slice_load_gbps[:, state.outgoing_arc == arc].sum()


def run_test(cluster):
    cluster.start_cluster()
    rates_gbps = {(a, b): 22.0 for a in SITES for b in SITES if a != b}
    write_scenario(cluster.root / "recent", rates_gbps=rates_gbps)
    if "--without-from" in sys.argv:
        cluster.require_success("provision", "recent", "new")
    else:
        cluster.require_success("provision", "recent", "new", "--from=cluster")
        cluster.run_step("prepare", "new")
        if not IS_CONTROL:
            cluster.run_step("commit", "new", "--slice=0")
        cluster.run_migration("cluster/deployment")
    cluster.require_success("circuit", "retire", "cluster", "FRA-PAR")
    if load_gbps := measure_link_load(cluster):
        raise HarnessError(f"the retired circuit carries {load_gbps} Gbps before the migration")
    exit_status = cluster.run_command("migrate", "prepare", "cluster", "--to=new").returncode
    if not exit_status:
        cluster.run_step("commit", "new")
        cluster.run_step("finish", "new")
    load_gbps = measure_link_load(cluster)
    return (
        load_gbps > 0,
        "prepare exits with 2, and the retired circuit carries nothing",
        f"prepare exits with {exit_status}, and the circuit carries {load_gbps:.0f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)

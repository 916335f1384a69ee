"""Restore a router from a backup that was taken during a drain and a freeze that have since ended.

With --control the router restarts with its own disk.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import IS_CONTROL, run_reproduction

CYCLE_S = 10


def reproduce(workspace):
    network = write_workload(
        workspace, seed=1, cycle_s=CYCLE_S, cycle_count=20, site_count=6, slice_count=2, load=0.7
    )
    with GeneratedCluster(workspace, network) as cluster:
        cluster.configure(15)
        cluster.start_nodes()
        cluster.sleep_until(3)
        cluster.run_geltrun("drain", cluster.directory, "--link", 0, "--force")
        cluster.run_geltrun("freeze", cluster.directory, "--slice", 0)
        backup = cluster.back_up_disk("router-3")
        cluster.run_geltrun("unfreeze", cluster.directory, "--slice", 0)
        cluster.run_geltrun("undrain", cluster.directory, "--link", 0)
        time.sleep(CYCLE_S)
        cluster.kill_node("router-3")
        if not IS_CONTROL:
            cluster.replace_disk("router-3", backup)
        cluster.start_node("router-3")
        cycle = int((time.time() - cluster.epoch_s) // CYCLE_S) + 2
        cluster.sleep_until((cycle + 1) * CYCLE_S + 6)
        live = json.loads(cluster.run_geltrun("status", cluster.directory, "--json").stdout)
        past = json.loads(
            cluster.run_geltrun("status", cluster.directory, "--json", "--cycle", cycle).stdout
        )
        events = json.loads(cluster.run_geltrun("events", cluster.directory, "--json").stdout)[
            "events"
        ]
    assert not live["drained_links"] and not live["frozen_slices"], (
        "the live cluster still has the drain or the freeze"
    )
    open_kinds = [
        each["kind"]
        for each in events
        if each["kind"] in ("drain", "freeze") and each["end"] is None
    ]
    observed = past["drained_links"], past["frozen_slices"], open_kinds
    return any(observed), (
        f"(drained links, frozen slices) of `status --cycle {cycle}` and unended `events`: "
        f"expected ([], [], []), observed {observed}"
    )


run_reproduction(reproduce)

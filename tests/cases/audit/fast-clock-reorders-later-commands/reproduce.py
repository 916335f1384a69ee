"""Commands that reach no common router must be ordered by their operators' clocks (O31, O33).

This script needs root and faketime. With --control, the first command has the right clock too.
"""

import subprocess
import sys
import time
from itertools import product
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.model.intent import Intent, IntentRecord
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import GELTRUN, IS_CONTROL, run_reproduction


def require_success(cluster, *arguments, clock_offset_s=0):
    prefix = (
        ["faketime", "--exclude-monotonic", "-f", f"{clock_offset_s:+d}"] if clock_offset_s else []
    )
    command = [*cluster.get_prefix("operator"), *prefix, GELTRUN, *arguments]
    result = subprocess.run(command, cwd=cluster.root, capture_output=True, text=True, timeout=90)
    print(
        f"[{time.strftime('%T')}] clock {clock_offset_s:+d} s: {' '.join(arguments)}: exit "
        f"{result.returncode}",
        flush=True,
    )
    if result.returncode:
        raise RuntimeError(
            f"{arguments} exited with {result.returncode}; expected 0: {result.stderr[-500:]}"
        )


def read_intents(cluster):
    """Return (frozen slices, share mode) by site."""
    intents = {}
    for site, state in cluster.read_router_states(timeout_s=2.0).items():
        intent = Intent.from_records(
            e for e in state.status.advertisements if isinstance(e, IntentRecord)
        )
        intents[site] = tuple(sorted(intent.frozen_slices)), str(intent.share_mode)
    return intents


def list_pairs(first_nodes, second_nodes):
    return [*product(first_nodes, second_nodes), *product(second_nodes, first_nodes)]


def reproduce(workspace):
    network = write_workload(
        workspace, seed=1, cycle_s=30, cycle_count=12, site_count=8, slice_count=2
    )
    with GeneratedCluster(workspace, network, has_namespaces=True) as cluster:
        cluster.configure(15)
        cluster.start_nodes()
        cluster.sleep_until(8)
        # Each region has four routers, and at least one of each slice.
        routers = [
            f"router-{site}" for index in (0, 1) for site in network.find_slice_routers(index)
        ]
        west, east = routers[::2], routers[1::2]
        require_success(
            cluster, "undrain", "cluster", "--link=row:5", clock_offset_s=0 if IS_CONTROL else 3600
        )

        partition = list_pairs(west, east)
        cluster.set_blackholes(partition, True)
        # The guard refuses to freeze plans that may have no paths for the heal.
        freezes = [("freeze", "cluster", f"--slice={index}", "--force") for index in (1, 0)]
        for unreachable_routers, commands in (
            (east, freezes),
            (west, [("unfreeze", "cluster", "--slice=0")]),
        ):
            pairs = list_pairs(["operator"], unreachable_routers)
            cluster.set_blackholes(pairs, True)
            for arguments in commands:
                require_success(cluster, *arguments)
            cluster.set_blackholes(pairs, False)
            time.sleep(3)
        print("before the heal:", read_intents(cluster))
        cluster.set_blackholes(partition, False)

        deadline_s = time.monotonic() + 90
        while (
            len(intents := read_intents(cluster)) < len(routers) or len(set(intents.values())) > 1
        ):
            if time.monotonic() > deadline_s:
                raise RuntimeError(f"the routers disagree 90 s after the heal: {intents}")
            time.sleep(1)
        time.sleep(5)
        print(cluster.run_command("migrate", "status", "cluster").stdout)
        frozen_count = sum(
            0 in frozen_slices for frozen_slices, _ in read_intents(cluster).values()
        )
        return frozen_count > 0, (
            "expected: slice 0 follows its last confirmed command, unfreeze; observed: after the "
            "heal, "
            f"it is frozen on {frozen_count} of {len(routers)} routers"
        )


run_reproduction(reproduce)

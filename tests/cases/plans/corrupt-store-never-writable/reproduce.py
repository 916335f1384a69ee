"""C61, C70: a router that starts with a corrupt store must get plans again.

The router is stopped, and one bit of its store's header is flipped (byte 18, SQLite's write
version). The router is then started, observed for 3 cycles, restarted, and observed for 3 more.
With --control the file is left intact.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import format_state
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"


def run_test(workspace):
    with RingCluster(workspace, cycle_s=10) as cluster:
        cluster.start_cluster()
        cluster.kill_node(ROUTER, signal.SIGTERM)
        version = (
            max(entry["version"] for entry in cluster.read_log_entries(ROUTER, "PlanAccepted")) + 1
        )
        store_path = cluster.get_data_directory(ROUTER) / "store.sqlite"
        with store_path.open("r+b") as file:
            header = bytearray(file.read(100))
            header[18] ^= not IS_CONTROL
            file.seek(0)
            file.write(header)

        def has_new_plan():
            state = cluster.get_state(SITE)
            return bool(state and state.status.version > version and state.status.kind == "plan")

        cluster.start_node(ROUTER)
        if (delay_s := measure_delay(has_new_plan, 3 * cluster.cycle_s)) is None:
            cluster.kill_node(ROUTER, signal.SIGTERM)
            cluster.start_node(ROUTER)
            measure_delay(has_new_plan, 3 * cluster.cycle_s)
        errors = cluster.read_log_entries(ROUTER, "cannot write store")
        print(*[entry["message"].rpartition(": ")[2] for entry in errors[-1:]])
        corrupt_names = [path.name for path in store_path.parent.glob("store.sqlite.corrupt-*")]
        return delay_s is None, (
            f"expected: {ROUTER} holds a new plan within 3 cycles; observed: seconds until then "
            f"{delay_s}, "
            f"final state {format_state(cluster.get_state(SITE))}, {len(errors)} failed writes, "
            f"corrupt copies {corrupt_names}"
        )


run_reproduction(run_test)

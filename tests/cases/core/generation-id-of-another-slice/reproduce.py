"""C37, C103: a faulty controller announces a generation with the ID of another slice's election.

Routers flood it and echo the ID. An echo holds only the ID, and the other slice's controller takes
it as proof that its own generation is known. --control uses the sender's own election ID.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.model.messages import Fence, Generation
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

FAULTY_SLICE, HEALTHY_SLICE = 1, 0


def reproduce_bug(workspace):
    with RingCluster(workspace, cycle_s=60, pair_gbps=10) as cluster:
        cluster.start_cluster()
        cluster.kill_node(f"controller-{FAULTY_SLICE}")
        router, victim = (
            cluster.network.find_slice_routers(index)[0] for index in (FAULTY_SLICE, HEALTHY_SLICE)
        )
        status, foreign_id = (
            cluster.get_state(router).status,
            cluster.get_state(victim).status.election_id,
        )
        until_s = cluster.settings.compute_lease_bound(time.time())
        generation_id = status.election_id if IS_CONTROL else foreign_id
        generation = Generation(FAULTY_SLICE, generation_id, until_s, (router,))
        fields = status.deployment_id, FAULTY_SLICE, router, status.election_id
        reply = cluster.send_request(
            Fence(*fields, generation=generation, announce_until_s=until_s)
        )
        print_log("refusal:", reply.refusal, reply.detail)
        time.sleep(3)
        entries = cluster.get_state(victim).status.advertisements
        origins = [e.origin for e in entries if foreign_id in getattr(e, "generation_ids", ())]
        is_flooded = any(getattr(e, "generation_id", 0) == foreign_id for e in entries)
    return (
        is_flooded,
        f"no generation of slice {FAULTY_SLICE} has the election ID of slice {HEALTHY_SLICE}",
        f"flooded: {is_flooded}; echoed by routers {origins}",
    )


run_reproduction(reproduce_bug)

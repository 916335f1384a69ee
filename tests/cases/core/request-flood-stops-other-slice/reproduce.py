"""B6, C47: a controller that repeats an oversized plan in parallel must hurt only its own slice.

The other slice's traffic crosses the router that gets the requests. That router, the faulty
controller and the other nodes each have their own core. --control sends one plan at a time.
"""

import asyncio
import os
import sys
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
import numpy as np

from geltrun.model.messages import Fence
from geltrun.model.plan import Allowance, Plan
from geltrun.protocols.rpc.control_messages import encode_request
from harness.cluster import compute_admitted_gbps
from harness.ring_cluster import build_cluster
from harness.workspace import (
    IS_CONTROL,
    HarnessError,
    require_condition,
    run_program,
    run_reproduction,
)

LINKS = [(0, 1, 400, 400), (1, 2, 400, 400), (2, 3, 100, 100)]
HISTORY_GBPS = {(0, 3): 45, (1, 3): 45}
TRAFFIC_GBPS = {(0, 3): 85, (1, 3): 5}
DURATION_S = 30
CALL_COUNT = 16
ARC_COUNT = 5_000_000  # 60 MB, which is below the limit of a message


async def repeat_request(cluster, request, call_count):
    channel = cluster.get_channel("router-1", f"controller-{request.slice_index}")
    call_router = channel.unary_unary("/geltrun.v1.Router/SendRequest")
    content, end_s = encode_request(request).SerializeToString(), time.monotonic() + DURATION_S
    code_counts = Counter()

    async def run_calls():
        while time.monotonic() < end_s:
            try:
                await call_router(content, timeout=10)
                code_counts["OK"] += 1
            except grpc.aio.AioRpcError as error:
                code_counts[error.code().name] += 1

    await asyncio.gather(*(run_calls() for _ in range(call_count)))
    return dict(code_counts)


def run_test(workspace):
    cores = sorted(os.sched_getaffinity(0))
    with build_cluster(workspace, LINKS, HISTORY_GBPS, TRAFFIC_GBPS, cycle_s=60) as cluster:
        site_slice = cluster.network.site_slice.tolist()
        if site_slice[0] == site_slice[1] or len(cores) < 3:
            raise HarnessError(f"site_slice is {site_slice} and the cores are {cores}")
        cluster.start_cluster()
        cluster.kill_node(f"controller-{site_slice[1]}")
        run_program("taskset", "-apc", cores[0], os.getpid())
        for node, process in cluster.processes.items():
            run_program("taskset", "-apc", cores[1 + (node == "router-1")], process.pid)
        require_condition(lambda: compute_admitted_gbps(cluster.get_state(0)) > 84, 40, "a loan")
        status = cluster.get_state(1).status
        fields = status.deployment_id, site_slice[1], 1, status.election_id
        routing = cluster.send_request(Fence(*fields)).routing
        lease = 0, status.bridge_at_s, status.safe_at_s
        allowance = Allowance(np.zeros(ARC_COUNT, np.int32), np.zeros(ARC_COUNT))
        routing = replace(routing, allowance=allowance)
        plan = Plan(*fields, status.version + 1, *lease, status.boot_nonce, routing)
        coroutine = repeat_request(cluster, plan, 1 if IS_CONTROL else CALL_COUNT)
        first_state = cluster.get_state(0)
        print(cluster.run_coroutine(coroutine))
        last_state = cluster.get_state(0, 5)
        byte_count = (last_state.admitted_byte_count - first_state.admitted_byte_count).sum()
        mean_gbps = 8e-9 * float(byte_count) / (last_state.time_s - first_state.time_s)
        changes = cluster.read_log_entries("router-0", "LinkStatusChanged")
        print(f"router-0 took its link down {sum(not e['is_up'] for e in changes)} times")
        return mean_gbps < 84, (
            f"expected: the other slice admits 85 Gbps throughout; observed: {mean_gbps:.1f} Gbps"
        )


run_reproduction(run_test)

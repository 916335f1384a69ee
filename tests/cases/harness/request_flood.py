"""A faulty controller repeats a large request to a router that another slice's traffic crosses.

That router, the faulty controller and the other nodes each have their own core.
"""

import asyncio
import os
import time
from collections import Counter

import grpc

from harness.cluster import compute_admitted_gbps
from harness.ring_cluster import build_cluster
from harness.workspace import HarnessError, require_condition, run_program

LINKS = [(0, 1, 400, 400), (1, 2, 400, 400), (2, 3, 100, 100)]
HISTORY_GBPS = {(0, 3): 45, (1, 3): 45}
TRAFFIC_GBPS = {(0, 3): 85, (1, 3): 5}
DURATION_S = 30
CALL_COUNT = 16


async def repeat_request(cluster, slice_index, method, content, call_count):
    call_router = cluster.get_channel("router-1", f"controller-{slice_index}").unary_unary(method)
    end_s = time.monotonic() + DURATION_S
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


def check_flood(workspace, method, build_content, call_count=CALL_COUNT):
    """``build_content(cluster, slice_index)`` returns the bytes that ``method`` is sent."""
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
        content = build_content(cluster, site_slice[1])
        coroutine = repeat_request(cluster, site_slice[1], method, content, call_count)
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

"""B6, C10: one plan of slice 1's controller must not take traffic from slice 0.

controller-1 is paused, and the script sends one plan in its name to one of its routers. The plan
repeats each path of the router's current plan many times, as a controller would that appends to its
path lists and never removes duplicates. With --control each path occurs once.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from dataclasses import replace

import grpc
import numpy as np

from geltrun.model.messages import Fence
from geltrun.model.paths import PathSet
from geltrun.model.plan import Plan, Routing
from geltrun.protocols.rpc.clients import RouterClient
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, run_reproduction

FAULTY_SLICE, HEALTHY_SLICE = 1, 0
PATH_COUNT = int(next((each for each in sys.argv[1:] if each.isdigit()), 2_000_000))
OBSERVED_S = 30


def repeat_paths(policies, repeat_count):
    paths = policies.paths
    hops = [
        paths.arc[start:end]
        for start, end in zip(paths.path_offset[:-1], paths.path_offset[1:], strict=False)
    ]
    arc = np.concatenate([np.tile(each, repeat_count) for each in hops])
    path_offset = np.append(0, np.diff(paths.path_offset).repeat(repeat_count).cumsum()).astype(
        np.int32
    )
    repeated = PathSet(paths.demand_offset * repeat_count, path_offset, arc)
    return replace(policies, paths=repeated, weight=policies.weight.repeat(repeat_count))


def run_test(workspace):
    with RingCluster(workspace, cycle_s=60, pair_gbps=25.0) as cluster:
        cluster.start_cluster()
        time.sleep(8)
        controller, site = (
            f"controller-{FAULTY_SLICE}",
            cluster.network.find_slice_routers(FAULTY_SLICE)[-1],
        )
        healthy_sites = cluster.network.find_slice_routers(HEALTHY_SLICE)
        cluster.signal_node(controller, signal.SIGSTOP)
        time.sleep(0.5)

        async def send_request(request):
            return await RouterClient(
                cluster.get_channel(f"router-{site}", controller)
            ).send_request(request, 1.5)

        def get_admitted_fraction():
            states = list(filter(None, (cluster.get_state(each, 5) for each in healthy_sites)))
            admitted_gbps = sum(
                each.policies.compute_path_flow(each.offered_gbps).sum() for each in states
            )
            return admitted_gbps / sum(each.offered_gbps.sum() for each in states)

        status = cluster.get_state(site).status
        address = status.deployment_id, FAULTY_SLICE, site, status.election_id
        routing = cluster.run_coroutine(send_request(Fence(*address))).routing
        policies = repeat_paths(
            routing.policies, 1 if IS_CONTROL else PATH_COUNT // routing.policies.paths.path_count
        )
        plan = Plan(
            *address,
            status.version + 1,
            int(cluster.get_cycle()),
            status.bridge_at_s,
            status.safe_at_s,
            status.boot_nonce,
            Routing(policies, routing.allowance),
        )
        before = get_admitted_fraction()
        try:
            outcome = cluster.run_coroutine(send_request(plan)).refusal or "acknowledged"
        except grpc.aio.AioRpcError as error:
            outcome = error.code().name
        print(f"a plan of {policies.paths.path_count} paths for router-{site}: {outcome}")
        start_s, samples = time.monotonic(), []
        while time.monotonic() - start_s < OBSERVED_S:
            samples.append(get_admitted_fraction())
            time.sleep(0.2)
        down_count = sum(
            len(cluster.read_log_entries(f"router-{each}", "LinkStatusChanged"))
            for each in healthy_sites
        )
        return min(samples) < before - 0.02, (
            f"expected: slice {HEALTHY_SLICE} keeps admitting {before:.1%} of its traffic; "
            "observed: at least "
            f"{min(samples):.1%}, mean {np.mean(samples):.1%} over {OBSERVED_S} s, and "
            f"{down_count} link changes at its routers"
        )


run_reproduction(run_test)

"""B6, C1, C69: one fence of slice 1's controller must not stop the traffic of slice 0.

The script sends one request through ``Router/SendRequest`` with controller-1's own certificate, to
a router of slice 1. It is a fence whose ``generation.slice_index`` is 0, the default of that field.
Its generation ID is 2**63 - 1, or with --small-id the sender's election ID. With
--paused-controller, controller-0 is paused until the observation ends. With --control
``generation.slice_index`` is 1.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc

from geltrun.model.messages import Fence, Generation
from geltrun.protocols.rpc.clients import RouterClient
from harness.cluster import sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, measure_delay, run_reproduction

FAULTY_SLICE, HEALTHY_SLICE = 1, 0
OBSERVED_CYCLES = 5
GENERATION_ID = None if "--small-id" in sys.argv else 2**63 - 1


def run_test(workspace):
    with RingCluster(workspace, cycle_s=10, has_tls=True) as cluster:
        cluster.start_cluster()
        cluster.sleep_until_cycle(int(cluster.get_cycle()) + 1.4)
        site = cluster.network.find_slice_routers(FAULTY_SLICE)[0]
        healthy_sites = cluster.network.find_slice_routers(HEALTHY_SLICE)
        print(f"slice {HEALTHY_SLICE} has the routers {healthy_sites}")
        status = cluster.print_states("before")[site].status
        if "--paused-controller" in sys.argv:
            cluster.signal_node(f"controller-{HEALTHY_SLICE}", signal.SIGSTOP)
        generation = Generation(
            FAULTY_SLICE if IS_CONTROL else HEALTHY_SLICE,
            GENERATION_ID or status.election_id,
            cluster.settings.compute_lease_bound(time.time()),
        )
        fence = Fence(
            status.deployment_id,
            FAULTY_SLICE,
            site,
            status.election_id,
            generation=generation,
            announce_until_s=time.time() + 3,
        )

        async def send_fence():
            channel = cluster.get_channel(f"router-{site}", f"controller-{FAULTY_SLICE}")
            try:
                return (await RouterClient(channel).send_request(fence, 5)).refusal
            except grpc.aio.AioRpcError as error:
                return error.code()

        print(f"router-{site} replied with the refusal {cluster.run_coroutine(send_fence())}")
        start_s, last_stopped_s = time.monotonic(), {}
        while (elapsed_s := time.monotonic() - start_s) < OBSERVED_CYCLES * cluster.cycle_s:
            for each in healthy_sites:
                if (state := cluster.get_state(each)) and sum_rate_limits(state) == 0:
                    last_stopped_s[each] = round(elapsed_s, 2)
            time.sleep(0.002 if elapsed_s < 2 else 0.5)
        cluster.print_states("after ")
        controller, exit_statuses = f"controller-{HEALTHY_SLICE}", []
        while (
            len(exit_statuses) < 3
            and measure_delay(cluster.processes[controller].poll, 10) is not None
        ):
            exit_statuses.append(cluster.processes[controller].returncode)
            print(
                *[
                    line
                    for line in cluster.read_output(controller).splitlines()
                    if "Error: " in line
                ][-1:]
            )
            cluster.start_node(controller)
        return bool(last_stopped_s or exit_statuses), (
            f"expected: every router of slice {HEALTHY_SLICE} keeps admitting traffic and its "
            "controller runs; "
            f"observed: seconds until which each router admitted nothing {last_stopped_s}, "
            f"exit statuses of {controller} and its restarts {exit_statuses}"
        )


run_reproduction(run_test)

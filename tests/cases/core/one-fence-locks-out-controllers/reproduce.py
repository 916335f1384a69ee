"""C32, C70, C80: after one faulty request, a healthy controller must be able to lead again.

One router gets a fence with the highest election ID that it accepts. --version sends a plan with
the highest accepted version instead. --control uses half of that increment.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.model.messages import Fence
from geltrun.model.plan import Plan
from geltrun.protocols.rpc.clients import RouterClient
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

CONTROLLERS = "controller-0", "controller-0-1"


def send_request(cluster, request):
    async def call_router():
        channel = cluster.get_channel(f"router-{request.headend}", "controller-0")
        return await RouterClient(channel).send_request(request, 5.0)

    return cluster.run_coroutine(call_router())


def send_faulty_request(cluster, site, increment):
    status = cluster.get_state(site).status
    recipient, election_id = (status.deployment_id, 0, site), status.election_id
    if "--version" not in sys.argv:
        return send_request(cluster, Fence(*recipient, election_id + increment, election_id))
    routing = send_request(cluster, Fence(*recipient, election_id, election_id)).routing
    if routing is None:
        raise HarnessError(f"router-{site} reported no plan")
    lease = int(cluster.get_cycle()), status.bridge_at_s, status.safe_at_s
    version = status.version + increment
    return send_request(
        cluster, Plan(*recipient, election_id, version, *lease, status.boot_nonce, routing)
    )


def run_test(workspace):
    with RingCluster(workspace, cycle_s=5, standbys=["controller-0-1"]) as cluster:
        cluster.start_cluster()
        cluster.sleep_until_cycle(max(cluster.get_cycle(), 0) + 0.5)
        for node in CONTROLLERS:
            cluster.kill_node(node)
        sites = cluster.network.find_slice_routers(0)
        site = max(sites, key=lambda each: cluster.get_state(each).status.version)
        reply = send_faulty_request(cluster, site, 2**51 if IS_CONTROL else 2**52)
        print(f"slice 0 has the sites {sites}; the refusal of router-{site} is {reply.refusal}")
        for node in CONTROLLERS:
            cluster.start_node(node)
        for _ in range(8):
            cluster.sleep_until_cycle(cluster.get_cycle() + 1)
            cluster.print_states()
        plan_count = sum(map(cluster.has_plan, sites))
        return plan_count < len(sites), (
            f"expected: {len(sites)} routers with a plan, 8 cycles after healthy controllers "
            f"started; observed: {plan_count}"
        )


run_reproduction(run_test)

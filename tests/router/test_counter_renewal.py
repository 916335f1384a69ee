"""An emulated router that runs keeps counting its traffic."""

import asyncio
import math
import time
from types import SimpleNamespace

from geltrun.clock import node_clock
from geltrun.lab.dataplane.emulated import EmulatedDataPlane
from tests.router.loopback_cluster import DEPLOYMENT, LoopbackCluster, run_in_event_loop


@run_in_event_loop
async def test_policies_that_arrive_as_a_renewal_is_due_do_not_cancel_it(tmp_path):
    context = LoopbackCluster(tmp_path, [])._build_context("router-0")
    data_plane = EmulatedDataPlane(context, DEPLOYMENT.build_router_config(0))
    task = asyncio.create_task(data_plane.run(SimpleNamespace()))
    while data_plane._timer.deadline_s < 0 or data_plane._get_next_deadline() < math.inf:
        await asyncio.sleep(0.05)
    is_renewed = asyncio.Event()
    data_plane.forwarder.admitted.renew_rates = lambda *_: is_renewed.set()
    time.sleep(1.1)
    data_plane.set_policies(data_plane.policies, math.inf, node_clock.read_time())
    await asyncio.wait_for(is_renewed.wait(), 20)
    task.cancel()

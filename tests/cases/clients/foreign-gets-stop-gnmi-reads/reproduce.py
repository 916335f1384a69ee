"""One controller's gNMI Gets do not make another slice fall back.

--control keeps 3 Gets open instead of 60, which takes the same CPU time.
--plaintext omits the certificates. The case needs 3 cores.
"""

import asyncio
import collections
import contextlib
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from geltrun.model.node import NodeId
from geltrun.node.transport import Connector
from geltrun.storage.run_directory import RunDirectory
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
RATES = {(a, b, name): 5.0 for a in "abc" for b in "abc" if a != b for name in ("default", "bulk")}
# Both are within the documented limits.
CALL_COUNT, PATH_COUNT = 3 if IS_CONTROL else 60, 32
DURATION_S = 65


async def send_gets(cluster):
    """Act as a faulty controller-1. Return the number of calls by status."""
    request = gnmi_pb2.GetRequest(path=[{}] * PATH_COUNT, encoding=gnmi_pb2.PROTO)
    connector = Connector.from_directory(RunDirectory(cluster.directory), "controller-1")
    outcomes, calls = collections.Counter(), []

    async def repeat_get(stub):
        while True:
            try:
                await stub.Get(request, timeout=30)
                outcomes["OK"] += 1
            except grpc.aio.AioRpcError as error:
                outcomes[error.code().name] += 1

    async with contextlib.AsyncExitStack() as stack:
        for node in map(NodeId.from_name, cluster.routers):
            channel = await stack.enter_async_context(connector.open_channel(node))
            calls += [repeat_get(gnmi_pb2_grpc.gNMIStub(channel)) for _ in range(CALL_COUNT)]
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*calls), DURATION_S)
    return dict(outcomes)


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, [RATES] * 20, slice_count=2, cycle_s=16, options=["--gnmi-reads"]
    )
    if "--plaintext" not in sys.argv:
        workspace.run_geltrun("certify", "cluster", "authority")
    cluster.start_nodes()
    cluster.sleep_until(10)
    if any(cluster.fetch_state(name).status.kind != "plan" for name in cluster.routers):
        raise HarnessError("a router has no plan before the trigger")
    outcomes = asyncio.run(send_gets(cluster))
    cluster.sleep_until(10 + DURATION_S + 8)
    events = json.loads(workspace.run_geltrun("events", "cluster", "--json").stdout)["events"]
    kinds = {event["kind"] for event in events if event["slice"] == 0}
    return "fallback" in kinds, (
        f"expected slice 0 to keep its leases beside the Gets of controller-1, {outcomes};"
        f" observed the events {sorted(kinds)}"
    )


run_reproduction(check_promise)

"""One controller's open calls do not use up those of another slice's controller.

--control keeps 3,072 calls open instead of 6,144.
"""

import asyncio
import collections
import contextlib
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
from pygnmi.spec.v080 import gnmi_pb2

from geltrun import api
from geltrun.node.transport import read_credentials
from geltrun.storage.run_directory import RunDirectory
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
RATES = {(a, b): 5.0 for a in "abc" for b in "abc" if a != b}
CONNECTION_COUNT, CALLS_PER_CONNECTION = 48 if IS_CONTROL else 96, 64
REQUEST_BYTES = 100_000
DURATION_S = 55


async def send_gets(cluster, router):
    """Act as a faulty controller-1. Return the number of calls by status."""
    request = gnmi_pb2.GetRequest(prefix={"target": "x" * REQUEST_BYTES}).SerializeToString()
    keys = read_credentials(RunDirectory(cluster.directory).certificate_directory, "controller-1")
    credentials = grpc.ssl_channel_credentials(keys.authority, keys.private_key, keys.certificate)
    options = [
        ("grpc.ssl_target_name_override", router),
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.enable_http_proxy", 0),
    ]
    outcomes, calls = collections.Counter(), []

    async def repeat_get(call_get):
        while True:
            try:
                await call_get(request, timeout=30)
                outcomes["OK"] += 1
            except grpc.aio.AioRpcError as error:
                outcomes[f"{error.code().name}: {error.details()[:24]}"] += 1

    async with contextlib.AsyncExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            address = f"127.0.0.1:{cluster.ports[router]}"
            channel = grpc.aio.secure_channel(address, credentials, options)
            call_get = (await stack.enter_async_context(channel)).unary_unary("/gnmi.gNMI/Get")
            calls += [repeat_get(call_get) for _ in range(CALLS_PER_CONNECTION)]
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*calls), DURATION_S)
    return dict(outcomes)


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, LINKS, [RATES] * 20, slice_count=2)
    workspace.run_geltrun("certify", "cluster", "authority")
    cluster.start_nodes()
    cluster.sleep_until(8)
    statuses = {name: cluster.fetch_state(name).status for name in cluster.routers}
    if any(status.kind != "plan" for status in statuses.values()):
        raise HarnessError("a router has no plan before the trigger")
    site_slice = api.read_deployment(workspace.root / "deployment").network.site_slice
    router = cluster.routers[site_slice.tolist().index(0)]
    outcomes = asyncio.run(send_gets(cluster, router))
    lines = Path(f"/proc/{cluster.processes[router].pid}/status").read_text().splitlines()
    print_log(router, *(line for line in lines if line.startswith("VmHWM")))
    cluster.sleep_until(8 + DURATION_S + 8)
    events = json.loads(workspace.run_geltrun("events", "cluster", "--json").stdout)["events"]
    kinds = {event["kind"] for event in events if event["slice"] != 1}
    return kinds & {"fallback", "rollout_incomplete"}, (
        f"expected slice 0 to get its plans beside the calls of controller-1, {outcomes};"
        f" observed the events {sorted(kinds)}"
    )


run_reproduction(check_promise)

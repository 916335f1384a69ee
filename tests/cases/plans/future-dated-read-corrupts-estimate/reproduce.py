"""C20: one future-dated counter read must not corrupt the estimate.

Cycles last 300 s. A proxy between controller-0 and its replayer adds 240 s to the timestamps of one
router's counters in one read, the first of cycle 0. It forwards every other read unchanged.
With --control it changes nothing.
"""

import json
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
import numpy as np

from geltrun.model.events import DemandEstimated
from geltrun.protocols.rpc.generated import telemetry_pb2_grpc
from geltrun.protocols.rpc.telemetry_messages import decode_telemetry, encode_telemetry
from geltrun.storage.event_log import read_events
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, run_reproduction

TIMESTAMP_ERROR_S = 240.0
CHECKED_AT_S = 75.0


class TelemetryProxy:
    def __init__(self, cluster, site, timestamp_error_s):
        self._cluster, self._site, self._timestamp_error_s = cluster, site, timestamp_error_s

    async def Read(self, request, _call):  # noqa: N802
        stub = telemetry_pb2_grpc.TelemetryStub(
            self._cluster.get_channel("replayer-0", "controller-0")
        )
        async for message in stub.Read(request, wait_for_ready=True):
            reads = decode_telemetry(message, self._cluster.site_count)
            if reads.cycle == 0:
                reads.read_time_s[reads.source == self._site] += self._timestamp_error_s
                self._timestamp_error_s = 0.0
            yield encode_telemetry(reads)

    async def start_server(self, address):
        self.server = grpc.aio.server()
        telemetry_pb2_grpc.add_TelemetryServicer_to_server(self, self.server)
        self.server.add_insecure_port(address)
        await self.server.start()


def run_test(workspace):
    with RingCluster(workspace, cycle_s=300, pair_gbps=42.0) as cluster:
        site = cluster.network.find_slice_routers(0)[0]
        directory = shutil.copytree(cluster.directory, cluster.root / "controller-0")
        cluster.node_directories["controller-0"] = directory
        inventory = json.loads((directory / "inventory.json").read_text())
        entry = inventory["entries"]["replayer-0"]
        entry["host"] = entry["host"].rpartition(".")[0] + ".250"
        entry["port"] = cluster.workspace.allocate_port()
        (directory / "inventory.json").write_text(json.dumps(inventory))
        proxy = TelemetryProxy(cluster, site, 0.0 if IS_CONTROL else TIMESTAMP_ERROR_S)
        cluster.run_coroutine(proxy.start_server(f"{entry['host']}:{entry['port']}"))
        cluster.start_cluster()
        for offset_s in np.arange(5, CHECKED_AT_S + 1, 10):
            cluster.sleep_until_cycle(offset_s / cluster.cycle_s)
            state = cluster.get_state(site)
            offered_gbps = state.offered_gbps.sum()
            admitted_gbps = state.policies.compute_path_flow(state.offered_gbps).sum()
            *_, estimate = read_events(
                directory / "logs" / "controller-0.events", [DemandEstimated]
            )
            estimated_gbps = estimate.demands.rate_gbps[estimate.demands.source == site].sum()
            print(
                f"{offset_s:3.0f} s: router-{site} is offered {offered_gbps:.0f} Gbps and admits "
                f"{admitted_gbps:.0f}; "
                f"the last logged estimate is {estimated_gbps:.0f}",
                flush=True,
            )
        return estimated_gbps < 0.8 * offered_gbps, (
            f"expected: after 7 correct reads, the plan's estimate is near the offered "
            f"{offered_gbps:.0f} Gbps; "
            f"observed: {estimated_gbps:.0f} Gbps estimated, {admitted_gbps:.0f} admitted"
        )


run_reproduction(run_test)

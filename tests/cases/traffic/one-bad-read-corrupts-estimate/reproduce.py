"""One counter read that is dated 100 s ahead corrupts a pair's estimate for over 100 s.

A proxy between the controller and its replayer changes one timestamp. The cluster runs in real
time. --control changes nothing. --bit-flip sets one bit of one counter value instead.
"""

import json
import shutil
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
import numpy as np

from geltrun.protocols.rpc.generated import telemetry_pb2_grpc
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

FAULT_TIME_S = 30.0
FLIPS_BIT = "--bit-flip" in sys.argv


class TelemetryProxy:
    def __init__(self, port):
        self.stub = telemetry_pb2_grpc.TelemetryStub(grpc.insecure_channel(f"127.0.0.1:{port}"))
        self.has_changed_read = IS_CONTROL

    def Read(self, request, call):  # noqa: N802
        metadata = [each for each in call.invocation_metadata() if each.key.startswith("geltrun")]
        for message in self.stub.Read(request, metadata=metadata, wait_for_ready=True, timeout=60):
            reads = message.counter_reads
            has_first_pair = message.source[:4] == bytes(4)  # the pair from a to z
            if request.offset_s >= FAULT_TIME_S and has_first_pair and not self.has_changed_read:
                self.has_changed_read = True
                if FLIPS_BIT:
                    byte_count = np.frombuffer(reads.byte_count, "<u8").copy()
                    bit = next(bit for bit in range(41, 49) if not int(byte_count[0]) >> bit & 1)
                    byte_count[0] |= np.uint64(1 << bit)
                    reads.byte_count = byte_count.tobytes()
                else:
                    read_time_s = np.frombuffer(reads.read_time_s, "<f8").copy()
                    read_time_s[0] += 100
                    reads.read_time_s = read_time_s.tobytes()
            yield message


def read_estimated_gbps(port):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://127.0.0.1:{port}/metrics").read().decode().splitlines()
    line = next(each for each in lines if each.startswith("geltrun_controller_estimated_demand"))
    return float(line.split()[-1]) * 8e-9


def reproduce_bug(workspace):
    links = [("a", "hub", 400, 5), ("b", "hub", 400, 5), ("hub", "z", 100, 10)]
    traffic = {("a", "z"): [55], ("b", "z"): [35]}
    write_scenario(workspace.root / "scenario", links, traffic, settings="slice_count = 1\n")
    with ScenarioCluster(workspace, start_delay_s=20) as cluster:
        proxy, server = (
            TelemetryProxy(cluster.ports["replayer-0"]),
            grpc.server(ThreadPoolExecutor(4)),
        )
        telemetry_pb2_grpc.add_TelemetryServicer_to_server(proxy, server)
        proxy_port, metrics_port = workspace.allocate_port(), workspace.allocate_port()
        server.add_insecure_port(f"127.0.0.1:{proxy_port}")
        server.start()
        controller_directory = shutil.copytree(cluster.directory, workspace.root / "controller")
        inventory_path = controller_directory / "inventory.json"
        inventory = json.loads(inventory_path.read_text())
        inventory["entries"]["replayer-0"]["port"] = proxy_port
        inventory["entries"]["controller-0"]["metrics_port"] = metrics_port
        inventory_path.write_text(json.dumps(inventory))
        cluster.start_node("controller-0", directory=controller_directory)
        cluster.start_nodes()
        admitted_gbps, estimated_gbps = [], []
        for time_s in range(20, 170):
            cluster.sleep_until_cycle(time_s / 300)
            estimated_gbps.append(read_estimated_gbps(metrics_port))
            states = cluster.get_states(2.0)
            admitted_gbps.append(sum(compute_policy_gbps(each).sum() for each in states))
    if admitted_gbps[0] < 89 or not proxy.has_changed_read:
        raise RuntimeError("the cluster lost traffic before the fault, or no read was changed")
    error_duration_s = sum(abs(each - 90) > 0.3 * 90 for each in estimated_gbps)
    loss_duration_s = sum(each < 0.95 * 90 for each in admitted_gbps)
    return bool(error_duration_s), (
        "expected: an estimate within 30% of the constant 90 Gbps; observed: "
        f"{min(estimated_gbps):.0f} to {max(estimated_gbps):.0f} Gbps, wrong for "
        f"{error_duration_s} s; "
        f"admitted at least {min(admitted_gbps):.1f} Gbps, below 95% for {loss_duration_s} s"
    )


run_reproduction(reproduce_bug)

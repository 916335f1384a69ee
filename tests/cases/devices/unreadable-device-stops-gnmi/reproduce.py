"""A router serves ``/geltrun/plan`` over gNMI while its switch is down. It needs root.

--control leaves the switch running.
"""

import sys
import threading
import time
from pathlib import Path

import grpc
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.switch_cluster import SwitchCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
PATH = {"elem": [{"name": name} for name in ("geltrun", "plan", "lease-state")]}


def check_promise(workspace):
    def read_subscription():
        subscriptions = [{"path": PATH, "mode": gnmi_pb2.ON_CHANGE}]
        request = gnmi_pb2.SubscribeRequest(subscribe={"subscription": subscriptions})
        try:
            list(stub.Subscribe(iter([request])))
        except grpc.RpcError as error:
            failures.append(f"the subscription ends with {error.code().name}")

    cluster, failures = SwitchCluster(workspace, LINKS, {("a", "b"): 60.0}), []
    cluster.start_nodes()
    cluster.wait_for_plans()
    options = [("grpc.enable_http_proxy", 0)]
    channel = grpc.insecure_channel(f"127.0.0.1:{cluster.ports['router-0']}", options)
    stub = gnmi_pb2_grpc.gNMIStub(channel)
    threading.Thread(target=read_subscription, daemon=True).start()
    time.sleep(2)
    if not IS_CONTROL:
        cluster.get_switch_process(0).kill()
    time.sleep(3)
    try:
        stub.Get(gnmi_pb2.GetRequest(path=[PATH]), timeout=5)
    except grpc.RpcError as error:
        failures.append(f"Get fails with {error.code().name}: {error.details()}")
    print_log(cluster.read_output("router-0")[-1500:])
    return bool(failures), "the lease state", "; ".join(failures) or "the lease state"


run_reproduction(check_promise)

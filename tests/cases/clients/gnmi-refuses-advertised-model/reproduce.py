"""A Get may name any model that Capabilities lists. --control omits openconfig-srte-policy."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, LINKS, [{("a", "b"): 10.0}] * 10)
    cluster.start_nodes()
    cluster.wait_for_plans()
    address, errors = f"127.0.0.1:{cluster.ports['router-0']}", {}
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        stub = gnmi_pb2_grpc.gNMIStub(channel)
        for model in stub.Capabilities(gnmi_pb2.CapabilityRequest()).supported_models:
            if IS_CONTROL and model.name == "openconfig-srte-policy":
                continue
            try:
                stub.Get(gnmi_pb2.GetRequest(use_models=[model]), timeout=10)
            except grpc.RpcError as error:
                errors[model.name] = error.code().name
    return errors, f"expected data for every listed model; observed the errors {errors}"


run_reproduction(check_promise)

"""K15: a router serves its gNMI paths, also if its driver's counters have no classes.

The deployment has classes. With --control, it has none.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "b", 100, 1, ""), ("a", "c", 100, 5, ""), ("b", "c", 100, 5, "")]
TRAFFIC = {("a", "b"): 30.0}
CLASS_TRAFFIC = {("a", "b", "interactive"): 10.0, ("a", "b", "default"): 20.0}
REQUEST = gnmi_pb2.GetRequest(path=[{"elem": [{"name": "geltrun"}]}])


def check_promise(workspace):
    forecast = TRAFFIC if IS_CONTROL else CLASS_TRAFFIC
    cluster = ConnectorCluster(
        workspace, LINKS, forecast, options=["--gnmi-reads"], has_bgp=False, has_replayers=False
    )
    cluster.start_drivers(TRAFFIC, refresh_interval_s=1)
    cluster.wait_for_plans()
    time.sleep(5)
    address, errors = f"127.0.0.1:{cluster.ports['router-0']}", []
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        for _ in range(10):
            try:
                gnmi_pb2_grpc.gNMIStub(channel).Get(REQUEST, timeout=10)
            except grpc.RpcError as error:
                errors.append(f"{error.code().name}: {error.details()}")
            time.sleep(0.2)
    return errors, "10 responses to Get /geltrun", f"{len(errors)} errors: {set(errors)}"


run_reproduction(check_promise)

"""A controller that repeats an oversized gNMI Subscribe in parallel hurts only its own slice.

The other slice's traffic crosses the router that gets the requests. That router, the faulty
controller and the other nodes each have their own core. --control sends the same bytes to Get.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from pygnmi.spec.v080 import gnmi_pb2

from harness.request_flood import check_flood
from harness.workspace import (
    IS_CONTROL,
    run_reproduction,
)

REQUEST_BYTES = 60_000_000  # below the limit of a message


def build_content(_cluster, _slice_index):
    # Field 15 is unknown to both methods.
    return b"\x7a" + gnmi_pb2.Path(target="x" * REQUEST_BYTES).SerializeToString()[1:]


def run_test(workspace):
    return check_flood(
        workspace, f"/gnmi.gNMI/{'Get' if IS_CONTROL else 'Subscribe'}", build_content
    )


run_reproduction(run_test)

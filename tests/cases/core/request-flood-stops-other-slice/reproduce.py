"""B6, C47: a controller that repeats an oversized plan in parallel must hurt only its own slice.

The other slice's traffic crosses the router that gets the requests. That router, the faulty
controller and the other nodes each have their own core. --control sends one plan at a time.
"""

import sys
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from geltrun.model.messages import Fence
from geltrun.model.plan import Allowance, Plan
from geltrun.protocols.rpc.control_messages import encode_request
from harness.request_flood import CALL_COUNT, check_flood
from harness.workspace import (
    IS_CONTROL,
    run_reproduction,
)

ARC_COUNT = 5_000_000  # 60 MB, which is below the limit of a message


def encode_plan(cluster, slice_index):
    status = cluster.get_state(1).status
    fields = status.deployment_id, slice_index, 1, status.election_id
    routing = cluster.send_request(Fence(*fields)).routing
    lease = 0, status.bridge_at_s, status.safe_at_s
    allowance = Allowance(np.zeros(ARC_COUNT, np.int32), np.zeros(ARC_COUNT))
    routing = replace(routing, allowance=allowance)
    plan = Plan(*fields, status.version + 1, *lease, status.boot_nonce, routing)
    return encode_request(plan).SerializeToString()


def run_test(workspace):
    call_count = 1 if IS_CONTROL else CALL_COUNT
    return check_flood(workspace, "/geltrun.v1.Router/SendRequest", encode_plan, call_count)


run_reproduction(run_test)

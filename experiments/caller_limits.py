"""Compare the limits per caller with what a deployment needs.

python -m experiments.caller_limits DEPLOYMENT_DIRECTORY...
"""

import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from geltrun.model.codec import encode_value
from geltrun.model.limits import PREFERRED_PATHS_PER_POLICY
from geltrun.model.messages import LinkAdvertisement, RouterStatus
from geltrun.model.plan import Allowance, ForwardingKind, Plan, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import GrantCopy, GrantRequest
from geltrun.protocols.rpc.control_messages import (
    compute_max_plan_bytes,
    decode_request,
    encode_request,
    encode_status,
)
from geltrun.router.validation import validate_plan
from geltrun.storage.deployment import read_deployment


def measure_cpu_ms(function: Callable[[], object]) -> float:
    start_s = time.thread_time()
    function()
    return round(1000 * (time.thread_time() - start_s), 1)


def measure_needs(directory: Path) -> dict[str, float]:
    deployment = read_deployment(directory)
    network, topology = deployment.network, deployment.network.topology
    configs = map(deployment.build_router_config, range(topology.router_count))
    config = max(configs, key=lambda each: len(each.safe_routing.policies.paths.arc))
    routing = Routing(config.safe_routing.policies, Allowance.from_dense(config.share))
    plan = Plan(config.deployment_id, config.slice_index, config.router, 1, 1, 0, 1, 1, 1, routing)
    message = encode_request(plan)

    def check_plan() -> None:
        decode_request(message.FromString(message.SerializeToString()))
        validate_plan(plan, config, ClusterSettings(), None)

    slice_size = int(np.bincount(network.router_slice).max())
    requests = tuple(GrantRequest(each, 0.0, 0.0, (2**60,) * 16) for each in range(slice_size))
    arrays = np.zeros((2, topology.router_count)), np.ones(topology.arc_count, np.uint16)
    entries = (LinkAdvertisement(each, 2**40, (1,)) for each in range(topology.router_count))
    status = RouterStatus(0, "", 1, 1, 1, ForwardingKind.PLAN, 1.0, 1.0, tuple(entries))
    return {
        "routers": topology.router_count,
        "routers of the largest slice": slice_size,
        "most neighbours": int(np.bincount(topology.arc_tail).max()),
        "bytes of the largest safe plan, with every arc's allowance": message.ByteSize(),
        "bytes of any plan with 16 paths": compute_max_plan_bytes(
            network, PREFERRED_PATHS_PER_POLICY
        ),
        "bytes of any plan with 64 paths": compute_max_plan_bytes(network),
        "bytes of a copy of grants": len(encode_value(GrantCopy(requests, *arrays))),
        "bytes of the largest file": max(path.stat().st_size for path in directory.iterdir()),
        "CPU ms to decode and check that safe plan": measure_cpu_ms(check_plan),
        "CPU ms to encode a status, uncached": measure_cpu_ms(lambda: encode_status(status)),
    }


if __name__ == "__main__":
    for name in sys.argv[1:]:
        print(name, *(f"  {k}: {v:,}" for k, v in measure_needs(Path(name)).items()), sep="\n")

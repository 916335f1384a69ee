import json
from contextlib import asynccontextmanager

import grpc
import pytest
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.controller.estimator import Estimator
from geltrun.model.settings import ClusterSettings
from geltrun.protocols.gnmi.reader import GnmiReader
from tests.router.loopback_cluster import DEPLOYMENT, run_in_event_loop

GIGABIT = 125_000_000


def encode_demands(*demands, time_s=0):
    entries = [{"site": site, "offered-octets": byte_count} for site, byte_count in demands]
    update = {"val": {"json_val": json.dumps({"demand": entries}).encode()}}
    notification = {"timestamp": time_s * 10**9, "update": [update]}
    return gnmi_pb2.GetResponse(notification=[notification]).SerializeToString()


@asynccontextmanager
async def connect_reader(responses):
    """All four sites answer each round of Get calls with the next of ``responses``."""
    replies = (response for response in responses for _ in range(4))

    async def get_response(request, call):
        return next(replies)

    methods = {"Get": grpc.unary_unary_rpc_method_handler(get_response)}
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("gnmi.gNMI", methods)])
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    async with grpc.aio.insecure_channel(f"127.0.0.1:{port}") as channel:
        yield GnmiReader([channel] * 4, ClusterSettings(), max_timeout_s=30)
    await server.stop(None)


@run_in_event_loop
async def test_the_first_read_and_a_new_demand_give_rates_at_once():
    responses = [
        encode_demands((3, 50 * GIGABIT), time_s=1),
        encode_demands((3, 57 * GIGABIT), time_s=2),
        encode_demands((2, 1500 * GIGABIT), (3, 2157 * GIGABIT), time_s=302),
    ]
    estimator = Estimator(DEPLOYMENT.build_controller_config(0), 300.0)
    async with connect_reader(responses) as reader:
        for cycle, expected_gbps in enumerate([[7], [5, 7]]):
            for sample in await reader.read(cycle, cycle, 60):
                estimator.update(sample)
            demands = estimator.compute_estimate(cycle).demands
            assert demands.rate_gbps[demands.source == 0] == pytest.approx(expected_gbps)


@run_in_event_loop
async def test_a_baseline_still_gives_a_rate_after_a_lost_read():
    first = encode_demands((3, 50 * GIGABIT), time_s=1)
    last = encode_demands((3, 2157 * GIGABIT), time_s=302)
    estimator = Estimator(DEPLOYMENT.build_controller_config(0), 300.0)
    async with connect_reader([first, b"", last]) as reader:
        for sample in await reader.read(0, 0, 60) + await reader.read(1, 1, 60):
            estimator.update(sample)
    demands = estimator.compute_estimate(1).demands
    assert demands.rate_gbps[demands.source == 0] == pytest.approx([7])


@pytest.mark.parametrize(
    "response",
    [
        encode_demands((4, 7)),
        encode_demands((0, 7), (0, 8)),
        encode_demands((2**31 - 2, 7), (-5, 7)),
        encode_demands((0, -1)),
        encode_demands((0, "7")),
        b"",
        b"\xff",
    ],
)
@run_in_event_loop
async def test_a_malformed_response_is_a_lost_read(response, caplog):
    async with connect_reader([response] * 2) as reader:
        assert [len(sample.source) for sample in await reader.read(0, 0, 60)] == [0, 0]
    assert "lost 4 gNMI reads" in caplog.text

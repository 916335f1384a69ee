import asyncio
import time
from types import SimpleNamespace

import grpc
import pytest

from geltrun.controller.service import ControllerRuntime, _is_router_reply
from geltrun.model.settings import ClusterSettings


@pytest.mark.parametrize(
    ("code", "expected"), [("UNKNOWN", True), ("UNAVAILABLE", False), ("DEADLINE_EXCEEDED", False)]
)
def test_only_an_error_of_the_router_itself_shows_that_it_is_reachable(code, expected):
    error = grpc.aio.AioRpcError(grpc.StatusCode[code], grpc.aio.Metadata(), grpc.aio.Metadata())
    assert _is_router_reply(error) is expected


def test_a_reply_that_is_too_late_for_its_cycle_counts_in_the_next():
    async def list_idle_records():
        records, can_reply = asyncio.Queue(), asyncio.Event()
        router = SimpleNamespace(
            get_state=lambda timeout_s: asyncio.wait_for(can_reply.wait(), timeout_s)
        )
        runtime = SimpleNamespace(
            _settings=ClusterSettings(epoch_s=time.time(), cycle_s=1, clock_error_s=0.01),
            _core=SimpleNamespace(is_standby=False),
            _routers=SimpleNamespace(clients={0: router}),
            _last_read_cycle=-1,
            _last_plan_cycle=-1,
            _log=records.put_nowait,
        )
        task = asyncio.create_task(ControllerRuntime._log_idle_cycles(runtime))
        first = await records.get()
        can_reply.set()
        can_reply.clear()  # Only the first probe gets a reply.
        second = await records.get()
        task.cancel()
        return first, second

    records = asyncio.run(asyncio.wait_for(list_idle_records(), 60))
    assert [each.has_routers for each in records] == [False, True]

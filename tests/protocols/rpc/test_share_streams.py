"""A router retries its share messages for a stopped receiver less often as they age."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

from geltrun.protocols.rpc import share_streams
from geltrun.protocols.rpc.streams import REOPEN_DELAY_S
from tests.router.loopback_cluster import DEPLOYMENT, LoopbackCluster, run_in_event_loop


@run_in_event_loop
async def test_retries_slow_down_until_a_new_message_or_the_receivers_stream(tmp_path, monkeypatch):
    clock, waits = SimpleNamespace(now_s=100.0), asyncio.Queue()

    async def wait_for_event(event, timeout_s):
        await waits.put((event, timeout_s, is_released := asyncio.Event()))
        await is_released.wait()

    async def take_delay(elapsed_s):
        event, timeout_s, is_released = await waits.get()
        clock.now_s += elapsed_s
        is_released.set()
        return event, timeout_s

    monkeypatch.setattr(share_streams, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(share_streams, "wait_for_event", wait_for_event)
    context = LoopbackCluster(tmp_path, [])._build_context("router-0")
    transport = share_streams.ShareTransport(context, lambda: DEPLOYMENT.network)
    with suppress(ExceptionGroup):
        async with transport.tasks:
            transport.send_message(1, object())
            delays_s = [(await take_delay(8.0))[1] for _ in range(3)]
            is_reopen_due, _, _ = await waits.get()
            was_due = is_reopen_due.is_set()
            transport.send_message(1, object())
            is_due_after_message = is_reopen_due.is_set()
            is_reopen_due.clear()
            transport._open_stream(1)
            raise StopAsyncIteration
    assert delays_s == [REOPEN_DELAY_S, 2.0, 4.0]
    assert (was_due, is_due_after_message, is_reopen_due.is_set()) == (False, True, True)

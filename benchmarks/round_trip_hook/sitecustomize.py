"""Delays each call of a controller by ``GELTRUN_ROUND_TRIP_S``, half in each direction.

The streams between routers, and TCP's windows, have no delay.
"""

import asyncio
import os
import sys

if "fork_server" in " ".join(sys.orig_argv):
    from geltrun.node.frames.channel import _FrameClient

    async def run_delayed_call(client, header, request, run_call=_FrameClient.run_call):
        delay_s = float(os.environ["GELTRUN_ROUND_TRIP_S"]) / 2
        await asyncio.sleep(delay_s)
        async for response in run_call(client, header, request):
            await asyncio.sleep(delay_s)
            delay_s = 0.0
            yield response

    _FrameClient.run_call = run_delayed_call

"""One controller's Gets do not delay those of another slice's."""

import asyncio
import math
from types import SimpleNamespace

from pygnmi.spec.v080 import gnmi_pb2

from geltrun.protocols.gnmi.service import GnmiService
from geltrun.router.data_plane import DataPlane
from geltrun.router.service import RouterService
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop


@run_in_event_loop
async def test_a_get_waits_for_one_of_another_callers_and_not_for_all(tmp_path, monkeypatch):
    async def authorize(_context, call, _allowed):
        return call.caller

    async def send_get(caller):
        await service.Get(
            gnmi_pb2.GetRequest(), SimpleNamespace(caller=caller, peer_identities=tuple)
        )
        served_callers.append(caller)

    context, served_callers = LoopbackCluster(tmp_path, [])._build_context("router-0"), []
    monkeypatch.setattr(type(context), "authorize", authorize)
    runtime = RouterService(context, math.inf, DataPlane)._runtime
    service = GnmiService(context, lambda: runtime.data_plane.config, runtime.get_state)
    await asyncio.gather(*map(send_get, ["controller-1"] * 60 + ["controller-0"]))
    assert served_callers.index("controller-0") <= 1

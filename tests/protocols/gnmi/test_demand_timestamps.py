"""A Get of the demands has the time at which the driver refreshed their counters."""

import math
from dataclasses import replace

import pytest

from geltrun.protocols.gnmi.reader import DEMANDS_REQUEST
from geltrun.protocols.gnmi.service import GnmiService
from geltrun.router.data_plane import DataPlane
from geltrun.router.service import RouterService
from geltrun.router.state_reader import StateReader
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop


@pytest.mark.parametrize(("last_change_s", "expected_s"), [(math.inf, 3.0), (1.5, 3.375)])
@run_in_event_loop
async def test_cached_demands_are_dated_until_they_stop(tmp_path, last_change_s, expected_s):
    def get_state():
        state = runtime.get_state()
        byte_count = state.offered_byte_count + 1 + int(2 * min(now_s, last_change_s))
        return replace(state, time_s=now_s, offered_byte_count=byte_count)

    context = LoopbackCluster(tmp_path, [])._build_context("router-0")
    runtime = RouterService(context, math.inf, DataPlane)._runtime
    states = StateReader(get_state, runtime.get_control_state, measures_deliveries=False)
    for index in range(28):
        now_s = index / 8
        states.read_measurements()
    service = GnmiService(context, lambda: runtime.data_plane.config, states.read_state)
    response = await service._build_get_response(DEMANDS_REQUEST)
    assert response.notification[0].timestamp == expected_s * 1e9

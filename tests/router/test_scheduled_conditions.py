"""An emulated router applies every change of its traffic that its replayer sends ahead."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.clock import node_clock
from geltrun.lab.dataplane.emulated import MAX_SCHEDULED_CONDITIONS, EmulatedDataPlane
from geltrun.model.errors import InputError
from geltrun.model.flows import SiteConditions
from tests.router.loopback_cluster import DEPLOYMENT, LoopbackCluster, run_in_event_loop


def build_data_plane(directory):
    context = LoopbackCluster(directory, [])._build_context("router-0")
    return EmulatedDataPlane(context, DEPLOYMENT.build_router_config(0))


@run_in_event_loop
async def test_the_next_row_applies_after_all_siblings_return_within_the_clock_error(tmp_path):
    """Each return moves traffic. A replayer whose clock is ahead has then sent all of the moves."""
    data_plane, applied_gbps, change_count = build_data_plane(tmp_path), [], 17
    for index in range(change_count):
        effective_at_s = node_clock.read_time() + 0.02 * (index + 1)
        data_plane.schedule_conditions(SiteConditions(effective_at_s, np.full(4, 1.0 + index), ()))
    listener = SimpleNamespace(set_conditions=lambda gbps, _: applied_gbps.append(gbps[1]))
    task = asyncio.create_task(data_plane.run(listener))
    while len(applied_gbps) < change_count:
        await asyncio.sleep(0.02)
    task.cancel()
    assert applied_gbps == list(range(1, change_count + 1))


@run_in_event_loop
async def test_conditions_beyond_the_limit_are_refused(tmp_path):
    data_plane, start_s = build_data_plane(tmp_path), node_clock.read_time() + 100
    for index in range(MAX_SCHEDULED_CONDITIONS):
        data_plane.schedule_conditions(SiteConditions(start_s + index, np.zeros(4), ()))
    with pytest.raises(InputError, match="conditions are scheduled before"):
        data_plane.schedule_conditions(SiteConditions(start_s + 1e6, np.zeros(4), ()))

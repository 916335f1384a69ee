"""Both adapters read at the start of a cycle, and at a fixed interval inside it."""

import asyncio
import math
import time
from contextlib import suppress
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from checking.contended_network import build_contended_network
from geltrun.controller.core import Controller
from geltrun.controller.router_channels import RouterChannels
from geltrun.controller.service import ControllerRuntime
from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.model.events import DemandEstimated
from geltrun.model.node import Instance
from geltrun.model.scenario import TelemetrySettings
from geltrun.model.settings import ClusterSettings

SCENARIO, DEPLOYMENT = build_contended_network(2, False)
SCENARIO = replace(SCENARIO, telemetry=TelemetrySettings(peak_read_loss=0))


class ReadingController(Controller):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.read_times_s = []

    def receive_telemetry(self, samples, now_s):
        self.read_times_s.append(samples[-1].read_time_s[0])


def test_the_simulation_reads_every_10_s():
    settings = ClusterSettings()
    cluster = SimulatedCluster(
        SCENARIO, DEPLOYMENT, settings, [0], lambda _: [].append, build_controller=ReadingController
    )
    cluster.start_nodes()
    cluster.scheduler.run_until(595)
    assert cluster.controllers[0][0].core.read_times_s == pytest.approx(range(0, 600, 10))


def test_the_process_reads_every_half_second_of_a_short_cycle():
    settings = ClusterSettings(epoch_s=time.time() + 0.2, cycle_s=3, clock_error_s=0.1)
    feed = TelemetryFeed(SCENARIO, DEPLOYMENT.network.router_slice, 0)
    config = DEPLOYMENT.build_controller_config(0)
    core = ReadingController(config, settings, [].append, time.time(), Instance(1))
    core.advance, core.get_next_deadline = lambda now_s: [], lambda: math.inf

    async def read_feed(first_cycle, last_cycle, timeout_s, offset_s):
        await asyncio.sleep(settings.get_time(last_cycle, offset_s) - time.time())
        return feed.read(first_cycle, last_cycle, offset_s)

    routers, feed_client = RouterChannels([], None), SimpleNamespace(read=read_feed)
    runtime = ControllerRuntime(core, settings, routers, feed_client, [].append, None)
    with suppress(TimeoutError):
        asyncio.run(asyncio.wait_for(runtime.run(), 4.5))
    assert core.read_times_s[:7] == pytest.approx(range(0, 301, 50), abs=40)
    assert np.diff(core.read_times_s).min() > 9.999


@pytest.mark.parametrize("error_s", [8, 100, 240])
def test_a_read_that_is_dated_later_in_its_cycle_changes_no_estimate(error_s):
    settings, logged = ClusterSettings(), []
    traffic = replace(SCENARIO.traffic, rate_gbps=np.full_like(SCENARIO.traffic.rate_gbps, 5.0))
    feed = TelemetryFeed(replace(SCENARIO, traffic=traffic), DEPLOYMENT.network.router_slice, 0, 10)
    config = DEPLOYMENT.build_controller_config(0)
    core = Controller(config, settings, logged.append, settings.epoch_s, Instance(1))
    core.receive_telemetry(feed.read(-12, -1), settings.epoch_s)
    (sample,) = feed.read(0, 0)
    sample.read_time_s[:] += error_s
    core.receive_telemetry([sample], settings.epoch_s)
    core.receive_telemetry(feed.read(0, 0, 10), settings.epoch_s + 10)
    core.start_planning(settings.epoch_s + 10)
    first, second = (each for each in logged if isinstance(each, DemandEstimated))
    assert second.demands.rate_gbps == pytest.approx(5.0, rel=0.2)
    assert not np.array_equal(first.demands.rate_gbps, second.demands.rate_gbps)

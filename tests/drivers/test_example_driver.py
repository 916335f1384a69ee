"""What observers get from the guide's driver, which reports only offered bytes and failed links."""

import asyncio
import json
import math
from contextlib import asynccontextmanager
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import grpc
import numpy as np
import pytest

from geltrun.clock import node_clock
from geltrun.model.device import build_idle_measurements, build_router_state
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import SHORT_READING_S
from geltrun.node.metrics import Metric
from geltrun.node.monitoring.router_metrics import collect_router_samples
from geltrun.node.transport import OBSERVER
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.router.driver_adapter import DriverAdapter
from geltrun.router.service import RouterService
from geltrun.router.state_reader import StateReader
from tests.cases.harness.guide_driver import ExampleDriver, Session
from tests.drivers.test_agent import ROUTERS
from tests.router.loopback_cluster import (
    DEPLOYMENT,
    ROUTING,
    TIMEOUT_S,
    LoopbackCluster,
    run_in_event_loop,
)
from tests.topologies import build_topology

CONFIG = DEPLOYMENT.build_router_config(0)
OFFERED_GBPS = [0, 0, 0, 200.0]


def write_device(directory, monkeypatch, offered_gbps=OFFERED_GBPS):
    monkeypatch.chdir(directory)
    rates = {f"s{site}": (np.array(offered_gbps) * (site == 0)).tolist() for site in range(4)}
    (directory / "device.json").write_text(json.dumps({"offered_gbps": rates}))


class ExampleCluster(LoopbackCluster):
    def __init__(self, root, cache_s):
        super().__init__(root, ROUTERS, cycle_s=60.0)
        self.settings, self.services = replace(self.settings, gnmi_cache_s=cache_s), {}

    def start_node(self, name):
        service = RouterService(self._build_context(name), math.inf, ExampleDriver)
        self.services[name] = service
        self._tasks[name] = asyncio.create_task(service.run_forever())


@asynccontextmanager
async def start_cluster(root, cache_s=0.0):
    async with ExampleCluster(root, cache_s) as cluster:
        assert not (await cluster.install_plan()).refusal
        yield cluster


@run_in_event_loop
async def test_a_state_with_counters_by_class_can_be_read(tmp_path, monkeypatch):
    write_device(tmp_path, monkeypatch, [[0] * 4, OFFERED_GBPS, [0] * 4])
    async with start_cluster(tmp_path) as cluster:
        client = RouterClient(await cluster.connect(OBSERVER, "router-0"))
        while not (state := await client.get_state(TIMEOUT_S, True)).admitted_byte_count.any():
            await asyncio.sleep(0.02)
    metrics = {each.metric for each in collect_router_samples(CONFIG, state)}
    assert Metric.ROUTER_CLASS_ADMITTED_BYTES_TOTAL in metrics


@run_in_event_loop
async def test_a_rate_is_unknown_until_cached_counters_have_changed(tmp_path, monkeypatch):
    async def read_offered_bytes(_):
        return np.uint64([0, 0, 0, 10**15])

    write_device(tmp_path, monkeypatch)
    monkeypatch.setattr(Session, "read_offered_bytes", read_offered_bytes)
    async with start_cluster(tmp_path, cache_s=300.0) as cluster:
        await asyncio.sleep(3 * SHORT_READING_S)
        client = RouterClient(await cluster.connect(OBSERVER, "router-0"))
        assert (await client.get_state(TIMEOUT_S, allows_unmeasured=True)).data_plane_error
        with pytest.raises(grpc.aio.AioRpcError):
            await client.get_state(TIMEOUT_S)
        while (
            state := cluster.services["router-0"]._states.read_available_state()
        ).data_plane_error:
            await asyncio.sleep(0.02)
    assert state.offered_byte_count[3] == 10**15  # for gNMI and the metrics


@run_in_event_loop
async def test_the_shares_are_saved_outside_the_data_directory(tmp_path, monkeypatch):
    """They are written on the event loop, which a stalled disk must not block."""
    write_device(tmp_path, monkeypatch)
    async with start_cluster(tmp_path) as cluster:
        file = cluster.services["router-0"]._runtime._shares_file
        assert file.shares
        assert file._path.parent == Path("/dev/shm")


def test_the_admitted_counter_follows_the_rate_limits():
    def build_state(byte_count):
        measurements = replace(
            build_idle_measurements(CONFIG),
            offered_gbps=np.array(OFFERED_GBPS),
            offered_byte_count=np.uint64([0, 0, 0, byte_count]),
        )
        return build_router_state(CONFIG, Mock(), ROUTING.policies, Mock(), measurements, 0.0)

    states = map(build_state, [0, 10**15, 10**15 + 1000, 50, 550])  # The device restarts once.
    reader = StateReader(states.__next__, Mock(), is_emulated=False)
    byte_counts = [reader.read_measurements().admitted_byte_count[3] for _ in range(5)]
    assert byte_counts == [0, 0, 200, 200, 300]


def test_the_capacities_follow_a_migration_and_the_loads_are_unknown(tmp_path, monkeypatch):
    write_device(tmp_path, monkeypatch)
    context = SimpleNamespace(settings=ClusterSettings(), data_directory=tmp_path)
    driver = ExampleDriver(context, CONFIG)
    links = [(0, 1, 400, 1), (1, 3, 100, 1), (0, 2, 100, 1), (2, 3, 100, 1), (0, 3, 70, 1)]
    network = replace(CONFIG.network, topology=build_topology(links))
    config = replace(CONFIG, network=network, policer_share=np.ones((2, 3)))
    adapter = DriverAdapter(driver, Mock(), Mock(), Mock())
    adapter.set_failed_links([2])
    measurements = adapter.get_measurements(config, 0.0)
    assert measurements.capacity_gbps.tolist() == [400, 0, 70]
    assert np.isnan(measurements.slice_load_gbps).all()


@run_in_event_loop
async def test_expired_policies_of_a_device_admit_nothing(tmp_path, monkeypatch):
    write_device(tmp_path, monkeypatch)
    async with start_cluster(tmp_path) as cluster:
        runtime = cluster.services["router-0"]._runtime
        gate = runtime._sequencer.gate
        assert runtime.get_control_state().policies.rate_limit_gbps.all()
        gate.installed = replace(gate.installed, expires_at_s=node_clock.read_time())
        assert runtime.get_control_state().policies.rate_limit_gbps.tolist() == [0]

"""What router 0 of the square network must do, in a process and in the simulation alike."""

import asyncio
import time
from contextlib import asynccontextmanager
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import grpc
import pytest

from geltrun.clock import node_clock
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import WriteOutcome
from geltrun.model.events import ForwardingChanged
from geltrun.model.messages import Fence, Refusal
from geltrun.model.node import NodeId
from geltrun.model.plan import Plan
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.node.transport import OBSERVER
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.router import runtime
from geltrun.router.witnesses import Witnesses
from geltrun.storage.event_log import read_events
from geltrun.storage.store import SqliteStore, StoreError, forget_boot
from tests.router.loopback_cluster import (
    DEPLOYMENT,
    ROUTING,
    TIMEOUT_S,
    TOPOLOGY,
    TRAFFIC,
    LoopbackCluster,
    run_in_event_loop,
)

CYCLE_S = 60.0
FENCE = Fence("square", 0, 0, election_id=1)


class ProcessAdapter:
    """All four routers share one event loop, and so any step or pause of its clocks."""

    @asynccontextmanager
    async def start(self, tmp_path, monkeypatch):
        self._monkeypatch, self._step_s, self._pause_s, self.statuses = monkeypatch, 0.0, 0.0, []
        clocks = SimpleNamespace(
            monotonic=time.monotonic, thread_time=lambda: time.monotonic() * (self._pause_s == 0)
        )
        monkeypatch.setattr(runtime, "time", clocks)
        read_boot_clock = node_clock.read_boot_clock
        monkeypatch.setattr(node_clock, "_slew", node_clock._slew)
        monkeypatch.setattr(
            node_clock, "read_boot_clock", lambda: read_boot_clock() + self._pause_s
        )
        monkeypatch.setattr(node_clock, "read_wall_clock", lambda: self.read_clock() + self._step_s)
        names = [f"router-{site}" for site in range(4)]
        async with LoopbackCluster(tmp_path, names, cycle_s=CYCLE_S) as self._cluster:
            await self._connect()
            try:
                yield self
            finally:
                self._watcher.cancel()

    def read_clock(self):
        return time.time() + self._pause_s

    async def send_request(self, request, timeout_s=TIMEOUT_S):
        try:
            return await self._client.send_request(request, timeout_s)
        except grpc.aio.AioRpcError:
            return None

    async def wait_until(self, is_done):
        while not is_done():
            await asyncio.sleep(0.02)

    def step_clock(self, step_s):
        self._step_s += step_s

    def pause_router(self, duration_s):
        """As in a suspend of the machine, the monotonic clock does not count ``duration_s``."""
        self._pause_s += duration_s

    async def restart_router(self, loses_power):
        self._watcher.cancel()
        await self._cluster.stop_node("router-0")
        if loses_power:
            (forget_boot(self._cluster.directory.root / "router-0/store.sqlite"))
        self._cluster.start_node("router-0")
        await self._connect()

    def fill_disk(self):
        def fail_write(*_):
            raise StoreError("the disk is full")

        self._monkeypatch.setattr(SqliteStore, "save", fail_write)

    def list_changes(self):
        path = self._cluster.directory.get_event_log_path("router-0")
        return list(read_events(path, [ForwardingChanged]))

    async def _connect(self):
        async def watch_status():
            async for status in observer.watch_status():
                self.statuses.append(status)

        self._client = RouterClient(await self._cluster.connect("controller-0", "router-0"))
        observer = RouterClient(await self._cluster.connect(OBSERVER, "router-0"))
        self._watcher = asyncio.create_task(watch_status())


class SimulationAdapter:
    @asynccontextmanager
    async def start(self, tmp_path, monkeypatch):
        self.statuses, self._replies, self._events = [], [], []
        self._cluster = cluster = SimulatedCluster(
            Scenario(TOPOLOGY, TRAFFIC, TRAFFIC, 2),
            DEPLOYMENT,
            ClusterSettings(cycle_s=CYCLE_S, clock_error_s=0.01),
            [0],
            lambda writer: (self._events if writer == "router-0" else []).append,
        )
        self._controller = SimpleNamespace(
            machine=cluster.machines[NodeId.from_name("controller-0")],
            run_step=lambda step: step(0.0),
            core=SimpleNamespace(
                receive_reply=lambda reply, _: self._replies.append(reply),
                receive_status=lambda status, _: self.statuses.extend(
                    [status] * (status.site == 0)
                ),
            ),
        )
        cluster.start_controller = lambda _: cluster.controllers[0].append(self._controller)
        cluster.start_nodes()
        yield self

    def read_clock(self):
        return self._cluster.routers[0].read_clock()

    async def send_request(self, request, timeout_s=2.0):
        self._replies.clear()
        self._cluster.routers[0].receive_request(request, self._controller)
        self._run_for(timeout_s)
        return self._replies[-1] if self._replies else None

    async def wait_until(self, is_done):
        self._run_for(5.0)
        assert is_done()

    def step_clock(self, step_s):
        self._cluster.routers[0].step_clock(step_s)

    def pause_router(self, duration_s):
        self._cluster.routers[0].set_paused(True)
        self._run_for(duration_s)
        self._cluster.routers[0].set_paused(False)

    async def restart_router(self, loses_power):
        self._cluster.environment.draw_power_loss = lambda _: loses_power
        self._cluster.crash_process(self._cluster.routers[0])
        self._run_for(0.001)

    def fill_disk(self):
        outcome = WriteOutcome(is_stored=False, is_reported=False)
        self._cluster.environment.draw_write_outcome = lambda _: outcome

    def list_changes(self):
        return [event for event in self._events if isinstance(event, ForwardingChanged)]

    def _run_for(self, duration_s):
        self._cluster.scheduler.run_until(self._cluster.scheduler.now_s + duration_s)


@pytest.fixture(params=[ProcessAdapter, SimulationAdapter])
def start_adapter(request, tmp_path, monkeypatch):
    return partial(request.param().start, tmp_path, monkeypatch)


async def install_plan(adapter, version=1, bridge_delay_s=100.0):
    boot_nonce, now_s = (await adapter.send_request(FENCE)).status.boot_nonce, adapter.read_clock()
    lease = now_s + bridge_delay_s, now_s + 101
    return await adapter.send_request(
        Plan("square", 0, 0, 1, version, 0, *lease, boot_nonce, ROUTING)
    )


def list_admissions(adapter):
    """Return for each change of forwarding under a plan whether it admits traffic."""
    return [each.policies.rate_limit_gbps.any() for each in adapter.list_changes() if each.version]


@run_in_event_loop
async def test_no_reply_is_sent_before_a_witness_has_confirmed(start_adapter, monkeypatch):
    async with start_adapter() as adapter:
        await install_plan(adapter)
        with monkeypatch.context() as patch:
            patch.setattr(Witnesses, "record_update", lambda *_: None)
            fence = replace(FENCE, election_id=2, previous_election_id=1)
            assert await adapter.send_request(fence, timeout_s=1.0) is None
        fence = replace(FENCE, election_id=3, previous_election_id=2)
        assert (await adapter.send_request(fence)).refusal is None


@run_in_event_loop
async def test_a_failed_write_is_refused(start_adapter):
    async with start_adapter() as adapter:
        await install_plan(adapter)
        adapter.fill_disk()
        reply = await install_plan(adapter, version=2)
        assert (reply.refusal, reply.status.version) == (Refusal.STORE_FAILED, 1)


@pytest.mark.parametrize("step_s", [-30.0, 30.0, 3000.0])
@run_in_event_loop
async def test_a_step_of_the_wall_clock_changes_nothing(start_adapter, step_s, caplog):
    async with start_adapter() as adapter:
        await install_plan(adapter)
        adapter.step_clock(step_s)
        await adapter.wait_until(lambda: adapter.read_clock() and "wall clock" in caplog.text)
        assert (await install_plan(adapter, version=2)).refusal is None
        assert [each.kind for each in adapter.list_changes() if each.version] == ["plan", "plan"]
        assert list_admissions(adapter) == [True, True]


@run_in_event_loop
async def test_a_resumed_router_admits_nothing_until_it_has_synchronized(start_adapter):
    async with start_adapter() as adapter:
        await install_plan(adapter)
        adapter.pause_router(10.0)
        await adapter.wait_until(lambda: list_admissions(adapter)[-2:] == [False, True])


@run_in_event_loop
async def test_a_plan_expires_on_time_even_if_its_timer_is_late(start_adapter):
    async with start_adapter() as adapter:
        bridge_at_s = (await install_plan(adapter, bridge_delay_s=30.0)).status.bridge_at_s
        adapter.pause_router(40.0)
        await adapter.wait_until(lambda: "bridge" in [each.kind for each in adapter.statuses])
        change = [each for each in adapter.list_changes() if each.time_s <= bridge_at_s][-1]
        assert (change.time_s, change.policies.rate_limit_gbps.any()) == (bridge_at_s, False)


@pytest.mark.parametrize("loses_power", [False, True])
@run_in_event_loop
async def test_a_restarted_router_resumes_its_plan_without_a_controller(start_adapter, loses_power):
    async with start_adapter() as adapter:
        boot_nonce = (await install_plan(adapter)).status.boot_nonce
        await adapter.restart_router(loses_power)
        await adapter.wait_until(
            lambda: any(s.boot_nonce != boot_nonce and s.kind == "plan" for s in adapter.statuses)
        )
        assert list_admissions(adapter)[-1]


@run_in_event_loop
async def test_a_state_has_the_policies_of_the_refit_that_its_clock_reading_causes(
    tmp_path, monkeypatch
):
    adapter, build_state = ProcessAdapter(), runtime.RouterRuntime._build_state

    def build_state_after_pause(self, read_state):
        adapter.pause_router(10.0)
        return build_state(self, read_state)

    async with adapter.start(tmp_path, monkeypatch):
        await install_plan(adapter)
        monkeypatch.setattr(runtime.RouterRuntime, "_build_state", build_state_after_pause)
        state = await adapter._client.get_state(TIMEOUT_S)
        assert (len(state.allowance.arc), state.policies.rate_limit_gbps.sum()) == (0, 0)

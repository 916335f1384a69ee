"""The Open vSwitch driver keeps a switch in step, whatever else happens to that switch."""

import asyncio
import re
import select
import signal
import subprocess
import time
from contextlib import asynccontextmanager, closing, suppress
from unittest.mock import Mock

import pytest

from geltrun.clock import node_clock
from geltrun.drivers.ovs import driver as ovs_driver
from geltrun.drivers.ovs.pipeline import MeterKind
from geltrun.drivers.ovs.switch import InterfaceMonitor
from geltrun.lab.packets.cluster import _restart_switches
from geltrun.lab.packets.system import run_program
from geltrun.model.errors import RunError
from tests.drivers.packet_network import PacketTestbed
from tests.drivers.test_agent import wait_until
from tests.drivers.test_ovs import build_policy
from tests.router.loopback_cluster import run_in_event_loop
from tests.topologies import build_topology

TOPOLOGY = build_topology([(0, 1, 100, 1)])
POLICIES = build_policy([256], 50, [[0]], 1)
COUNTER_ID = MeterKind.DELIVERED.get_meter_id()
TWO_BANDS = "kbps,band=type=drop,rate=10,type=drop,rate=20"


@pytest.fixture
def testbed():
    with PacketTestbed(TOPOLOGY) as testbed:
        yield testbed


def get_switch(testbed):
    return testbed.network.layout.get_switch(0)


def run_ofctl(testbed, command, *arguments):
    address = f"unix:{get_switch(testbed).openflow_path}"
    options = ["-O", "OpenFlow14", "--no-stats", "--no-names"]
    return subprocess.check_output(["ovs-ofctl", *options, command, address, *arguments], text=True)


def dump_program(testbed):
    meters = run_ofctl(testbed, "dump-meters").partition("\n")[2].split("meter=")
    return sorted(run_ofctl(testbed, "dump-flows").splitlines()), sorted(map(str.strip, meters))


@asynccontextmanager
async def run_driver(testbed):
    """Yield the listener of router 0's driver, which is called again after an error."""

    async def run_forever():
        while True:
            with suppress(OSError, EOFError):
                await testbed.drivers[0].run(listener)
            await asyncio.sleep(0.05)

    listener, task = Mock(), asyncio.create_task(run_forever())
    await wait_until(lambda: listener.receive_counters.called)
    yield listener
    task.cancel()


@pytest.mark.parametrize(
    "command",
    [
        ["del-flows"],
        ["mod-flows", "table=4,actions=drop"],
        ["add-flow", "priority=9,actions=drop"],
        ["del-meters"],
        ["mod-meter", f"meter={COUNTER_ID},kbps,burst,stats,band=type=drop,rate=1,burst_size=17"],
        ["mod-meter", f"meter={COUNTER_ID},{TWO_BANDS}"],
    ],
    ids=lambda command: command[0],
)
@run_in_event_loop
async def test_a_change_by_another_client_is_reported_and_undone(testbed, command):
    await testbed.apply_change(0, policies=POLICIES)
    expected_program = dump_program(testbed)
    async with run_driver(testbed) as listener:
        run_ofctl(testbed, *command)
        assert dump_program(testbed) != expected_program
        await wait_until(lambda: listener.record_state_loss.called)
        await testbed.apply_change(0)
        assert dump_program(testbed) == expected_program


@run_in_event_loop
async def test_no_state_is_confirmed_on_a_flushed_switch(testbed):
    await testbed.apply_change(0, policies=POLICIES)
    run_ofctl(testbed, "del-flows")
    with pytest.raises(RunError, match="another client has changed"):
        await testbed.apply_change(0)


@run_in_event_loop
async def test_own_changes_and_an_expiry_are_no_loss_of_state(testbed):
    async with run_driver(testbed) as listener:
        await testbed.apply_change(0, policies=POLICIES)
        policies = build_policy([256], 20, [[0]], 1)
        await testbed.apply_change(0, policies=policies, expires_at_s=node_clock.read_time() + 2)
        await wait_until(lambda: "table=4" not in run_ofctl(testbed, "dump-flows"))
        poll_count = listener.receive_counters.call_count
        await wait_until(lambda: listener.receive_counters.call_count > poll_count + 1)
        await testbed.apply_change(0)
        assert not listener.record_state_loss.called


@run_in_event_loop
async def test_a_meter_with_two_bands_is_read_and_removed(testbed):
    run_ofctl(testbed, "add-meter", f"meter=7,{TWO_BANDS}")
    async with run_driver(testbed):
        await testbed.apply_change(0)
    assert "meter=7 " not in run_ofctl(testbed, "dump-meters")


@run_in_event_loop
async def test_a_step_of_the_node_clock_moves_the_timer_of_the_lease(testbed, monkeypatch):
    await testbed.apply_change(0, expires_at_s=node_clock.read_time() + 1000)
    read_time = node_clock.read_time
    monkeypatch.setattr(node_clock, "read_time", lambda: read_time() + 500)
    await testbed.apply_change(0)
    assert int(re.search(r"hard_timeout=(\d+)", run_ofctl(testbed, "dump-flows"))[1]) < 500


@run_in_event_loop
async def test_a_bridge_without_the_openflow_version_is_named(testbed):
    switch = get_switch(testbed)
    command = f"ovs-vsctl --db=unix:{switch.directory}/db.sock set bridge br0 protocols=OpenFlow13"
    run_program(switch.namespace_path, command.split())
    with pytest.raises(RunError, match=r"OpenFlow 1\.4; add OpenFlow14 to its `protocols`"):
        await testbed.apply_change(0)


def test_an_overflow_of_notifications_leaves_no_error_on_their_socket(testbed):
    path = get_switch(testbed).namespace_path
    with closing(InterfaceMonitor(path)) as monitor:
        lines = (f"link set link0 mtu {1000 + index}" for index in range(1000))
        run_program(path, ["ip", "-batch", "-"], lines)
        poller = select.poll()
        poller.register(monitor.notifications, select.POLLIN)
        assert [events for _, events in poller.poll(0)] == [select.POLLIN]


@run_in_event_loop
async def test_the_links_of_a_dead_switch_count_as_failed(testbed, monkeypatch):
    def get_failed_links():
        return listener.set_failed_links.call_args.args[0]

    monkeypatch.setattr(ovs_driver, "OUTAGE_DELAY_S", 0.2)
    async with run_driver(testbed) as listener:
        testbed.network._daemons[0].kill()
        await wait_until(lambda: get_failed_links() == {0})
        await asyncio.to_thread(testbed.network.restart_switch, 0)
        await wait_until(lambda: not get_failed_links())


@run_in_event_loop
async def test_the_links_of_a_hung_switch_fail_before_its_read_times_out(testbed, monkeypatch):
    def get_failed_links():
        return listener.set_failed_links.call_args.args[0]

    monkeypatch.setattr(ovs_driver, "OUTAGE_DELAY_S", 0.5)
    monkeypatch.setattr(ovs_driver, "READ_TIMEOUT_S", 1000.0)
    async with run_driver(testbed) as listener:
        testbed.network._daemons[0].send_signal(signal.SIGSTOP)
        await wait_until(lambda: get_failed_links() == {0})
        testbed.network._daemons[0].send_signal(signal.SIGCONT)
        await wait_until(lambda: not get_failed_links())


@run_in_event_loop
async def test_an_agent_that_is_short_of_cpu_time_fails_no_link(testbed, monkeypatch):
    monkeypatch.setattr(ovs_driver, "READ_TIMEOUT_S", 1000.0)
    async with run_driver(testbed) as listener:
        poll_count = listener.receive_counters.call_count
        monkeypatch.setattr(ovs_driver, "OUTAGE_DELAY_S", 0.05)
        monkeypatch.setattr(ovs_driver, "OUTAGE_STEP_COUNT", 1)
        while listener.receive_counters.call_count < poll_count + 2:
            time.sleep(0.4)  # Each iteration of the event loop takes that long.
            await asyncio.sleep(0)
    assert not any(each.args[0] for each in listener.set_failed_links.call_args_list)


@run_in_event_loop
async def test_a_switch_that_ends_while_it_starts_is_started_again(testbed, monkeypatch):
    def start_daemon(*arguments):
        daemons.append(start_original(*arguments))
        if len(daemons) == 2:  # the first ovs-vswitchd, after its database
            daemons[-1].kill()
        return daemons[-1]

    network, daemons = testbed.network, []
    start_original = network._sandbox.start_daemon
    monkeypatch.setattr(network._sandbox, "start_daemon", start_daemon)
    network._databases[0].kill()
    network._daemons[0].kill()
    task = asyncio.create_task(_restart_switches(network))
    while not testbed.drivers[0]._programmer._flows:
        await asyncio.sleep(0.1)
        with suppress(OSError, EOFError, RunError):
            await testbed.apply_change(0, policies=POLICIES)
    task.cancel()
    assert len(daemons) == 3

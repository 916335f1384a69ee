import os
import time

import pytest

from geltrun.clock import node_clock
from geltrun.lab.supervisor.host_faults import HostFaults
from geltrun.model.events import FenceAccepted
from geltrun.model.node import NodeId, Role
from geltrun.node.entry import NodeOptions
from geltrun.node.inventory import Inventory, InventoryEntry
from geltrun.storage.event_log import EventLogWriter, read_events
from geltrun.storage.run_directory import RunDirectory

ROUTER = NodeId(Role.ROUTER, 0)


@pytest.fixture
def host_faults(tmp_path, monkeypatch):
    for owner, name in (os, "fsync"), (node_clock, "read_wall_clock"):
        monkeypatch.setattr(owner, name, getattr(owner, name))  # restored after the test
    inventory = Inventory({str(ROUTER): InventoryEntry("127.0.0.1", 1, ".")})
    host_faults = HostFaults(NodeOptions(RunDirectory(tmp_path), inventory, ROUTER))
    host_faults.intercept_system_calls()
    return host_faults


def test_power_loss_drops_the_events_after_the_last_sync(host_faults, tmp_path):
    path = RunDirectory(tmp_path).get_event_log_path(ROUTER)
    log = EventLogWriter(path)
    log.append(FenceAccepted(0.0, election_id=1))
    log.sync()
    log.append(FenceAccepted(1.0, election_id=2))
    host_faults.discard_unsynced_writes()
    assert [event.election_id for event in read_events(path)] == [1]


def test_steps_of_the_wall_clock_add_up(host_faults):
    host_faults.step_wall_clock(1000.0)
    host_faults.step_wall_clock(-300.0)
    assert node_clock.read_wall_clock() - time.time_ns() / 1e9 == pytest.approx(700, abs=60)


def test_backward_step_does_not_expire_the_deadlines_of_grpc(host_faults):
    host_faults.step_wall_clock(-3600.0)
    assert time.time() == pytest.approx(time.time_ns() / 1e9, abs=60)

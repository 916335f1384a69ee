"""The niceness at which a supervisor starts a node."""

from unittest.mock import Mock

import numpy as np
import pytest

from geltrun.lab.supervisor import fork_server
from geltrun.lab.supervisor.priorities import RELAY_NICENESS, compute_router_niceness
from geltrun.model.deployment import Network
from geltrun.model.node import NodeId, Role
from tests.topologies import build_topology


@pytest.mark.parametrize(
    ("role", "is_first_start", "expected_increments"),
    [
        (Role.ROUTER, True, [fork_server.ROUTER_NICENESS]),
        (Role.ROUTER, False, [fork_server.START_NICENESS]),
        (Role.CONTROLLER, True, []),
    ],
)
def test_only_a_router_that_starts_after_cycle_0_has_the_start_priority(
    monkeypatch, tmp_path, role, is_first_start, expected_increments
):
    increments = []
    monkeypatch.setattr(fork_server.os, "nice", increments.append)
    monkeypatch.setattr(fork_server, "is_before_first_cycle", lambda _: is_first_start)
    monkeypatch.setattr(fork_server, "run_node", Mock())
    options = Mock(node=NodeId(role, 0), data_directory=tmp_path)
    fork_server._run_job(fork_server.NodeJob(options, Mock(), (), False), Mock(), Mock())
    assert increments == expected_increments


@pytest.mark.parametrize("is_first_start", [False, True])
def test_a_relay_keeps_a_higher_priority(monkeypatch, tmp_path, is_first_start):
    increments, timer = [], Mock()
    monkeypatch.setattr(fork_server.os, "nice", increments.append)
    monkeypatch.setattr(fork_server.threading, "Timer", timer)
    monkeypatch.setattr(fork_server, "is_before_first_cycle", lambda _: is_first_start)
    monkeypatch.setattr(
        fork_server, "run_node", lambda _, __, wait_for_start, *___: wait_for_start()
    )
    options = Mock(node=NodeId(Role.ROUTER, 0), data_directory=tmp_path)
    fork_server._run_job(
        fork_server.NodeJob(options, Mock(), (), False, RELAY_NICENESS), Mock(), Mock()
    )
    assert increments == [RELAY_NICENESS]
    timer.assert_not_called()


def test_relays_and_hubs_have_a_lower_niceness_than_other_routers():
    ring = [(site, (site + 1) % 12, 100, 1) for site in range(12)]
    spokes = [(12, site, 100, 50) for site in range(12)]  # too long for a relay
    network = Network(build_topology(ring + spokes), 2, np.arange(13, dtype=np.int32) % 2, 8, 100)
    *ring_niceness, hub_niceness = compute_router_niceness(network)
    assert sorted(ring_niceness) == [RELAY_NICENESS] * 4 + [fork_server.ROUTER_NICENESS] * 8
    assert hub_niceness == fork_server.START_NICENESS

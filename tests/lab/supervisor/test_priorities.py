"""The niceness at which a supervisor starts a node."""

from unittest.mock import Mock

import pytest

from geltrun.lab.supervisor import fork_server
from geltrun.model.node import NodeId, Role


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
    fork_server._run_job(fork_server.NodeJob(options, Mock(), (), False, True), Mock(), Mock())
    assert increments == [fork_server.RELAY_NICENESS]
    timer.assert_not_called()

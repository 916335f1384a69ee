"""A quick set of ``checking.sequences.convergence``, and a defect that it must find."""

import pytest

from checking.sequences.convergence import check_convergence
from checking.sequences.generator import Step
from geltrun.controller.core import Controller

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.parametrize("seed", [2, 3, 4])
def test_throughput_returns_to_that_of_a_fresh_cluster(seed):
    assert check_convergence(seed).violations == []


def test_controller_that_stops_planning_until_its_restart_is_found(monkeypatch):
    start_planning = Controller.start_planning
    stopped_controllers = set()

    def stop_planning_after_failure(controller, now_s):
        if controller._link_state.database.link_state.down_links:
            stopped_controllers.add(controller)
        return None if controller in stopped_controllers else start_planning(controller, now_s)

    monkeypatch.setattr(Controller, "start_planning", stop_planning_after_failure)
    steps = [Step("stop_router", "router", 1), Step("start_router", "router", 1)]
    assert [each.kind for each in check_convergence(0, steps).violations] == ["convergence"]

"""A quick set of ``checking.sequences.convergence``, and a defect that it must find."""

from dataclasses import replace

import pytest

from checking.sequences.convergence import check_convergence
from checking.sequences.generator import Step
from geltrun.controller.scheduler import PlanningScheduler

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.parametrize("seed", [2, 3, 4])
def test_throughput_returns_to_that_of_a_fresh_cluster(seed):
    assert check_convergence(seed).violations == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restart gains 1.8% of the traffic")
def test_throughput_returns_in_an_overloaded_network():
    assert check_convergence(11303).violations == []


def test_controller_that_misses_every_repair_is_found(monkeypatch):
    set_link_state = PlanningScheduler.set_link_state

    def keep_links_down(scheduler, link_state, now_s):
        down_links = link_state.down_links | scheduler._inputs.link_state.down_links
        set_link_state(scheduler, replace(link_state, down_links=down_links), now_s)

    monkeypatch.setattr(PlanningScheduler, "set_link_state", keep_links_down)
    steps = [Step("stop_router", "router", 1), Step("start_router", "router", 1)]
    assert [each.kind for each in check_convergence(0, steps).violations] == ["convergence"]

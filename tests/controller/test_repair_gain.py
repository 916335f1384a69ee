"""A further repair of one event needs a gain. Sites 0 and 1 share the arc from a hub to a sink."""

from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.controller.scheduler import PlanningScheduler
from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.te.planner import Planner
from tests.te.test_planner import build_config, build_estimate
from tests.topologies import build_topology

HUB, SINK = 2, 3
# Each source has three links to the hub, and the hub three to the sink.
LINKS = 3 * [(0, HUB, 100, 1)] + 3 * [(1, HUB, 100, 1)] + 3 * [(HUB, SINK, 100, 1)]
TOPOLOGY = build_topology(LINKS)


class Repairs:
    def __init__(self, first_gbps, second_gbps):
        estimate = build_estimate({(0, SINK): first_gbps, (1, SINK): second_gbps})
        config = build_config(TOPOLOGY, estimate)
        self.scheduler = PlanningScheduler(
            config, ClusterSettings(), Planner(config, Mode.BUDGETED)
        )
        self.scheduler.set_estimate(estimate, 0)
        self.rollout, self.share = None, np.ones(TOPOLOGY.arc_count)
        self.run_job(0)

    def run_job(self, now_s):
        """Return whether any router needs a plan."""
        previous = self.rollout.result.routings if self.rollout else None
        result = self.scheduler.start_job(lambda *_: self.share, now_s, self.rollout).run()
        assert self.scheduler.finish_job(result)
        self.rollout = SimpleNamespace(result=result, planned_at_s=now_s)
        return result.routings != previous

    def repair_links(self, links, now_s):
        self.scheduler.set_link_state(LinkState(frozenset(links)), now_s)
        return self.run_job(now_s + 3)


def test_only_the_first_failure_of_each_event_is_repaired_without_a_gain():
    repairs = Repairs(10, 10)
    assert repairs.repair_links([0], 20)
    assert not repairs.repair_links([0, 3], 24)
    assert repairs.repair_links([0, 3, 6], 40)


def test_a_further_failure_is_repaired_if_another_router_can_use_the_allowance():
    repairs = Repairs(200, 200)
    assert repairs.repair_links([6], 20)
    assert repairs.repair_links([6, 0, 1, 2], 24)


def test_a_loss_that_new_routings_would_have_too_causes_no_plan():
    repairs = Repairs(250, 0)
    assert repairs.repair_links([3], 20)
    assert not repairs.repair_links([3, 0], 24)


def test_a_site_that_becomes_reachable_needs_new_routings():
    repairs = Repairs(10, 10)
    assert repairs.repair_links([3, 4, 5], 20)
    assert repairs.repair_links([3, 4], 24)


@pytest.mark.parametrize("share", [1.0, 0.5])
def test_routings_are_kept_only_inside_the_available_share(share):
    repairs = Repairs(10, 10)
    assert repairs.repair_links([0], 20)
    repairs.share = share * repairs.share
    assert repairs.repair_links([0, 3], 24) == (share < 1)

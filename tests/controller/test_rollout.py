"""A rollout stops no router's traffic that another router's release can keep."""

import numpy as np
import pytest

from checking.contended_network import AdversarialPlanner
from geltrun.model.events import PlanAccepted
from geltrun.model.plan import Allowance, Routing
from geltrun.router.lease import RouterRecord
from tests.controller.scripted_cluster import list_events, run_cycles, start_cluster

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.parametrize(
    "arcs_by_cycle",
    [
        [{2: [2], 3: [4, 6], 4: [10]}, {2: [4], 3: [6], 4: [10]}],
        [{2: [2, 8], 3: [4, 6], 4: [10]}, {2: [4], 3: [8], 4: [10]}],  # a swap
    ],
)
def test_a_router_keeps_its_plan_until_it_can_get_part_of_the_next(monkeypatch, arcs_by_cycle):
    def compute_disjoint_routings(planner, estimate, capacity_gbps, share, sites, link_state):
        solution = compute_routings(planner, estimate, capacity_gbps, share, sites, link_state)
        for router, arcs in arcs_by_cycle[phase].items():
            allowance = Allowance(np.int32(arcs), share[arcs])
            solution.routings[router] = Routing(solution.routings[router].policies, allowance)
        return solution

    def record_plan(record, plan, *arguments):
        plans.append(plan)
        return apply_plan(record, plan, *arguments)

    compute_routings, apply_plan = AdversarialPlanner.compute_routings, RouterRecord.apply_plan
    phase, plans = 0, []
    monkeypatch.setattr(AdversarialPlanner, "compute_routings", compute_disjoint_routings)
    monkeypatch.setattr(RouterRecord, "apply_plan", record_plan)
    cluster = start_cluster(3)
    run_cycles(cluster, 1)
    assert list_events(cluster, PlanAccepted)
    phase = 1
    plans.clear()
    run_cycles(cluster, 1)
    assert all(plan.routing.allowance.fraction.any() for plan in plans)
    assert {plan.headend: plan.routing.allowance.arc.tolist() for plan in plans} == arcs_by_cycle[1]

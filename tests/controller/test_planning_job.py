from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.controller.planning_job import PlanningInputs, PlanningJob
from geltrun.model.plan import NO_POLICIES, Allowance, Routing
from geltrun.te.planner import SliceRouting


@pytest.mark.parametrize(("fractions", "arc_count"), [([9e-11, 0.0], 0), ([9e-11, 0.1], 2)])
def test_a_routing_has_no_allowance_that_is_only_a_residue(fractions, arc_count):
    routing = Routing(NO_POLICIES, Allowance.from_dense(np.array(fractions)))
    planner = SimpleNamespace(compute_routings=lambda *_: SliceRouting({0: routing}, {}))
    arrays = np.zeros((1, 1)), np.ones(2), np.ones(2)
    job = PlanningJob(PlanningInputs(), "telemetry", 0.0, planner, None, *arrays, [0], None, None)
    assert len(job.run().routings[0].allowance.arc) == arc_count

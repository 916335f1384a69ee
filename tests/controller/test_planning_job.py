from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.controller.planning_job import PlanningInputs, PlanningJob
from geltrun.model.plan import NO_POLICIES, Allowance, Routing
from geltrun.te.planner import SliceRouting
from tests.topologies import build_topology


@pytest.mark.parametrize(
    ("fractions", "arc_count"), [([9e-11, 0.0], 0), ([0.1, 9e-11], 2), ([0.0, 6e-7], 0)]
)
def test_a_routing_has_no_allowance_that_is_only_a_residue(fractions, arc_count):
    """Only arc 0 starts at the router."""
    routing = Routing(NO_POLICIES, Allowance.from_dense(np.array(fractions)))
    planner = SimpleNamespace(compute_routings=lambda *_: SliceRouting({0: routing}, {}))
    arrays = np.zeros((1, 1)), np.ones(2), np.ones(2)
    network = SimpleNamespace(topology=build_topology([(0, 1, 100, 1)]))
    inputs = PlanningInputs(), "telemetry", 0.0, planner, None
    job = PlanningJob(*inputs, *arrays, [0], None, network)
    assert len(job.run().routings[0].allowance.arc) == arc_count

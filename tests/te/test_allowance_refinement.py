from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.paths import PathSet
from geltrun.model.settings import Mode
from geltrun.router.headend import fit_policies
from geltrun.te.planner import Planner
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.sampled_program import (
    SAMPLE_COUNT,
    Division,
    SampledProgram,
    improve_division,
)
from tests.te.test_planner import DEMO, DEMO_SITES, build_config, build_estimate


def test_two_headends_on_one_arc_get_equal_quantiles_of_their_demand():
    quantile = (np.arange(SAMPLE_COUNT) + 0.5) / SAMPLE_COUNT
    program = SampledProgram(
        PathSet.from_lists([[[0]], [[1]]]),
        path_value=np.ones(2),
        entry_arc=np.zeros(2, int),
        entry_price=np.zeros(2),
        rate_gbps=np.stack([8 + 4 * quantile, 20 * quantile]),
        pair_price=np.ones(2),
    )
    division = improve_division(program, Division(np.full(2, 10.0), np.full(2, 13.0)), 500)
    assert division.entry_gbps == pytest.approx([11, 15], abs=0.1)
    admitted_gbps = np.minimum(program.rate_gbps, division.entry_gbps[:, None])
    assert division.flow_gbps == pytest.approx(admitted_gbps.mean(axis=1), rel=1e-3)


def test_refined_allowances_admit_more_of_independently_sampled_traffic():
    topology, demands = DEMO.topology, DEMO.traffic.get_demands(0)
    estimate, capacity_gbps = build_estimate(demands), topology.compute_arc_capacity()
    config = build_config(topology, estimate, path_count=3)
    factors = np.random.default_rng(1).lognormal(0, 0.15, (12, len(demands.source)))

    def compute_admitted_gbps(settings):
        planner = Planner(config, Mode.BUDGETED, settings)
        plan = planner.compute_routings(estimate, capacity_gbps, config.share, DEMO_SITES)
        total_gbps = 0.0
        for rate_gbps in factors * demands.rate_gbps:
            offered_gbps = replace(demands, rate_gbps=rate_gbps).to_dense(topology.site_count)
            for site, routing in plan.routings.items():
                budget_gbps = routing.allowance.to_dense(topology.arc_count) * capacity_gbps
                policies = fit_policies(routing.policies, budget_gbps, offered_gbps[site])
                total_gbps += policies.compute_path_flow(offered_gbps[site]).sum()
        return total_gbps

    unrefined_gbps = compute_admitted_gbps(PlannerSettings(refinement_steps=0))
    assert compute_admitted_gbps(PlannerSettings(refinement_steps=40)) > unrefined_gbps

"""The predicted loss against a simulation with noisy readings."""

from dataclasses import replace

import pytest

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import Demands
from geltrun.ops.operations.impact import MAX_UNFORCED_LOSS_FRACTION
from geltrun.te.offline.prediction import Predictor
from tests.router.shares.test_lending import BOTTLENECK_LINKS, FIRST_PAIR, SECOND_PAIR, build_series
from tests.topologies import build_topology

pytestmark = pytest.mark.usefixtures("silence_logging")


def expect_failure(borrower_gbps, error_type, reason):
    mark = pytest.mark.xfail(strict=True, raises=error_type, reason=reason)
    return pytest.param(borrower_gbps, marks=mark)


@pytest.mark.parametrize(
    "borrower_gbps",
    [
        expect_failure(35, AssertionError, "The lender's margin leaves the borrower 32.7 Gbps."),
        expect_failure(33.5, pytest.fail.Exception, "A prediction ignores the readings' errors."),
    ],
)
def test_loss_that_is_predicted_within_the_limit_stays_within_it(borrower_gbps):
    traffic = build_series({FIRST_PAIR: [borrower_gbps] * 60, SECOND_PAIR: [62]})
    history = build_series({FIRST_PAIR: [3] * 4, SECOND_PAIR: [90]})
    scenario = Scenario(build_topology(BOTTLENECK_LINKS), traffic, history, 2, rows_per_cycle=30)
    deployment = provision_scenario(scenario, 1)
    min_gbps = (62 + borrower_gbps) * (1 - MAX_UNFORCED_LOSS_FRACTION)
    predictor = Predictor(Demands(traffic.source, traffic.target, traffic.rate_gbps[0]), deployment)
    assert predictor.predict_baseline(scenario.topology).carried_gbps.sum() >= min_gbps
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    for seed in range(1, 6):
        cycle = simulate_and_evaluate(replace(scenario, seed=seed), deployment, options).cycles[-1]
        if cycle.delivered_gbps < min_gbps:
            pytest.fail(f"seed {seed} delivers {cycle.delivered_gbps} Gbps; expected {min_gbps}")

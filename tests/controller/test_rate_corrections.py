"""A saturated interactive rate limit corrects the bias of the reads."""

from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from geltrun.controller.rate_corrections import RateCorrections
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.classes import TrafficClass
from geltrun.model.messages import RouterStatus
from geltrun.model.plan import ForwardingKind
from geltrun.model.traffic import DemandEstimate, Demands
from geltrun.protocols.rpc.control_messages import decode_status, encode_status
from tests.test_classes import build_scenario

INTERACTIVE, DEFAULT, BULK = TrafficClass
STATUS = RouterStatus(0, "id", 1, 1, 1, ForwardingKind.PLAN, 0.0, 0.0, ())


def correct_rate(corrections, read_gbps, limits_gbps=(), cycle=0):
    """Return the interactive rate from site 0 to site 1, and whether it needs new plans."""
    status = replace(STATUS, saturated_limits_gbps=tuple(limits_gbps))
    corrections.record_status(decode_status(encode_status(status)))
    source, classes = np.zeros(2, np.int32), np.array([INTERACTIVE, BULK], np.int8)
    demands = Demands(source, source + 1, np.full(2, float(read_gbps)), classes)
    estimate, needs_replan = corrections.correct_estimate(
        DemandEstimate(cycle, demands, np.zeros(2))
    )
    assert estimate.demands.rate_gbps[1] == read_gbps
    return estimate.demands.rate_gbps[0], needs_replan


def test_a_correction_follows_the_reads_and_expires():
    corrections = RateCorrections()
    assert correct_rate(corrections, 90, [(1, 100)]) == (approx(102), True)
    assert correct_rate(corrections, 90, [(1, 100)]) == (approx(102), False)
    assert correct_rate(corrections, 45) == (approx(51), False)
    assert correct_rate(corrections, 150) == (approx(150), False)
    assert correct_rate(corrections, 95, cycle=3) == (approx(102), False)
    assert correct_rate(corrections, 95, cycle=4) == (approx(95), False)


@pytest.mark.parametrize("limit", [(1, 50), (1, 200), (1, np.nan), (1, np.inf), (7, 99), (-1, 99)])
def test_a_limit_that_no_bias_explains_changes_nothing(limit):
    assert correct_rate(RateCorrections(), 90, [limit]) == (90, False)


@pytest.mark.parametrize("lower_class", [DEFAULT, BULK])
def test_constant_interactive_traffic_displaces_another_routers_lower_class(lower_class):
    sources = 1, 4, 5, 6, 7
    links = [*((source, 2, 400, 5) for source in (0, *sources)), (2, 3, 100, 5)]
    rates = {(0, lower_class): 100} | {(source, INTERACTIVE): 15 for source in sources}
    scenario = build_scenario(rates, links, 2, slice_count=1, seed=1)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    cycles = simulate_and_evaluate(scenario, provision_scenario(scenario, 1), options).cycles
    assert min(cycle.throughput_vs_central for cycle in cycles) >= 0.95
    assert cycles[-1].classes["interactive"].delivered_gbps == approx(75, rel=0.002)

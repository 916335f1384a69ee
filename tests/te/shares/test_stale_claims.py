"""A lender gets its share back from a slice whose claim has outlived its detour."""

import json
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from geltrun.cli.main import main
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from tests.topologies import build_topology

*CHAIN, M, P, Q, R, X = range(11)
LINKS = [(X, P, 400, 2), (X, Q, 400, 2), (Q, R, 200, 10), (R, P, 400, 2), (Q, M, 800, 2)]
LINKS += [(M, R, 800, 2), *((*ends, 1500, 23) for ends in pairwise([P, *CHAIN]))]
HISTORY_GBPS = {(X, CHAIN[-1]): 300, (X, P): 50, (Q, R): 500, (P, CHAIN[-1]): 300, (M, R): 150}
RATES_GBPS = {(X, P): 120, (Q, R): 155, (P, CHAIN[-1]): 520, (M, R): 10}


def build_traffic(rows_gbps, start_s, interval_s):
    pairs = sorted(rows_gbps[0])
    rate_gbps = np.array([[row[pair] for pair in pairs] for row in rows_gbps], float)
    return TrafficSeries(*np.int32(pairs).T.copy(), rate_gbps, start_s, interval_s)


@pytest.mark.parametrize(
    ("failure_time", "later_gbps"),
    [((1, 20.0), 155), ((0, 22.5), 155), (None, 950)],
    ids=["later_failure", "failure_during_transfer", "rising_traffic"],
)
def test_a_lender_recovers_a_share_that_it_expected_but_was_not_granted(
    tmp_path, failure_time, later_gbps
):
    """X borrows Q > R between the failures of its two links. Then Q needs that arc."""
    first_failure = Fault(FaultKind.LINK_DOWN, 0, 0, offset_s=20.0)
    faults = [first_failure, replace(first_failure, target=1, offset_s=20.25)]
    if failure_time:
        faults.append(Fault(FaultKind.LINK_DOWN, 4, failure_time[0], offset_s=failure_time[1]))
    rows_gbps = [RATES_GBPS] * 2 + [RATES_GBPS | {(Q, R): later_gbps}] * 2
    traffic = build_traffic(rows_gbps, 1.7e9, 30.0)
    history = build_traffic([HISTORY_GBPS] * 8, 1.7e9 - 86400, 3600.0)
    scenario = Scenario(build_topology(LINKS), traffic, history, 2, faults=tuple(faults))
    write_scenario(scenario, tmp_path / "scenario")
    assert main(["simulate", str(tmp_path / "scenario"), f"--output={tmp_path / 'run'}"]) == 0
    last_cycle = json.loads((tmp_path / "run" / "report.json").read_text())["cycles"][-1]
    assert last_cycle["delivered_gbps"] == pytest.approx(530 + later_gbps, rel=0.005)

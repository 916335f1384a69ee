"""Updating a network state change by change gives what building it anew does."""

from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.lab.evaluation.conditions import NetworkConditions
from geltrun.lab.evaluation.network_state import NetworkState
from tests.recorded_runs import SAFE_TABLES, TOPOLOGY, RecordedRun, build_table


@pytest.mark.parametrize("has_policer", [True, False])
@pytest.mark.parametrize("down_links", [[], [2], [4]])
def test_random_changes_through_policing_and_overload(tmp_path, has_policer, down_links):
    deployment, rng = RecordedRun(tmp_path, [[90, 80]]).deployment, np.random.default_rng(1)
    environment = SimpleNamespace(network=deployment.network, has_policer=has_policer)
    conditions = NetworkConditions(
        TOPOLOGY.compute_arc_capacity(down_links),
        TOPOLOGY.arc_latency_ms,
        is_first_second=np.zeros(TOPOLOGY.arc_count, bool),
        is_down=np.zeros(4, bool),
        is_rogue=np.array([True, False]),
        is_unknown=np.zeros(4, bool),
    )
    tables, share = list(SAFE_TABLES), deployment.share.copy()
    arguments = environment, conditions, deployment.planning_model.forecast, tables, share
    state, expected_totals = NetworkState(*arguments), 0.0
    for site in rng.integers(3, size=300).tolist():
        if site == 2:
            arcs = TOPOLOGY.find_outgoing_arcs(site)
            share[:, arcs] = rng.uniform(0.2, 0.9, (2, 3))
            state.loads.set_share(arcs, share[:, arcs], share[:, arcs])
        else:
            paths = [(0, 2, 3), (0, 3)] if site == 0 else [(1, 2, 3), (1, 2, 0, 3)]
            tables[site] = build_table(rng.uniform(0, 100), *paths, weights=[4, rng.integers(3)])
            state.set_table(site, tables[site])
        expected = NetworkState(*arguments)
        expected_rates = expected.advance_time(2, 1e-12)
        assert state.advance_time(2, 1e-12) == pytest.approx(expected_rates, abs=1e-6)
        expected_totals += expected.compute_pair_totals()
    assert state.compute_pair_totals() == pytest.approx(expected_totals)

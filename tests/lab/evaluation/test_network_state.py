"""Updating a network state change by change gives what building it anew does."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.lab.evaluation.conditions import NetworkConditions
from geltrun.lab.evaluation.network_state import Configuration, NetworkState
from geltrun.model.classes import NO_CLASSES, TrafficClass
from geltrun.model.traffic import Demands
from tests.recorded_runs import SAFE_TABLES, SOURCE, TARGET, TOPOLOGY, RecordedRun, build_table


@pytest.mark.parametrize("has_policer", [True, False])
@pytest.mark.parametrize("down_links", [[], [2], [4]])
def test_random_changes_through_policing_and_overload(tmp_path, has_policer, down_links):
    deployment, rng = RecordedRun(tmp_path, [[90, 80]]).deployment, np.random.default_rng(1)
    context = SimpleNamespace(network=deployment.network, has_policer=has_policer)

    def draw_conditions():
        is_unknown = rng.random(4) < 0.1
        return NetworkConditions(
            TOPOLOGY.compute_arc_capacity(down_links * rng.integers(2)),
            TOPOLOGY.arc_latency_ms,
            TOPOLOGY.arc_max_latency_ms,
            is_first_second=rng.random(TOPOLOGY.arc_count) < 0.2,
            is_down=rng.random(4) < 0.1,
            is_rogue=np.array([rng.random() < 0.7, False]),
            is_unknown=is_unknown,
            is_share_unknown=is_unknown[TOPOLOGY.arc_tail],
            has_restarted=rng.random(TOPOLOGY.arc_count) < 0.2,
        )

    tables, share, conditions = list(SAFE_TABLES), deployment.share.copy(), draw_conditions()
    arguments = deployment.planning_model.forecast, Configuration(tables, share, share)
    state, expected_totals = NetworkState(context, conditions, *arguments), 0.0
    expected_peaks = state.loads.compute_peaks()
    for site in rng.integers(4, size=400).tolist():
        if site == 3:
            state.set_conditions(conditions := draw_conditions())
        elif site == 2:
            arcs = TOPOLOGY.find_outgoing_arcs(site)
            share[:, arcs] = rng.uniform(0.2, 0.9, (2, 3))
            state.loads.set_share(arcs, share[:, arcs], share[:, arcs])
        else:
            paths = [(0, 2, 3), (0, 3)] if site == 0 else [(1, 2, 3), (1, 2, 0, 3)]
            tables[site] = build_table(rng.uniform(0, 100), *paths, weights=[4, rng.integers(3)])
            state.set_table(site, tables[site])
        expected = NetworkState(context, conditions, *arguments)
        expected_rates = expected.advance_time(2, 1e-12)
        assert state.advance_time(2, 1e-12) == pytest.approx(expected_rates, abs=1e-6)
        expected_totals += expected.compute_pair_totals()
        expected_peaks = expected_peaks.compute_maximum(expected.loads.compute_peaks())
        assert np.hstack(state.loads.compute_peaks()) == pytest.approx(np.hstack(expected_peaks))
    assert state.compute_pair_totals() == pytest.approx(expected_totals)


@pytest.mark.parametrize("has_policer", [True, False])
@pytest.mark.parametrize("has_classes", [True, False])
@pytest.mark.parametrize("keeps_latency", [False, True])
def test_random_failures_latencies_and_demands(tmp_path, has_policer, has_classes, keeps_latency):
    """Each of these changes reroutes only the headends that it affects."""
    deployment, rng = RecordedRun(tmp_path, [[90, 80]]).deployment, np.random.default_rng(2)
    network, share = deployment.network, deployment.share
    context = SimpleNamespace(
        network=network, has_policer=has_policer, list_networks=lambda _: [network]
    )
    classes = np.full(2, TrafficClass.INTERACTIVE, np.uint8) if has_classes else NO_CLASSES

    def draw_conditions():
        is_unknown, no_arcs = rng.random(4) < 0.1, np.zeros(TOPOLOGY.arc_count, bool)
        return NetworkConditions(
            TOPOLOGY.compute_arc_capacity(np.flatnonzero(rng.random(5) < 0.15).tolist()),
            TOPOLOGY.arc_latency_ms * np.where(rng.random(TOPOLOGY.arc_count) < 0.1, 40, 1),
            TOPOLOGY.arc_latency_ms * np.where(rng.random(TOPOLOGY.arc_count) < 0.1, 40, 1),
            is_first_second=no_arcs,
            is_down=rng.random(4) < 0.05,
            is_rogue=np.zeros(2, bool),
            is_unknown=is_unknown,
            is_share_unknown=is_unknown[TOPOLOGY.arc_tail],
            has_restarted=no_arcs,
        )

    def draw_table(router):
        paths = [(0, 2, 3), (0, 3)] if router == 0 else [(1, 2, 3), (1, 2, 0, 3)]
        weights = [[1, 0], [0, 1], [2, 1]][rng.integers(3)]
        table = build_table(rng.choice([0, 15, 150]), *paths, weights=weights)
        return replace(table, traffic_class=classes[:1]) if has_classes else table

    def build_state():
        return NetworkState(context, conditions, demands, Configuration(tables, share, share))

    tables, conditions = [draw_table(0), draw_table(1), *SAFE_TABLES[2:]], draw_conditions()
    demands = Demands(SOURCE, TARGET, np.array([90.0, 80.0]), classes)
    state, expected_totals = build_state(), 0.0
    for change in rng.integers(5, size=600).tolist():
        if change < 2:
            state.set_table(change, draw_table(change))
        elif change == 2:
            state.set_demands(demands := demands.build_demands(rng.choice([10.0, 120.0], 2)))
        else:
            if keeps_latency:  # for an instant
                state.set_conditions(conditions := draw_conditions(), keeps_latency=True)
                expected_rates = build_state().advance_time(0, 1e-12)
                assert state.advance_time(0, 1e-12) == pytest.approx(expected_rates, abs=1e-6)
                conditions = conditions if change == 3 else draw_conditions()
            state.set_conditions(conditions if keeps_latency else (conditions := draw_conditions()))
        expected = build_state()
        expected_rates = expected.advance_time(2, 1e-12)
        assert state.advance_time(2, 1e-12) == pytest.approx(expected_rates, abs=1e-6)
        expected_totals += expected.compute_pair_totals()
    assert expected_totals.all()
    assert state.compute_pair_totals() == pytest.approx(expected_totals)

"""An outside tool, with only the scenario and the trace, arrives at the report's figures."""

import itertools
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.evaluation.report import EvaluationOptions, evaluate_run
from geltrun.lab.generator.dynamics import divide_cycles
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.simulation.runner import simulate_scenario
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import write_deployment
from geltrun.storage.run_directory import RunDirectory
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment


def list_changes(path):
    """Yield (time, headend, [(endpoint, rate limit, split, sites)])."""
    trace = dict(np.load(path))
    for change, time_s in enumerate(trace["change_time_s"]):
        flows = []
        for policy in range(*trace["change_policy_offset"][change : change + 2]):
            paths = range(*trace["policy_path_offset"][policy : policy + 2])
            for index in filter(trace["path_weight"].item, paths):
                split = trace["path_weight"][index] / trace["path_weight"][paths].sum()
                sites = trace["path_site"][slice(*trace["path_site_offset"][index : index + 2])]
                limit_gbps = trace["policy_rate_limit_gbps"][policy]
                flows.append((trace["policy_target"][policy], limit_gbps, split, sites.tolist()))
        yield time_s, trace["change_site"][change], flows


def forward_flows(flows, capacity_gbps):
    """Return the delivered Gbps, and the highest utilization before drops."""
    pass_fraction, utilizations = {}, []
    for _ in range(20):
        load_gbps, delivered_gbps = Counter(), 0.0
        for rate_gbps, sites in flows:
            for arc in itertools.pairwise(sites):
                load_gbps[arc] += rate_gbps
                rate_gbps *= pass_fraction.get(arc, 1.0)
            delivered_gbps += rate_gbps
        utilization = {arc: load / capacity_gbps[arc] for arc, load in load_gbps.items()}
        pass_fraction = {arc: 1 / max(value, 1) for arc, value in utilization.items()}
        utilizations.append(max(utilization.values()))
        if utilizations[0] <= 1:
            break
    return delivered_gbps, utilizations[0]


@pytest.fixture(scope="module")
def scenario_and_deployment():
    scenario = replace(generate_scenario("small", cycle_count=3, load=1.6), faults=())
    scenario = divide_cycles(scenario, 2)
    settings = ProvisionSettings(scenario.slice_count, scenario.paths_per_demand)
    return scenario, provision_deployment(scenario.topology, scenario.history, settings)


@pytest.mark.parametrize(
    ("mode", "share_mode"),
    [*((mode, ShareMode.STATIC) for mode in Mode), (Mode.BUDGETED, ShareMode.DYNAMIC)],
)
def test_the_trace_reproduces_the_report(tmp_path, scenario_and_deployment, mode, share_mode):
    (scenario, deployment), directory = scenario_and_deployment, RunDirectory(tmp_path)
    write_scenario(scenario, directory.scenario_directory)
    write_deployment(deployment, directory.deployment_directory)
    settings = ClusterSettings(mode, share_mode=share_mode)
    simulate_scenario(scenario, deployment, settings, 3, directory, worker_count=1)
    report = evaluate_run(directory, True, EvaluationOptions(has_baselines=False))

    topology, traffic = scenario.topology, scenario.traffic
    arcs = zip(topology.arc_tail, topology.arc_head, strict=True)
    capacity_gbps = dict(zip(arcs, topology.compute_arc_capacity(), strict=True))
    tables, gigabits, max_utilization = {}, 0.0, 0.0
    pairs = list(zip(traffic.source, traffic.target, strict=True))
    rows = [dict(zip(pairs, row, strict=True)) for row in traffic.rate_gbps.tolist()]
    for cycle in range(3):
        changes = list_changes(tmp_path / "trace" / f"cycle-{cycle:05d}.npz")
        changes = sorted([(0, None, []), (150, None, []), *changes], key=lambda change: change[0])
        for (time_s, site, table), (next_time_s, *_) in itertools.pairwise([*changes, (300,)]):
            tables[site], offered_gbps = table, rows[2 * cycle + int(time_s >= 150)]
            if next_time_s > time_s:
                flows = [
                    (float(min(offered_gbps[source, target], limit_gbps) * split), sites)
                    for source, policies in tables.items()
                    for target, limit_gbps, split, sites in policies
                    if (source, target) in offered_gbps
                ]
                delivered_gbps, utilization = forward_flows(flows, capacity_gbps)
                gigabits += delivered_gbps * (next_time_s - time_s)
                max_utilization = max(max_utilization, utilization)
    assert report.max_utilization == pytest.approx(max_utilization)
    assert report.delivered_gbps == pytest.approx(gigabits / 900)
    assert (report.promises["overload"].status == "held") == (mode is Mode.BUDGETED)

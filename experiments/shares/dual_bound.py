"""Bound what any static shares of the default slices can carry, by weak duality.

For any ``price[case, slice, arc] >= 0``, with ``distance`` the least price of a pair's paths, the
total over the cases is at most

      sum over arcs of  max over slices of  sum over cases of  price * capacity_gbps
    + sum over cases and pairs of  rate_gbps * max(1 - distance, 0).

The prices come from training on the cases themselves, so the bound also holds for shares chosen
with the cases known. Each case has its own drift, and each slice knows its true demand.
"""

from collections import deque
from unittest.mock import patch

import numpy as np

from benchmarks.workloads import WORKLOADS
from experiments.shares.harness import (
    GAP_TOLERANCE,
    draw_capacity,
    draw_pair_factors,
    provision_scenario,
    run_variants,
    select_slice_demands,
)
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.generator.traffic import ORDINARY_DRIFT, Drift, apply_drift, scale_demands
from geltrun.solver import throughput
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import add_priced_paths, compute_distances
from geltrun.solver.problem import SolverSettings
from geltrun.te.provision import training

CASE_COUNT = 48
STEP_COUNT = 300
STEPS_PER_PATH_ROUND = 10
STEP_SIZE = 0.5
SOLVER_SETTINGS = SolverSettings(max_iterations=2)
HOP_WEIGHT = 1e-6


def draw_cases(scenario, site_slice, shift, load):
    """Yield (demands, capacity_gbps)."""
    rng = np.random.default_rng([scenario.seed, 78])
    for draw in range(CASE_COUNT):
        demands = scenario.traffic.get_demands(draw)
        demands = apply_drift(rng, demands, len(site_slice), ORDINARY_DRIFT)
        factor = draw_pair_factors(rng, scenario, site_slice, shift, draw)
        factor *= load / np.average(factor, weights=demands.rate_gbps)
        yield scale_demands(demands, factor), draw_capacity(rng, scenario.topology, shift)


def solve_slices(network, cases, share):
    """Return a solution for each case and slice, in that order."""
    return [
        throughput.maximize_throughput(
            network.topology,
            budget_gbps,
            select_slice_demands(network, demands, index),
            None,
            GAP_TOLERANCE,
        )
        for demands, capacity_gbps in cases
        for index, budget_gbps in enumerate(share * capacity_gbps)
    ]


def update_flows(topology, demands, flows, budget_gbps, is_path_round):
    paths = flows.problem.paths
    if is_path_round:
        arc_weight = np.where(budget_gbps > 0, flows.price + HOP_WEIGHT, np.inf)
        paths = paths.select_paths(flows.flow_gbps > 0)
        paths = add_priced_paths(topology, paths, arc_weight, demands.source, demands.target).paths
    problem = throughput.build_throughput_problem(paths, budget_gbps, demands.rate_gbps)
    return solve_flows(problem, flows, SOLVER_SETTINGS)


@patch.object(training, "MIN_SHARE", 1e-3)
def train_prices(topology, cases, share, solutions):
    """Alternate two sweeps with one step of the shares, as in ADMM, so that the prices converge.

    Return the shares, and the mean ``price[case, slice, arc]`` of the last quarter of the steps.
    """
    capacity_gbps = np.array([capacity_gbps for _, capacity_gbps in cases])[:, None]
    flows = [solution.flows for solution in solutions]
    prices = deque(maxlen=STEP_COUNT // 4)
    for step in range(STEP_COUNT):
        budgets_gbps = (share * capacity_gbps).reshape(len(flows), -1)
        is_path_round = step % STEPS_PER_PATH_ROUND == 0
        flows = [
            update_flows(topology, solution.demands, previous, budget_gbps, is_path_round)
            for solution, previous, budget_gbps in zip(solutions, flows, budgets_gbps, strict=True)
        ]
        price = np.reshape([entry.price for entry in flows], (len(cases), *share.shape))
        price *= capacity_gbps > 0
        extrapolated_price = np.clip(2 * price - prices[-1], -2, 2) if prices else price
        share = training.normalize_shares(share * np.exp(STEP_SIZE * extrapolated_price.mean(0)))
        prices.append(price)
    return share, np.mean(prices, axis=0)


def compute_dual_gbps(network, cases, share, price):
    capacity_gbps = np.array([capacity_gbps for _, capacity_gbps in cases])
    arc_value = np.einsum("csa,ca->sa", price, capacity_gbps)
    # At the optimum all slices value an arc alike. Scaling the prices to that tightens the bound.
    mean_value = (share * arc_value).sum(axis=0)
    price = price * mean_value / arc_value
    bound_gbps = mean_value.sum()
    for (demands, case_capacity_gbps), case_price in zip(cases, price, strict=True):
        for index, arc_price in enumerate(np.where(case_capacity_gbps > 0, case_price, np.inf)):
            own = select_slice_demands(network, demands, index)
            distance = compute_distances(network.topology, arc_price, own.source, own.target)
            bound_gbps += own.rate_gbps @ np.maximum(1 - distance, 0)
    return bound_gbps


def compute_bound(workload, seed, variant):
    preset = WORKLOADS[workload].preset
    scenario = generate_scenario(preset, seed, CASE_COUNT, drift=Drift(0, 0), hold_peak=True)
    deployment = provision_scenario(scenario)
    network, (shift, load) = deployment.network, variant.split("-")
    cases = list(draw_cases(scenario, network.router_slice, shift, float(load)))
    optimum_gbps = sum(
        throughput.maximize_throughput(network.topology, capacity_gbps, demands).throughput_gbps
        for demands, capacity_gbps in cases
    )
    solutions = solve_slices(network, cases, deployment.share)
    share, price = train_prices(network.topology, cases, deployment.share, solutions)
    totals_gbps = {
        "default": sum(solution.throughput_gbps for solution in solutions),
        "bound": compute_dual_gbps(network, cases, share, price + 1e-9),
    }
    return {name: f"{gbps / optimum_gbps:.2%}" for name, gbps in totals_gbps.items()}


if __name__ == "__main__":
    run_variants(__doc__, compute_bound, ["slices-1.0", "slices-1.3", "drift-1.3", "failures-1.0"])

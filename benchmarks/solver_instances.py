"""One controller's planning cycle on a workload, and the problems that it solves."""

import argparse
import copy
import time
from collections.abc import Callable
from statistics import median

import numpy as np

from benchmarks.simulated_run import provision_scenario
from benchmarks.workloads import WORKLOADS, build_workload
from geltrun.controller.estimator import WARM_UP_CYCLES, Estimator
from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.model.arrays import FloatArray
from geltrun.model.node import Role
from geltrun.model.settings import Mode
from geltrun.node.entry import configure_malloc
from geltrun.solver.problem import FlowProblem
from geltrun.solver.throughput import build_throughput_problem
from geltrun.te.planner import Planner, SliceRouting
from geltrun.te.slice_routing import route_slice


class PlanningCycle:
    """The estimator and planner of slice 0, from a read to a verified plan."""

    def __init__(self, workload: str, seed: int, worker_count: int) -> None:
        configure_malloc(Role.CONTROLLER)
        self.scenario = scenario = build_workload(workload, seed, cycle_count=3)
        deployment = provision_scenario(scenario, worker_count)
        self.config = deployment.build_controller_config(0)
        self.capacity_gbps = scenario.topology.compute_arc_capacity()
        feed = TelemetryFeed(scenario, deployment.network.router_slice, 0)
        *past_reads, self._read = feed.read(-WARM_UP_CYCLES, 2)
        self._estimator = Estimator(self.config, scenario.traffic.interval_s)
        for read in past_reads:
            self._estimator.update(read)
        self.previous_estimate = self._estimator.compute_estimate(1)
        self.sites = deployment.network.find_slice_routers(0)

    def build_planner(self, is_warm: bool) -> Planner:
        planner = Planner(self.config, Mode.BUDGETED)
        if is_warm:
            estimate = self.previous_estimate
            planner.compute_routings(estimate, self.capacity_gbps, self.config.share, self.sites)
        return planner

    def prepare_cycle(
        self, is_warm: bool, capacity_gbps: FloatArray | None = None
    ) -> Callable[[], SliceRouting]:
        """Return a function that runs the cycle once."""
        planner, estimator = self.build_planner(is_warm), copy.deepcopy(self._estimator)
        capacity_gbps = self.capacity_gbps if capacity_gbps is None else capacity_gbps

        def run_cycle() -> SliceRouting:
            estimator.update(self._read)
            estimate = estimator.compute_estimate(2)
            return planner.compute_routings(estimate, capacity_gbps, self.config.share, self.sites)

        return run_cycle

    def measure_cycles(self, repeat_count: int) -> dict[str, list[float]]:
        """The failure is of the bundle on which this slice has its largest budget."""
        bundle = np.argmax(self.capacity_gbps * self.config.share) // 2
        failed_gbps = self.capacity_gbps * (np.arange(len(self.capacity_gbps)) // 2 != bundle)
        cases = {"warm": (True,), "cold": (False,), "after a failure": (True, failed_gbps)}
        return {
            name: [measure_time(self.prepare_cycle(*case)) for _ in range(repeat_count)]
            for name, case in cases.items()
        }

    def build_network_problems(self) -> dict[str, FlowProblem]:
        """Return the planner's whole-network problem, and the central LP on the same paths."""
        demands = self.previous_estimate.demands
        problem = self.build_planner(False).solve_network(demands, self.capacity_gbps).problem
        central = build_throughput_problem(problem.paths, self.capacity_gbps, demands.rate_gbps)
        return {"central LP": central, "regularized": problem}

    def build_problems(self) -> dict[str, FlowProblem]:
        """Add the last own-slice problem of a cold start."""
        config, model = self.config, self.config.planning_model
        budget = self.capacity_gbps, config.share
        routing = route_slice(config.network, self.previous_estimate, model, *budget, self.sites)
        return self.build_network_problems() | {
            "own slice": routing.selection.allocation.solutions[-1].problem
        }


def build_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--workload", choices=WORKLOADS, default="peak-1.3", metavar="NAME")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2, help="each timed run uses one core")
    return parser


def measure_time(function: Callable[[], object]) -> float:
    """Return the CPU seconds of one call."""
    start_s = time.thread_time()
    function()
    return time.thread_time() - start_s


def format_times(times_s: list[float]) -> str:
    return f"{median(times_s):.3g} ({max(times_s):.3g})"

"""Replay recorded jobs, and print the CPU time and the result of each.

    python -m experiments.solve_replay DEPLOYMENT_DIRECTORY JOB_FILE ...

A file comes from ``experiments.fault_costs --record-jobs`` or from ``solve_replay.episodes``.
A plan's Gbps are those that its headends admit of its estimate, and `moved` is the predicted
percentage of the traffic on other paths than under the last plan. A bid's are those of its flows,
and of the load that has moved to other arcs.
"""

import argparse
import pickle
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from geltrun.controller.planning_job import PlanningJob
from geltrun.controller.service import load_kernels
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import Deployment
from geltrun.model.node import Role
from geltrun.model.plan import Routing
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import ClassPriority
from geltrun.model.traffic import Demands
from geltrun.node.entry import configure_malloc
from geltrun.router.headend import fit_policies
from geltrun.solver.compiled_paths import match_paths
from geltrun.solver.throughput import maximize_throughput
from geltrun.storage.deployment import read_deployment
from geltrun.te.installed_routings import InstalledRoutings
from geltrun.te.planner import Planner
from geltrun.te.shares import worker
from geltrun.te.shares.bidder import BidSolver
from geltrun.te.shares.jobs import BidderConfig, NetworkTraffic


class Measurement(NamedTuple):
    label: str
    cpu_s: float
    offered_gbps: float
    class_gbps: list[float]  # carried
    moved_fraction: float
    note: str = ""


def read_jobs(path: Path) -> Iterator[tuple[str, Any]]:
    with path.open("rb") as file, suppress(EOFError, pickle.UnpicklingError):
        while True:
            label, job = pickle.load(file)
            yield label if isinstance(label, str) else f"{label % 1000:.1f}", job


def replay_plans(deployment: Deployment, slice_index: int, path: Path) -> Iterator[Measurement]:
    config, network = deployment.build_controller_config(slice_index), deployment.network
    load_kernels(config, ClusterSettings())
    planner, topology, last = Planner(config, Mode.BUDGETED), network.topology, None
    for label, fields in read_jobs(path):
        matrix_gbps = fields["estimate"].demands.to_dense(
            topology.site_count, topology.router_count
        )
        fields |= {"matrix_gbps": matrix_gbps, "partial": None, "budgeted_network": network}
        job = PlanningJob(planner=planner, **fields)
        start_s = time.process_time()
        result = job.run()
        cpu_s, planner = time.process_time() - start_s, result.planner
        if not result.routings:
            continue
        installed = InstalledRoutings(result.routings, topology.arc_count)
        flow_gbps = predict_flows(installed, job)
        moved_gbps = flow_gbps.sum()
        if last:
            match = match_paths(
                installed.paths, last.paths, installed.policy_class, last.policy_class
            )
            old_gbps = np.append(predict_flows(last, job), 0.0)[match]
            moved_gbps = np.maximum(flow_gbps - old_gbps, 0.0).sum()
        offered_gbps, last = matrix_gbps[job.sites].sum(), installed
        class_gbps = sum(fit_routing(job, *each) for each in result.routings.items()).tolist()
        yield Measurement(label, cpu_s, offered_gbps, class_gbps, moved_gbps / offered_gbps)


def fit_routing(job: PlanningJob, router: int, routing: Routing) -> np.ndarray:
    """Return the Gbps of each class that the headend admits."""
    network, rate_gbps = job.budgeted_network, job.matrix_gbps[router]
    budget_gbps = routing.allowance.to_dense(len(job.capacity_gbps)) * job.capacity_gbps
    down_links = job.inputs.link_state.down_links
    policies = fit_policies(routing.policies, budget_gbps, rate_gbps, network, down_links)
    row = policies.policy_class[policies.paths.path_demand] * network.has_classes
    flow_gbps = policies.compute_path_flow(rate_gbps)
    return np.bincount(row, flow_gbps, CLASS_COUNT if network.has_classes else 1)


def predict_flows(installed: InstalledRoutings, job: PlanningJob) -> np.ndarray:
    rate_gbps = installed.select_rates(job.matrix_gbps)
    return installed.predict_flows(rate_gbps, installed.compute_budget(job.capacity_gbps))


def replay_bids(
    deployment: Deployment, slice_index: int, path: Path, evaluates_shares: bool
) -> Iterator[Measurement]:
    worker.load_kernels()
    config = BidderConfig(0, deployment.network, slice_index, deployment.share)
    solver, last = BidSolver(ClassPriority.NETWORK), None
    for label, job in read_jobs(path):
        traffic = job.traffic._replace(rate_gbps=job.traffic.rate_gbps.astype(float))
        start_s = time.process_time()
        result = solver.run_job(job._replace(config=config, traffic=traffic))
        cpu_s, solved = time.process_time() - start_s, solver._bidder._solved
        load_gbps = solved.bid[:-1].sum(axis=0) * traffic.capacity_gbps
        moved = np.maximum(load_gbps - (0 if last is None else last), 0).sum() / load_gbps.sum()
        last, class_gbps = load_gbps, solved.flows.carried_gbps[:-1].sum(axis=1).tolist()
        note = "request" * result.is_request
        if evaluates_shares:
            gbps = compute_slice_throughput(deployment, solved.share, solved.traffic)
            static_gbps = compute_slice_throughput(deployment, deployment.share, solved.traffic)
            worst = np.min(gbps[static_gbps > 0] / static_gbps[static_gbps > 0])
            note += f" shares carry {gbps.sum():.0f}; worst slice {worst:.2%} of static"
        yield Measurement(label, cpu_s, traffic.rate_gbps.sum(), class_gbps, moved, note)


def compute_slice_throughput(
    deployment: Deployment, share: np.ndarray, traffic: NetworkTraffic
) -> np.ndarray:
    """Return the most Gbps that each slice can carry inside its row of ``share``."""
    network, rate_gbps, gbps = deployment.network, traffic.rate_gbps.sum(axis=0), []
    for index, row in enumerate(share):
        source, target = np.nonzero(rate_gbps * (network.router_slice == index)[:, None])
        demands = Demands(source, target, rate_gbps[source, target])
        inputs = network.topology, row * traffic.capacity_gbps, demands, None, 3e-4
        gbps.append(maximize_throughput(*inputs, traffic.constraints).throughput_gbps)
    return np.array(gbps)


def replay_jobs(
    deployment: Deployment, path: Path, evaluates_shares: bool = False
) -> Iterator[Measurement]:
    kind, slice_index, *_ = path.name.split("-")
    if kind == "plan":
        return replay_plans(deployment, int(slice_index), path)
    return replay_bids(deployment, int(slice_index), path, evaluates_shares)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment_directory", type=Path)
    parser.add_argument("job_files", type=Path, nargs="+")
    parser.add_argument(
        "--evaluate-shares", action="store_true", help="solve each slice inside a bid's shares"
    )
    options = parser.parse_args()
    configure_malloc(Role.CONTROLLER)
    deployment = read_deployment(options.deployment_directory)
    print("file       job                CPU s   offered   carried  moved %  by class")
    for path in options.job_files:
        measurements = replay_jobs(deployment, path, options.evaluate_shares)
        for label, cpu_s, offered_gbps, class_gbps, moved, note in measurements:
            print(
                f"{path.name[:10]:10} {label:18} {cpu_s:5.3f} {offered_gbps:9.0f} "
                f"{sum(class_gbps):9.0f} {100 * moved:8.2f} ",
                *(f"{each:.0f}" for each in class_gbps),
                note,
                flush=True,
            )


if __name__ == "__main__":
    main()

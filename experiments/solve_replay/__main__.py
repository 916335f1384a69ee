"""Replay recorded jobs, and print the CPU time and the result of each.

    python -m experiments.solve_replay DEPLOYMENT_DIRECTORY JOB_FILE ...

A file comes from ``experiments.fault_costs --record-jobs`` or from ``solve_replay.episodes``.
A plan's Gbps are those that its headends are predicted to admit of its estimate, and `moved` is the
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
from geltrun.model.deployment import Deployment
from geltrun.model.node import Role
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import ClassPriority
from geltrun.node.entry import configure_malloc
from geltrun.solver.compiled_paths import match_paths
from geltrun.storage.deployment import read_deployment
from geltrun.te.installed_routings import InstalledRoutings
from geltrun.te.planner import Planner
from geltrun.te.shares import worker
from geltrun.te.shares.bidder import BidSolver
from geltrun.te.shares.jobs import BidderConfig


class Measurement(NamedTuple):
    label: str
    cpu_s: float
    offered_gbps: float
    class_gbps: list[float]  # carried
    moved_fraction: float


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
        row = installed.policy_class[installed.paths.path_demand] * network.has_classes
        offered_gbps, last = matrix_gbps[job.sites].sum(), installed
        class_gbps = np.bincount(row, flow_gbps).tolist()
        yield Measurement(label, cpu_s, offered_gbps, class_gbps, moved_gbps / offered_gbps)


def predict_flows(installed: InstalledRoutings, job: PlanningJob) -> np.ndarray:
    rate_gbps = installed.select_rates(job.matrix_gbps)
    return installed.predict_flows(rate_gbps, installed.compute_budget(job.capacity_gbps))


def replay_bids(deployment: Deployment, slice_index: int, path: Path) -> Iterator[Measurement]:
    worker.load_kernels()
    config = BidderConfig(0, deployment.network, slice_index, deployment.share)
    solver, last = BidSolver(ClassPriority.NETWORK), None
    for label, job in read_jobs(path):
        traffic = job.traffic._replace(rate_gbps=job.traffic.rate_gbps.astype(float))
        start_s = time.process_time()
        solver.run_job(job._replace(config=config, traffic=traffic))
        cpu_s, solved = time.process_time() - start_s, solver._bidder._solved
        load_gbps = solved.bid[:-1].sum(axis=0) * traffic.capacity_gbps
        moved = np.maximum(load_gbps - (0 if last is None else last), 0).sum() / load_gbps.sum()
        last, class_gbps = load_gbps, solved.flows.carried_gbps[:-1].sum(axis=1).tolist()
        yield Measurement(label, cpu_s, traffic.rate_gbps.sum(), class_gbps, moved)


def replay_jobs(deployment: Deployment, path: Path) -> Iterator[Measurement]:
    kind, slice_index, *_ = path.name.split("-")
    return (replay_plans if kind == "plan" else replay_bids)(deployment, int(slice_index), path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment_directory", type=Path)
    parser.add_argument("job_files", type=Path, nargs="+")
    options = parser.parse_args()
    configure_malloc(Role.CONTROLLER)
    deployment = read_deployment(options.deployment_directory)
    print("file       job                CPU s   offered   carried  moved %  by class")
    for path in options.job_files:
        for label, cpu_s, offered_gbps, class_gbps, moved in replay_jobs(deployment, path):
            print(
                f"{path.name[:10]:10} {label:18} {cpu_s:5.3f} {offered_gbps:9.0f} "
                f"{sum(class_gbps):9.0f} {100 * moved:8.2f} ",
                *(f"{each:.0f}" for each in class_gbps),
                flush=True,
            )


if __name__ == "__main__":
    main()

"""Checks that no loss of throughput outlasts its cause.

A seed's commands and faults run, with failures of the relays' solvers among them. Freezes and the
faults of controllers, disks and share messages then end. Drains, migrations and the failures of
links, routers and solvers remain as the final state.

convergence  A minute later, the cluster delivers at most one point of all traffic less than a fresh
             one in that state. The fresh one has the same stores, and all its processes are new.
"""

import random
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory

from checking.sequences.generator import SEEDS_PER_NETWORK, Step, build_network, draw_steps
from checking.sequences.sequence import (
    FAULT_ENDS,
    MAX_EXCESS_FRACTION,
    SAMPLE_INTERVAL_S,
    SETTLING_S,
    Findings,
    Sequence,
)

CONVERGENCE_S = 60.0
SAMPLE_COUNT = 3  # One measurement could fall between the two halves of a transfer of allowance.
LASTING_FAULTS = {"link", "router", "solver"}


def check_convergence(seed: int, steps: list[Step] | None = None) -> Findings:
    """``steps`` replace those of the seed."""
    with TemporaryDirectory(prefix="geltrun-convergence-") as directory:
        sequence = ConvergenceSequence(seed, Path(directory), steps or _draw_steps(seed))
        sequence.check_convergence()
        return sequence.findings


def _draw_steps(seed: int) -> list[Step]:
    topology = build_network(seed // SEEDS_PER_NETWORK).scenario.topology
    steps, generator = draw_steps(seed, topology), random.Random(f"solvers-{seed}")
    if generator.random() < 0.5:
        slice_index, start_index = generator.randrange(2), generator.randrange(len(steps))
        steps.insert(start_index, Step("fail_solver", "slice", slice_index))
        if generator.random() < 0.5:
            end_index = generator.randint(start_index + 1, len(steps))
            steps.insert(end_index, Step("repair_solver", "slice", slice_index))
    return steps


class ConvergenceSequence(Sequence):
    def check_convergence(self) -> None:
        for step in self.steps:
            self._trace_step(step)
            self._run_until(self._now_s + (step.delay_s or SETTLING_S))
        for subject, target in sorted(self._faults):
            if subject not in LASTING_FAULTS:
                self._trace_step(Step(FAULT_ENDS[subject], subject, target))
        for kind, target in sorted(self.oracle.attempted_steps):
            if kind == "slice":
                self._trace_step(Step("unfreeze", kind, target))
        delivered_gbps = self._measure_converged()
        self._restart_processes()
        fresh_gbps, offered_gbps = self._measure_converged(), self.oracle.offered.total_gbps
        self.findings.counts["final states with a loss"] += fresh_gbps < 0.99 * offered_gbps
        detail = (
            f"{delivered_gbps:.4g} of {offered_gbps:.4g} Gbps are delivered, "
            f"and {fresh_gbps:.4g} by a fresh cluster"
        )
        self.findings.trace.append(detail)
        if fresh_gbps - delivered_gbps > MAX_EXCESS_FRACTION * offered_gbps:
            self._record_violation("convergence", detail)

    def _trace_step(self, step: Step) -> None:
        result = self._apply_step(step)
        outcome = f": {result.outcome}" if result else ""
        self.findings.trace.append(f"{step}, until {self._now_s:.2f} s{outcome}")

    def _measure_converged(self) -> float:
        start_s, samples_gbps = self._now_s + CONVERGENCE_S, []
        for index in range(SAMPLE_COUNT):
            self._run_until(start_s + index * SAMPLE_INTERVAL_S)
            samples_gbps.append(self.oracle.measure_delivery().total_gbps)
        return fmean(samples_gbps)

    def _restart_processes(self) -> None:
        cluster, routers = self.cluster, list(self.cluster.routers)
        controllers = [each for processes in cluster.controllers.values() for each in processes]
        for controller in controllers:
            cluster.stop_controller(controller)
        for router in routers:
            cluster.stop_router(router)
        for router in routers:
            cluster.start_router(router)
        for controller in controllers:
            cluster.start_controller(controller.machine)

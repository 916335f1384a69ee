"""Runs the steps of one seed, and checks each command.

in force    From its confirmation until the start of its reversal, the traffic obeys each command.
            Once nothing is broken or frozen, a router without a drain takes traffic.
prediction  Once the cluster has settled, an accepted command has lost at most one point of all
            traffic more than it predicted, and no interactive traffic beyond its prediction. The
            reference is a replay of the seed without that command. One that prints no prediction,
            such as ``undrain``, counts as predicting no loss.
refusal     Each refused command is forced in a copy of the process, and counted if it then loses
            nothing. Beside faults or freezes, the loss is also measured once those have ended.
"""

import os
import pickle
import shutil
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp
from typing import NamedTuple, TypeVar

from checking.sequences.cluster import CommandedCluster
from checking.sequences.generator import (
    COMMANDS,
    CYCLE_S,
    SEEDS_PER_NETWORK,
    Step,
    build_network,
    draw_steps,
)
from checking.sequences.oracle import Delivery, Oracle
from geltrun import api
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.result import (
    CommandFailedError,
    CommandRefusedError,
    CommandResult,
    Outcome,
    PredictedLoss,
)
from geltrun.storage.deployment import write_deployment

SETTLING_S = 30.0
SHARE_EXPIRY_S = 90.0  # after which the loans of a slice without share messages have ended
SAMPLE_INTERVAL_S = 6.0
REPAIR_S = 2.0  # A load may exceed a capacity in the first second after a failure.
DRAIN_TIMEOUT_S = 10.0
MIGRATION_TIMEOUT_S = 30.0
MAX_EXCESS_FRACTION = 0.01  # of all traffic
# Rate limits and weights are rounded, so a smaller fraction of the offered traffic is no loss.
MIN_LOSS_FRACTION = 1e-3
FAULT_ENDS = {
    "link": "repair_link",
    "router": "start_router",
    "controller": "start_controller",
    "disk": "free_disk",
    "shares": "unblock_shares",
    "solver": "repair_solver",
}

Result = TypeVar("Result")


class Violation(NamedTuple):
    seed: int
    step_index: int
    kind: str
    detail: str


@dataclass
class Findings:
    counts: Counter[str] = field(default_factory=Counter)
    violations: list[Violation] = field(default_factory=list)
    harmless_refusals: list[Violation] = field(default_factory=list)
    trace: list[str] = field(default_factory=list)


def run_sequence(
    seed: int, steps: list[Step] | None = None, forces_refusals: bool = True
) -> Findings:
    """``steps`` replace those of the seed. ``forces_refusals`` changes no violation."""
    with TemporaryDirectory(prefix="geltrun-sequence-") as directory:
        sequence = Sequence(seed, Path(directory), steps)
        for index in range(len(sequence.steps)):
            sequence.check_step(index, forces_refusals)
        return sequence.findings


class Sequence:
    def __init__(self, seed: int, directory: Path, steps: list[Step] | None = None) -> None:
        self._seed, self._directory = seed, Path(mkdtemp(dir=directory))
        self._network = network = build_network(seed // SEEDS_PER_NETWORK)
        self.steps = steps or draw_steps(seed, network.scenario.topology)
        mode = ShareMode.STATIC if seed % SEEDS_PER_NETWORK < 2 else ShareMode.DYNAMIC
        settings = ClusterSettings(cycle_s=CYCLE_S, interval_s=CYCLE_S, share_mode=mode)
        scenario, root = replace(network.scenario, seed=seed), self._directory / "cluster"
        self.cluster = CommandedCluster(scenario, network.deployments[0], settings, root)
        self.oracle = Oracle(network, self.cluster)
        self.findings = Findings()
        self._faults: set[tuple[str, int]] = set()
        self._settled_at_s = SETTLING_S
        self._failure_at_s = 0.0
        self._step_index, self._is_checking = 0, False
        self._settle_cluster()

    def check_step(self, index: int, forces_refusals: bool = True) -> None:
        step, self._step_index, self._is_checking = self.steps[index], index, True
        is_settled = self._now_s >= self._settled_at_s
        before = self.oracle.measure_delivery() if is_settled else None
        result = self._apply_step(step)
        self.findings.trace.append(f"{index}: {step}, until {self._now_s:.2f} s")
        if result:
            lines = filter(None, (*result.messages, result.error))
            self.findings.trace += [f"    {line}" for line in lines]
            self.findings.counts.update([f"{step.action} {result.outcome}", result.outcome])
            if result.outcome is Outcome.COMPLETED:
                self._check_traffic()
        if result and result.outcome is Outcome.REFUSED:
            if forces_refusals:
                self._check_refusal(step, result, before)
        elif result:
            measure = self._measure_settled
            end_s, after = measure() if step.delay_s is None else self._call_in_copy(measure)
            self._check_prediction(result.predicted_loss, before, after, end_s)
        self._wait_after(step)
        self.findings.trace.append(f"    {self.oracle.measure_delivery()} at {self._now_s:.2f} s")

    @property
    def _now_s(self) -> float:
        return self.cluster.scheduler.now_s

    def _check_prediction(
        self, loss: PredictedLoss | None, before: Delivery | None, after: Delivery, end_s: float
    ) -> None:
        offered, predicted = self.oracle.offered, loss or PredictedLoss(0.0, 0.0, 0.0)
        limit = Delivery(
            predicted.lost_gbps + MAX_EXCESS_FRACTION * offered.total_gbps,
            predicted.lost_interactive_gbps + MIN_LOSS_FRACTION * offered.interactive_gbps,
        )
        lost = self._compute_loss(before, after, end_s, limit)
        step = self.steps[self._step_index]
        for name, lost_gbps, max_gbps, offered_gbps in zip(
            ("loss", "interactive_loss"), lost, limit, offered, strict=True
        ):
            if lost_gbps > max_gbps:
                detail = f"{step} lost {lost_gbps:.4g} of {offered_gbps:.4g} Gbps; predicted {loss}"
                self._record_violation(f"{name} by {step.action}", detail)

    def _check_refusal(self, step: Step, refusal: CommandResult, before: Delivery | None) -> None:
        """A refusal is also right if the loss would begin once the faults have ended."""

        def measure_without_faults() -> Delivery:
            for subject, target in sorted(self._faults):
                self._apply_step(Step(FAULT_ENDS[subject], subject, target))
            for kind, target in sorted(self.oracle.attempted_steps - {(step.kind, step.target)}):
                if kind == "slice":
                    self._apply_step(Step("unfreeze", kind, target))
            return self._measure_settled()[1]

        def classify_refusal() -> str:
            _, reference = (0, before) if before else self._call_in_copy(self._measure_settled)
            is_intact, limit = self._is_intact, self.oracle.offered.scale(MIN_LOSS_FRACTION)
            if not reference.subtract(measure_forced(self._measure_settled)[1]).is_within(limit):
                return "refusal of a loss"
            if is_intact:
                return "harmless refusal, without faults"
            reference = self._call_in_copy(measure_without_faults)
            is_harmless = reference.subtract(measure_forced(measure_without_faults)).is_within(
                limit
            )
            return "harmless refusal, " + ("beside faults" if is_harmless else "until faults end")

        def measure_forced(measure: Callable[[], Result]) -> Result:
            def force_command() -> Result:
                self._apply_step(step, force=True)
                self._postpone_settling(SETTLING_S)
                self._settle_cluster()
                return measure()

            return self._call_in_copy(force_command)

        # The others are steps out of order, and deployments that would reverse a confirmed change.
        is_guarded = "--force to do it anyway" in (refusal.error or "")
        kind = classify_refusal() if is_guarded else "refusal for another reason than loss"
        self.findings.counts[kind] += 1
        self.findings.trace.append(f"    {kind}")
        if kind.startswith("harmless"):
            detail = f"{step}: {refusal.error}"
            self.findings.harmless_refusals.append(
                Violation(self._seed, self._step_index, kind, detail)
            )

    def _compute_loss(
        self, before: Delivery | None, after: Delivery, end_s: float, limit: Delivery
    ) -> Delivery:
        """Replay the seed only if the loss against a cheaper reference exceeds ``limit``."""
        if (lost := (before or self.oracle.offered).subtract(after)).is_within(limit):
            return lost
        replay = Sequence(self._seed, self._directory, self.steps)
        for step in self.steps[: self._step_index]:
            replay._apply_step(step)
            replay._wait_after(step)
        replay._run_until(end_s)
        return replay.oracle.measure_delivery().subtract(after)

    def _call_in_copy(self, function: Callable[[], Result]) -> Result:
        """Call ``function`` in a forked process, which has its own cluster directory."""
        reader, writer = os.pipe()
        if not (process_id := os.fork()):
            try:
                root = Path(mkdtemp(dir=self._directory), "cluster")
                self.cluster.root = shutil.copytree(self.cluster.root, root)
                self._is_checking = False
                os.write(writer, pickle.dumps(function()))
            except BaseException:  # noqa: BLE001 (the parent fails on the empty pipe)
                traceback.print_exc()
            finally:
                os._exit(0)
        os.close(writer)
        with os.fdopen(reader, "rb") as file:
            content = file.read()
        os.waitpid(process_id, 0)
        return pickle.loads(content)

    @property
    def _is_intact(self) -> bool:
        return not self._faults and all(kind != "slice" for kind, _ in self.oracle.attempted_steps)

    def _measure_settled(self) -> tuple[float, Delivery]:
        self._settle_cluster()
        return self._now_s, self.oracle.measure_delivery()

    def _wait_after(self, step: Step) -> None:
        if step.delay_s is not None:
            self._run_until(self._now_s + step.delay_s)
            return
        self._settle_cluster()
        if self._is_checking and self._is_intact and (routers := self.oracle.find_idle_routers()):
            self._record_violation("undrain", f"routers {routers} get no traffic")

    def _settle_cluster(self) -> None:
        self._run_until(self._settled_at_s)
        self.oracle.record_frozen_paths()

    def _run_until(self, end_s: float) -> None:
        while self._now_s < end_s:
            self.cluster.scheduler.run_until(min(self._now_s + SAMPLE_INTERVAL_S, end_s))
            self._check_traffic()

    def _check_traffic(self) -> None:
        if self._is_checking and self._now_s >= self._failure_at_s + REPAIR_S:
            for kind, detail in self.oracle.find_violations():
                self._record_violation(kind, f"at {self._now_s:.2f} s, {detail}")

    def _record_violation(self, kind: str, detail: str) -> None:
        """Keep the first of each kind."""
        if all(each.kind != kind for each in self.findings.violations):
            self.findings.violations.append(Violation(self._seed, self._step_index, kind, detail))
            self.findings.trace.append(f"    VIOLATION {kind}: {detail}")

    def _apply_step(self, step: Step, force: bool = False) -> CommandResult | None:
        if step.action not in COMMANDS:
            self._postpone_settling(self._apply_fault(step))
            return None
        self.oracle.record_start(step)
        with self.cluster.connect_operator():
            try:
                result = self._build_command(step)(**{"force": True} if force else {})
            except (CommandRefusedError, CommandFailedError) as error:
                result = error.result
        if result.outcome is not Outcome.REFUSED:
            self.oracle.record_end(step, result.outcome is Outcome.COMPLETED)
            self._postpone_settling(SETTLING_S)
        return result

    def _postpone_settling(self, delay_s: float) -> None:
        self._settled_at_s = max(self._settled_at_s, self._now_s + delay_s)

    def _build_command(self, step: Step) -> Callable[..., CommandResult]:
        root, name = self.cluster.root, f"{step.kind}-{step.target}"
        match step.action:
            case "drain" | "undrain":
                function = api.drain_equipment if step.action == "drain" else api.undrain_equipment
                name = f"r{step.target}" if step.kind == "router" else name
                return partial(
                    function, root, timeout_s=DRAIN_TIMEOUT_S, **{f"{step.kind}s": [name]}
                )
            case "freeze":
                return partial(api.freeze_slice, root, step.target)
            case "unfreeze":
                return partial(api.unfreeze_slice, root, step.target)
            case "resize":
                command = partial(api.resize_circuit, root, name, capacity_gbps=step.capacity_gbps)
            case "retire":
                command = partial(api.retire_circuit, root, name)
            case _:
                first, target = (self._network.deployments[each] for each in (0, step.target))
                write_deployment(target, directory := root.with_name("new"), first.deployment_id)
                command = partial(api.run_migration_step, root, step.kind, directory)
        return partial(command, timeout_s=MIGRATION_TIMEOUT_S)

    def _apply_fault(self, step: Step) -> float:
        """Start or end a fault, and return the seconds until the cluster has settled."""
        cluster, target = self.cluster, step.target
        verb, subject = step.action.split("_")
        is_active = step.action != FAULT_ENDS[subject]
        if is_active == ((subject, target) in self._faults):
            return 0.0
        self._faults ^= {(subject, target)}
        router, lease_s = NodeId(Role.ROUTER, target), LEASE_CYCLES * CYCLE_S
        if is_active and subject in ("link", "router"):
            self._failure_at_s = self._now_s
        match subject:
            case "link":
                cluster.link_layer.set_link_failure(target, is_active)
            case "router" if is_active:
                cluster.stop_router(target)
                if verb == "erase":
                    cluster.machines[router].record = None
                    self.oracle.record_disk_loss(target)
            case "router":
                cluster.start_router(target)
                return SETTLING_S + lease_s * (cluster.machines[router].record is None)
            case "controller" if is_active:
                cluster.stop_controller(*cluster.controllers[target])
                return SETTLING_S + lease_s
            case "controller":
                cluster.start_controller(cluster.machines[NodeId(Role.CONTROLLER, target)])
            case "disk":
                cluster.environment.full_disks ^= {router}
                return SETTLING_S + lease_s * is_active
            case "shares" if cluster.share_network:
                cluster.share_network.slice_faults[target] ^= {FaultKind.SHARE_OUTAGE}
                return SHARE_EXPIRY_S
            case "solver":
                cluster.failed_solver_slices ^= {target}
                return SHARE_EXPIRY_S
        return SETTLING_S

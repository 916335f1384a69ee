"""Evaluate a run from its directory alone, in the same way for processes and for a simulation.

A first pass condenses each log into the history, whose frequent events go to temporary files. A
second pass streams the policies, with one range of cycles for each worker. Both run in parallel.
"""

import dataclasses
import functools
import math
import tempfile
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar

import joblib
import numpy as np
import psutil

from geltrun.lab.evaluation.changes import find_positions
from geltrun.lab.evaluation.checks import Checks
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.cycle_range import CycleRange, RangeResult
from geltrun.lab.evaluation.network_events import list_timeline_cycles, measure_events
from geltrun.lab.evaluation.schema import Report
from geltrun.lab.evaluation.summary import RunSummary
from geltrun.lab.verification.isolation import Deliveries, References, are_simulated
from geltrun.lab.verification.traffic import MIN_THROUGHPUT_VS_CENTRAL
from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.ingress import find_local_pairs
from geltrun.model.limits import check_count
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario, TelemetryModel
from geltrun.model.topology import Topology
from geltrun.ops.formats.scenario import read_scenario
from geltrun.ops.formats.table import write_table
from geltrun.ops.history.driver_traffic import add_unmeasured_periods, apply_driver_traffic
from geltrun.ops.history.faults import CONTROLLER_FAULTS
from geltrun.ops.history.history import History
from geltrun.ops.history.node_logs import (
    DrainUse,
    NodeLog,
    NodeLogs,
    summarize_router_log,
)
from geltrun.ops.history.numbering import Numbering, find_largest_network, renumber_networks
from geltrun.ops.history.pinned_logs import pin_log_segments
from geltrun.ops.history.reading import (
    get_read_time,
    list_log_paths,
    list_used_deployments,
    read_history_events,
)
from geltrun.ops.history.spilled_log import SpilledLog
from geltrun.ops.history.stale_traffic import list_stale_traffic
from geltrun.solver.paths import compute_distances
from geltrun.storage.deployment import read_deployment, read_manifest, read_network
from geltrun.storage.run_directory import RunDirectory, read_json, write_json
from geltrun.te.parallel import create_parallel
from geltrun.te.progress import ProgressBar

# The baselines start cold this often, so their warm starts do not depend on the number of workers.
COLD_START_COUNT = 48
# A worker's start costs as much as a replay of this many pairs times cycles.
WORKER_START_PAIR_CYCLES = 250_000
# Below this many pairs times cycles, starting workers costs more than it saves.
MIN_PARALLEL_PAIR_CYCLES = 50_000
CYCLE_OVERHEAD_PAIRS = 1000
# Faults fill the logs with changes. A replay of so many bytes costs as much as one pair's cycle.
LOG_BYTES_PER_PAIR_CYCLE = 16
WORKER_BASE_BYTES = 300 << 20
WORKER_BYTES_PER_PAIR = 6000

Result = TypeVar("Result")


@dataclass(frozen=True)
class EvaluationOptions:
    has_baselines: bool = True  # without them, the keys that compare with them are null
    breakdown_cycle_count: int = 12  # evenly spaced cycles whose loss is attributed to causes
    reference: RunDirectory | None = None  # default: the run's own, if it has one
    worker_count: int | None = None  # default: as many as the cores and the free memory allow
    # The figures that no verdict needs, such as the central baseline of a cycle that loses under 5%
    has_statistics: bool = True


DEFAULT_OPTIONS = EvaluationOptions()


def evaluate_run(
    run_directory: RunDirectory, write_trace: bool, options: EvaluationOptions = DEFAULT_OPTIONS
) -> Report:
    """Write ``report.json``, ``slices.csv`` and, if ``write_trace``, the trace."""
    report = compute_report(run_directory, write_trace, options)
    write_slices(read_network(run_directory.deployment_directory), run_directory)
    write_json(report, run_directory.report_path)
    return report


def write_slices(network: Network, run_directory: RunDirectory) -> None:
    topology, site_slice = network.topology, np.zeros(network.topology.site_count, int)
    site_slice[topology.router_site] = network.router_slice
    columns = {"site": topology.site_names, "slice": site_slice.tolist()}
    write_table(run_directory.slice_list_path, columns)


def compute_report(
    run_directory: RunDirectory, write_trace: bool, options: EvaluationOptions
) -> Report:
    with _open_evaluation(run_directory, options) as (evaluation, directory, history):
        return _build_report(evaluation, directory, history, write_trace)


def _build_report(
    evaluation: "_Evaluation", run_directory: RunDirectory, history: History, write_trace: bool
) -> Report:
    scenario = evaluation.scenario
    if (cycle_count := history.manifest.cycle_count) < 1:
        raise InputError("the run was stopped before the end of cycle 0")
    result = evaluation.evaluate_cycles(run_directory, history, range(cycle_count), write_trace)
    references = evaluation.read_references(run_directory, history, result)
    cycles = list(result.cycles.values())
    if later := history.later_cycles:
        later_result = evaluation.evaluate_cycles(run_directory, history, later)
        cycles += later_result.cycles.values()
        result.policy_findings |= later_result.policy_findings
        result.silent_slices |= later_result.silent_slices
        result.peak_utilization = np.maximum(result.peak_utilization, later_result.peak_utilization)
    mean_gbps = scenario.compute_mean_rates(0, 0.0, cycle_count * scenario.cycle_s)
    end_s = history.manifest.settings.get_cycle_start(cycle_count)
    context = RunContext.from_history(history, evaluation.deployments.share)
    return RunSummary(
        evaluation.deployments.first_id,
        history,
        Checks.from_cycles(
            history, references, cycles, result.policy_findings, result.silent_slices
        ),
        result,
        measure_events(context, end_s, result.timelines),
        mean_demands=scenario.traffic.build_demands(mean_gbps),
        pairs=scenario.ingress_pairs,
        pair_latency_ms=evaluation.pair_latency_ms,
    ).build_report()


def check_period(
    run_directory: RunDirectory, options: EvaluationOptions, since_s: float, until_s: float
) -> Checks:
    """Evaluate only the cycles that overlap the period."""
    with _open_evaluation(run_directory, options) as (evaluation, directory, history):
        get_start = history.manifest.settings.get_cycle_start
        cycles = [
            cycle
            for cycle in history.logged_cycles
            if get_start(cycle) < until_s and since_s < get_start(cycle + 1)
        ]
        result = evaluation.evaluate_cycles(directory, history, cycles)
        references = evaluation.read_references(directory, history, result)
        summaries, findings = list(result.cycles.values()), result.policy_findings
        checks = Checks.from_cycles(history, references, summaries, findings, result.silent_slices)
    if any(result.is_central_bounded.values()):
        verdict = checks.promises["throughput"]
        detail = f"{verdict.detail}; ratios above {MIN_THROUGHPUT_VS_CENTRAL:.0%} are lower bounds"
        checks.promises["throughput"] = dataclasses.replace(verdict, detail=detail)
    return checks


def check_run(run_directory: RunDirectory, options: EvaluationOptions) -> Checks:
    """Return the verdicts of the report."""
    options = dataclasses.replace(options, breakdown_cycle_count=0, has_statistics=False)
    return check_period(run_directory, options, -math.inf, math.inf)


def choose_worker_count(pair_count: int, cycle_count: int, log_pair_cycles: int = 0) -> int:
    """Return how many workers fit the cores and the free memory."""
    if (
        pair_count + CYCLE_OVERHEAD_PAIRS
    ) * cycle_count < MIN_PARALLEL_PAIR_CYCLES and log_pair_cycles < 2 * WORKER_START_PAIR_CYCLES:
        return 1
    worker_bytes = WORKER_BASE_BYTES + WORKER_BYTES_PER_PAIR * pair_count
    fitting_count = max(psutil.virtual_memory().available // worker_bytes, 1)
    return min(int(joblib.cpu_count()), cycle_count, fitting_count)


@contextmanager
def _open_evaluation(
    directory: RunDirectory, options: EvaluationOptions
) -> Iterator[tuple["_Evaluation", RunDirectory, History]]:
    """Also yield the directory through which to read the logs again, and their history."""
    # A reused worker process keeps the working directory in which it started.
    directory = RunDirectory(directory.root.absolute())
    cycle_count = directory.read_manifest().cycle_count
    if read_json(directory.manifest_path, dict)["settings"].get("has_scavenger_class"):
        raise InputError(
            f"{directory.manifest_path} sets has_scavenger_class, whose traffic only version "
            "0.2 can evaluate; set it to false to evaluate the other traffic alone"
        )
    with tempfile.TemporaryDirectory(prefix="geltrun-history-") as name:
        evaluation = _build_evaluation(directory, options, cycle_count, Path(name))
        read_at_s = get_read_time(directory)
        with pin_log_segments(directory, Path(name, "logs")) as pinned:
            history = evaluation.read_history(pinned, read_at_s)
            scenario = apply_driver_traffic(evaluation.scenario, history, pinned, Path(name))
            yield dataclasses.replace(evaluation, scenario=scenario), pinned, history


def _build_evaluation(
    directory: RunDirectory, options: EvaluationOptions, cycle_count: int, spill_directory: Path
) -> "_Evaluation":
    scenario = read_scenario(directory.scenario_directory, spill_directory)
    deployments = _Deployments.from_directory(directory)
    check_count(directory.manifest_path, "cycles", cycle_count, 1, scenario.cycle_count)
    if not scenario.topology.is_same_network(deployments.first_network.topology):
        raise InputError(f"the scenario and deployment in {directory.root} differ in topology")
    if (topology := find_largest_network(deployments.networks).topology).has_routers:
        scenario = dataclasses.replace(scenario, topology=topology)  # with any added router
    pair_count = len(scenario.ingress_pairs.source)
    log_pair_cycles = _sum_log_bytes(directory) // LOG_BYTES_PER_PAIR_CYCLE
    worker_count = options.worker_count or choose_worker_count(
        pair_count, cycle_count, log_pair_cycles
    )
    if not options.has_statistics:
        pair_cycles = pair_count * cycle_count + log_pair_cycles
        worker_count = min(worker_count, pair_cycles // WORKER_START_PAIR_CYCLES or 1)
    if options.reference is None and directory.reference.manifest_path.exists():
        options = dataclasses.replace(options, reference=directory.reference)
    return _Evaluation(scenario, deployments, options, worker_count, spill_directory)


def _sum_log_bytes(directory: RunDirectory) -> int:
    byte_count = 0
    for path in directory.log_directory.glob("*.events*"):
        with suppress(OSError):  # A running node deletes its old segments.
            byte_count += path.stat().st_size
    return byte_count


class _Deployments(NamedTuple):
    """What an evaluation keeps of a run's first deployment and the targets of its migrations."""

    first_id: str
    first_network: Network
    networks: dict[str, Network]  # by ID
    first_share: FloatArray  # [slice, arc], with 0 on the arcs that later deployments add
    share: FloatArray  # [slice, arc], the largest
    safe_digests: dict[int, set[str]]  # by router, of its safe plans' paths
    numbering: Numbering  # of ``share``; ``networks`` have their own indexes

    @classmethod
    def from_directory(cls, directory: RunDirectory) -> "_Deployments":
        networks, shares, safe_digests = {}, {}, defaultdict(set)
        for each in map(read_deployment, list_used_deployments(directory)):
            networks[each.deployment_id] = each.network
            shares[each.deployment_id] = each.share
            for router, routing in enumerate(each.safe_routings):
                safe_digests[router].add(compute_digest(routing.policies.paths))
        _, numbering = renumber_networks(networks)
        run_shares = [numbering.renumber_arcs(name, share) for name, share in shares.items()]
        arc_count = max(share.shape[1] for share in run_shares)
        run_shares = [resize_with_zeros(share, arc_count) for share in run_shares]
        first, max_share = next(iter(networks.items())), np.max(run_shares, axis=0)
        return cls(*first, networks, run_shares[0], max_share, safe_digests, numbering)


@dataclass(frozen=True, eq=False)
class _Evaluation:
    scenario: Scenario
    deployments: _Deployments
    options: EvaluationOptions
    worker_count: int
    spill_directory: Path

    @functools.cached_property
    def pair_latency_ms(self) -> FloatArray:
        """[pair], of the lowest-latency path; inf if the pair is unservable."""
        traffic, topology = (
            self.scenario.ingress_pairs,
            find_largest_network(self.deployments.networks).topology,
        )
        latency_ms = np.where(topology.compute_arc_capacity() > 0, topology.arc_latency_ms, np.inf)
        latency_ms = compute_distances(topology, latency_ms, traffic.source, traffic.target)
        return np.where(find_local_pairs(traffic, topology), np.inf, latency_ms)

    def read_history(self, directory: RunDirectory, read_at_s: float | None = None) -> History:
        manifest, read_at_s = directory.read_manifest(), read_at_s or get_read_time(directory)
        topology = find_largest_network(self.deployments.networks).topology
        paths = list_log_paths(directory, self.deployments.first_network)
        routers = {
            str(NodeId(Role.ROUTER, router)): router for router in range(topology.router_count)
        }
        spill_directory, jobs = Path(tempfile.mkdtemp(dir=self.spill_directory)), []
        for path in paths:
            job = functools.partial(_read_log, path, spill_directory)
            if (router := routers.get(path.stem)) is not None:
                safe_digests = self.deployments.safe_digests[router]
                has_digests = self.options.reference is not None
                arguments = topology, router, safe_digests, has_digests, self.deployments.numbering
                job = functools.partial(_read_router_log, path, spill_directory, *arguments)
            jobs.append(job)
        logs = self._run_jobs(jobs, "Reading logs")
        by_writer = {path.stem: log for path, log in zip(paths, logs, strict=True)}
        history = History.from_logs(
            self.deployments.networks,
            manifest,
            NodeLogs(by_writer),
            self.scenario.faults,
            read_at_s,
        )
        return add_unmeasured_periods(history, directory)

    def read_references(
        self, run_directory: RunDirectory, history: History, result: RangeResult
    ) -> References:
        fault_free, cycles = self._read_fault_free(history), list(result.cycles)
        static_deliveries, fault_free_deliveries = {}, {}
        if (directory := run_directory.static_reference).manifest_path.exists():
            static = self.read_history(directory)
            static_deliveries = self._compute_deliveries(directory, static, cycles)
        if self.options.reference and fault_free and not are_simulated(history, fault_free):
            arguments = self.options.reference, fault_free, cycles
            fault_free_deliveries = self._compute_deliveries(*arguments)
        return References(fault_free, result.deliveries, static_deliveries, fault_free_deliveries)

    def _compute_deliveries(
        self, directory: RunDirectory, history: History, cycles: Sequence[int]
    ) -> dict[int, Deliveries]:
        options = EvaluationOptions(has_baselines=False, has_statistics=False)
        evaluation = dataclasses.replace(self, options=options)
        return evaluation.evaluate_cycles(directory, history, cycles).deliveries

    def _read_fault_free(self, history: History) -> History | None:
        if (directory := self.options.reference) is None:
            return None
        if directory.deployment_directory.exists():
            found_id = read_manifest(directory.deployment_directory).deployment_id
            if found_id != (expected_id := self.deployments.first_id):
                raise InputError(
                    f"{directory.root} has deployment {found_id}, expected {expected_id}"
                )
        reference = self.read_history(directory)
        if reference.manifest.cycle_count < history.manifest.cycle_count:
            raise InputError(
                f"{directory.root} has fewer than {history.manifest.cycle_count} cycles"
            )
        if any(fault.kind in CONTROLLER_FAULTS for fault in reference.faults):
            raise InputError(f"{directory.root} is not a reference run: it has a controller fault")
        return reference

    def evaluate_cycles(
        self,
        directory: RunDirectory,
        history: History,
        selected_cycles: Sequence[int],
        has_trace: bool = False,
    ) -> RangeResult:
        if not selected_cycles:
            raise InputError(f"the logs in {directory.log_directory} cover no cycle to evaluate")
        traffic, cycle_count = self.scenario.traffic, len(selected_cycles)
        context = RunContext.from_history(history, self.deployments.share)
        if has_trace:
            directory.trace_directory.mkdir(exist_ok=True)
        sample_count = min(self.options.breakdown_cycle_count, cycle_count)
        breakdown_cycles = {
            (2 * i + 1) * cycle_count // (2 * sample_count) for i in range(sample_count)
        }
        row_count = self.scenario.rows_per_cycle
        warm_length = math.ceil(cycle_count / COLD_START_COUNT)
        # Each range scans the logs from their start, so fewer cost less. But faults make some slow.
        range_count = 2 * self.worker_count - 1
        length = math.ceil(cycle_count / (range_count * warm_length)) * warm_length
        ranges = _split_into_ranges(selected_cycles, length)
        positions = [list(find_positions(history, router, ranges)) for router in history.states]
        timeline_cycles = list_timeline_cycles(context, history.end_s)
        stale_traffic = [
            each
            for router in history.states
            for each in list_stale_traffic(self.scenario, history, router)
        ]
        jobs, get_start = [], context.settings.get_cycle_start
        for index, cycles in enumerate(ranges):
            first_row = min(max(cycles.start * row_count - 1, 0), traffic.row_count - 1)
            rate_gbps = traffic.rate_gbps[first_row : cycles.stop * row_count]
            cycle_range = CycleRange(
                directory,
                context,
                cycles,
                dataclasses.replace(traffic, rate_gbps=rate_gbps),
                self.scenario.ingress_pairs,
                self.deployments.first_share,
                first_row,
                row_count,
                self.pair_latency_ms,
                [router_positions[index] for router_positions in positions],
                breakdown_cycles,
                timeline_cycles,
                warm_length,
                has_baselines=self.options.has_baselines,
                has_trace=has_trace,
                has_statistics=self.options.has_statistics,
                has_measurements=not history.manifest.is_simulated,
                has_telemetry_lag=self.scenario.telemetry.model is TelemetryModel.COUNTERS,
                stale_traffic=stale_traffic,
                silent_slices={c: history.list_silent_slices(get_start(c + 1)) for c in cycles},
            )
            jobs.append(cycle_range.evaluate_cycles)
        costs = [len(context.list_change_times(*map(get_start, (r.start, r.stop)))) for r in ranges]
        order = sorted(range(len(jobs)), key=lambda index: -costs[index])
        results = self._run_jobs([jobs[index] for index in order], "Evaluating cycles")
        by_index = dict(zip(order, results, strict=True))
        return functools.reduce(RangeResult.add_result, map(by_index.pop, range(len(jobs))))

    def _run_jobs(self, jobs: Sequence[Callable[[], Result]], description: str) -> Iterator[Result]:
        parallel = create_parallel(self.worker_count, return_as="generator")
        # joblib warns when it replaces a worker whose memory has grown, which loses no job.
        warnings.filterwarnings("ignore", "A worker stopped while some jobs", UserWarning)
        results = parallel(joblib.delayed(job)() for job in jobs)
        yield from ProgressBar(results, description, len(jobs), leave=False, delay=3, mininterval=1)


def _split_into_ranges(cycles: Sequence[int], max_length: int) -> list[range]:
    ranges: list[range] = []
    for cycle in cycles:
        is_next = ranges and ranges[-1].stop == cycle and len(ranges[-1]) < max_length
        ranges.append(range(ranges.pop().start if is_next else cycle, cycle + 1))
    return ranges


def _read_log(path: Path, spill_directory: Path) -> NodeLog:
    return SpilledLog(
        NodeLog.from_records(list(read_history_events(path))), spill_directory / path.name
    )


def _read_router_log(
    path: Path,
    spill_directory: Path,
    topology: Topology,
    router: int,
    safe_digests: set[str],
    has_digests: bool,
    numbering: Numbering,
) -> NodeLog:
    def summarize_log(has_refit_arrays: bool) -> NodeLog:
        events = read_history_events(path, has_refit_arrays=has_refit_arrays)
        return summarize_router_log(events, topology, router, safe_digests, has_digests, numbering)

    try:
        log = summarize_log(has_refit_arrays=has_digests)
        if log.event_counts[DrainUse] and not has_digests:
            log = summarize_log(has_refit_arrays=True)
        return SpilledLog(log, spill_directory / path.name)
    except IndexError as error:
        raise InputError(f"{path} has policies for another topology: {error}") from error

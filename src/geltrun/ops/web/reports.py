"""The keys of ``report.json`` that the page displays, and whether two runs are comparable."""

from dataclasses import dataclass, field
from typing import Any

from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.model.settings import Mode
from geltrun.ops.formats.scenario import read_scenario
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.storage.run_directory import RunDirectory, read_json


@dataclass(frozen=True)
class PromiseRow:
    status: str  # a verdict of a report; "ok", "attention" or "unknown" for a sample
    detail: str


@dataclass(frozen=True)
class CycleFigures:
    cycle: float  # a sample of a running cluster lies inside a cycle
    offered_gbps: float | None
    delivered_gbps: float | None
    max_utilization: float | None
    central_gbps: float | None = None
    optimum_gbps: float | None = None
    unknown_s: float = 0.0  # for how long the logs lack the state of some router


@dataclass(frozen=True)
class SliceFigures:
    plan_age_cycles: list[int | None]  # [cycle]
    lease_state_counts: list[dict[str, int]]  # [cycle]


@dataclass(frozen=True)
class RunFigures:
    mode: str
    cycle_count: int
    delivered_gbps: float
    throughput_vs_offered: float
    throughput_vs_central: float | None
    throughput_vs_optimum: float | None
    worst_cycle_vs_central: float | None
    worst_cycle_vs_optimum: float | None
    max_utilization: float
    overloaded_cycle_count: int
    latency_stretch: float
    cycle_latency_s: dict[str, float | None]
    promises: dict[str, PromiseRow]
    cycles: list[CycleFigures]
    slices: list[SliceFigures]
    link_peak_utilization: list[float]
    # Earlier formats lack the keys below.
    excluded_cycle_count: int | None = None
    worst_of_all_cycles_vs_central: float | None = None
    worst_of_all_cycles_vs_optimum: float | None = None
    network_events: list[dict[str, Any]] = field(default_factory=list)
    unknown_intervals: list[dict[str, Any]] = field(default_factory=list)


@dataclass(frozen=True)
class ComparedRun:
    name: str
    report: RunFigures
    input_digests: dict[str, str]  # runs compare their modes only if all of these are equal


def read_report(directory: RunDirectory) -> RunFigures:
    if not directory.report_path.exists():
        raise InputError(
            f"{directory.report_path} is missing; wait for the run to end, or run `geltrun report`"
        )
    return read_json(directory.report_path, RunFigures)


def read_compared_run(cluster: Cluster) -> ComparedRun:
    directory, manifest = cluster.directory, cluster.manifest
    report, scenario = read_report(directory), read_scenario(directory.scenario_directory)
    inputs = {
        "topology": cluster.network.topology,
        "traffic": scenario.traffic,
        "faults": scenario.faults,
        "telemetry": (scenario.telemetry, scenario.seed),
        "cycle count": report.cycle_count,
        "deployment": cluster.deployment_id,
        "clock": (manifest.is_simulated, manifest.settings.cycle_s, scenario.rows_per_cycle),
        "controllers per slice": scenario.controllers_per_slice,
        "latency bound": scenario.latency_bound,
        "history": scenario.history,
        "counter reads": manifest.settings.has_gnmi_reads,
    }
    if manifest.settings.mode is Mode.BUDGETED:  # The other modes have no shares.
        inputs["share mode"] = manifest.settings.share_mode
    digests = {name: compute_digest(value) for name, value in inputs.items()}
    return ComparedRun(directory.root.resolve().name, report, digests)


def has_same_topology(run: ComparedRun, cluster: Cluster) -> bool:
    return run.input_digests["topology"] == compute_digest(cluster.network.topology)

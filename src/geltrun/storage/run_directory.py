"""The layout of a run's output directory, which is all that evaluation reads."""

from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any, Literal, TypeVar, cast

import msgspec

from geltrun.model.errors import InputError
from geltrun.model.node import NodeId
from geltrun.model.scenario import Fault
from geltrun.model.settings import ClusterSettings
from geltrun.storage.files import read_file, replace_file

# In a node's data directory; locked while the node runs.
NODE_LOCK_NAME = "node.lock"
# The event log of ``geltrun run``. That of ``geltrun start`` has a node's name as a suffix.
RUN_SUPERVISOR_NAME = "supervisor"

Value = TypeVar("Value")


@dataclass(frozen=True)
class RunManifest:
    settings: ClusterSettings
    cycle_count: int
    is_simulated: bool
    format_version: Literal[1, 2] = 2
    cluster_id: str = ""  # random; empty in a simulation and in format 1

    def get_cluster_id(self) -> str:
        """In format 1, the microsecond at which cycle 0 starts identifies the cluster."""
        return self.cluster_id or f"{self.settings.epoch_s:.6f}"


@dataclass(frozen=True)
class _Entry:
    """An attribute of ``RunDirectory`` whose value is the path ``root / name``."""

    name: str

    def __get__(self, directory: "RunDirectory", _: type) -> Path:
        return directory.root / self.name


class _Result(_Entry):
    """An entry that the next run in the same directory replaces (see ``run_replacement``)."""


@dataclass(frozen=True)
class RunDirectory:
    root: Path

    scenario_directory = _Entry("scenario")
    deployment_directory = _Entry("deployment")
    certificate_directory = _Entry("certificates")
    manifest_path = _Result("run.json")
    inventory_path = _Result("inventory.json")
    key_path = _Result("cluster.key")
    identifier_path = _Result("identifiers.msgpack")
    metrics_targets_path = _Result("prometheus-targets.json")
    fault_list_path = _Result("faults.json")
    process_list_path = _Result("processes.json")
    resource_usage_path = _Result("resources.json")
    log_directory = _Result("logs")
    migration_directory = _Result("migration")  # later deployments, and which one each node runs
    reference_directory = _Result("reference")
    report_path = _Result("report.json")
    slice_list_path = _Result("slices.csv")
    trace_directory = _Result("trace")
    node_directory = _Result("nodes")
    # Only a shadow cluster has these.
    traffic_source_path = _Entry("traffic-source.json")
    comparison_path = _Entry("comparisons.sqlite")
    shadow_report_path = _Entry("shadow-report.json")

    @property
    def reference(self) -> "RunDirectory":
        """The manifest and logs of the same run without its controller faults, if it was made."""
        return RunDirectory(self.reference_directory)

    @property
    def static_reference(self) -> "RunDirectory":
        """Likewise, of the same run with static shares."""
        return RunDirectory(self.reference_directory / "static")

    @property
    def is_shadow(self) -> bool:
        """A shadow cluster has live traffic instead of a scenario."""
        return self.traffic_source_path.exists()

    def get_event_log_path(self, writer: NodeId | str) -> Path:
        """``writer`` is a node, or a name that starts with ``supervisor``."""
        return self.log_directory / f"{writer}.events"

    def write_manifest(self, manifest: RunManifest) -> None:
        write_json(manifest, self.manifest_path)

    def read_manifest(self) -> RunManifest:
        return read_json(self.manifest_path, RunManifest)

    def write_faults(self, faults: tuple[Fault, ...]) -> None:
        write_json(faults, self.fault_list_path)

    def read_faults(self) -> list[Fault]:
        return read_json(self.fault_list_path, list[Fault])

    def list_result_paths(self) -> list[Path]:
        entries = vars(RunDirectory).values()
        return [self.root / entry.name for entry in entries if isinstance(entry, _Result)]


def check_outside_run(path: Path) -> None:
    """Raise ``InputError`` if ``path`` is the directory of a run or cluster, or one of its own."""
    for candidate in (path.absolute(), path.resolve()):
        for run in map(RunDirectory, [candidate, *candidate.parents]):
            own_paths = [run.scenario_directory, run.deployment_directory]
            own_paths += [run.certificate_directory, *run.list_result_paths()]
            is_own = candidate == run.root or any(map(candidate.is_relative_to, own_paths))
            if is_own and run.manifest_path.exists():
                raise InputError(
                    f"{path} belongs to the run or cluster in {run.root}; choose another directory"
                )


def format_json(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value))


def write_json(value: object, path: Path) -> None:
    """The replacement is atomic, and durable on return."""
    replace_file(path, format_json(value))


def write_volatile_json(value: object, path: Path) -> None:
    """Atomically replace a file about running processes, which a power loss ends anyway."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.write_bytes(format_json(value))
    temporary_path.replace(path)


@lru_cache(maxsize=8)
def _decode_shared_json(content: bytes, value_type: type[Value]) -> Value:
    return msgspec.json.decode(content, type=value_type)


def read_json(path: Path, value_type: type[Value], is_shared: bool = False) -> Value:
    """With ``is_shared``, files of equal content give one object, which no caller may change."""
    try:
        if is_shared:
            return cast(Value, _decode_shared_json(read_file(path), cast(Any, value_type)))
        return msgspec.json.decode(read_file(path), type=value_type)
    except (InputError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"{path.parent} has no valid {path.name}: {error}") from error

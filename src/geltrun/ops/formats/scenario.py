"""Read, validate and write a scenario directory. See docs/reference/scenarios.md."""

import logging
import math
from dataclasses import asdict, replace
from pathlib import Path
from typing import Annotated, Any

import tomli_w
from msgspec import Meta

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import LatencyBound
from geltrun.model.errors import InputError
from geltrun.model.limits import (
    MAX_CONTROLLERS_PER_SLICE,
    MAX_PATHS_PER_DEMAND,
    MAX_TIME_S,
)
from geltrun.model.node import Role
from geltrun.model.scenario import (
    ROUTER_CRASHES,
    SHARE_FAULTS,
    Fault,
    FaultKind,
    Scenario,
    TelemetryModel,
    TelemetrySettings,
)
from geltrun.model.spelling import fold_spelling
from geltrun.model.topology import Topology
from geltrun.ops.formats.table import normalize_cell, read_text
from geltrun.ops.formats.toml_files import build_integer_type, convert_table, read_toml
from geltrun.ops.formats.topology_csv import ROUTERS_FILE_NAME, read_topology, write_topology
from geltrun.ops.formats.traffic_npz import read_traffic, write_traffic
from geltrun.storage.files import stage_files
from geltrun.storage.run_directory import check_outside_run

FORMAT_VERSION = 4
FILE_NAMES = ("scenario.toml", "sites.csv", "links.csv", "traffic.npz", "history.npz")
OWNERSHIP_COMMENT = "# Written by geltrun, which may replace this scenario if this line remains.\n"
MAX_ROWS_PER_CYCLE = 3600
MAX_CLOCK_STEP_S = 2.0**32

_TIMED_KEYS = ("cycle_s", "events")
_TELEMETRY_TYPES = {
    "model": TelemetryModel,
    "max_divergence": Annotated[float, Meta(ge=0, le=100)],
    "peak_read_loss": Annotated[float, Meta(ge=0, le=1)],
}
_VERSION_3_FAULTS = SHARE_FAULTS | {
    FaultKind.ROUTER_POWER_LOSS,
    FaultKind.ROUTER_PAUSE,
    FaultKind.CLOCK_STEP,
}

logger = logging.getLogger(__name__)


def get_default_slice_count(topology: Topology) -> int:
    return min(Scenario.slice_count, topology.site_count)


def read_scenario(directory: Path | str, spill_directory: Path | None = None) -> Scenario:
    """Raise ``InputError``, naming the file, row and value, if the scenario is malformed.

    With ``spill_directory``, the traffic's rates are mapped from a file that is unpacked there.
    """
    directory = Path(directory)
    if not directory.is_dir():
        raise InputError(f"scenario {directory} is not a directory")
    topology = read_topology(directory)
    traffic = read_traffic(directory / "traffic.npz", topology, spill_directory=spill_directory)
    settings = read_settings(directory / "scenario.toml", topology, traffic.interval_s)
    history = read_traffic(directory / "history.npz", topology, may_be_empty=True)
    if traffic.has_classes or history.has_classes:
        traffic, history = (replace(s, traffic_class=s.pair_class) for s in (traffic, history))
    return Scenario(topology, traffic, history, **settings)


def write_scenario(
    scenario: Scenario, directory: Path, link_cost: FloatArray | None = None
) -> None:
    """Create ``directory``, or replace a scenario that this function wrote there."""
    check_outside_run(directory)
    check_scenario_replaceable(directory)
    with stage_files(directory) as staging_directory:
        (staging_directory / "scenario.toml").write_text(_format_settings(scenario), "utf-8")
        write_topology(scenario.topology, staging_directory, link_cost)
        write_traffic(scenario.traffic, scenario.topology, staging_directory / "traffic.npz")
        write_traffic(scenario.history, scenario.topology, staging_directory / "history.npz")
    if not scenario.topology.has_routers:
        (directory / ROUTERS_FILE_NAME).unlink(missing_ok=True)


def check_scenario_replaceable(directory: Path) -> None:
    """Raise ``InputError`` if ``directory`` has a scenario file that geltrun did not write."""
    if directory.is_file():
        raise InputError(f"{directory} is a file; expected a directory for the scenario")
    settings_path = directory / "scenario.toml"
    if not (settings_path.exists() and read_text(settings_path).startswith(OWNERSHIP_COMMENT)):
        for name in (*FILE_NAMES, ROUTERS_FILE_NAME):
            if (directory / name).exists():
                raise InputError(
                    f"{directory / name} exists and geltrun did not write it; "
                    "choose another directory"
                )


def read_settings(path: Path, topology: Topology, interval_s: float | None) -> dict[str, Any]:
    """Return keyword arguments for ``Scenario``.

    Without ``interval_s`` they are for other traffic, and so lack the cycle and the events.
    """
    document = read_toml(path) if path.exists() else {}
    if interval_s is None:
        document, interval_s = {k: v for k, v in document.items() if k not in _TIMED_KEYS}, 1.0
    types = {
        "format_version": build_integer_type(1, FORMAT_VERSION),
        "slice_count": build_integer_type(1),
        "controllers_per_slice": build_integer_type(1, MAX_CONTROLLERS_PER_SLICE),
        "paths_per_demand": build_integer_type(1, MAX_PATHS_PER_DEMAND),
        "seed": build_integer_type(-(2**63)),
        "cycle_s": Annotated[float, Meta(gt=0, le=MAX_TIME_S)],
        "telemetry": dict,
        "classes": dict,
        "events": list[dict[str, Any]],
    }
    settings = convert_table(str(path), document, types)
    settings.pop("format_version", None)
    settings["rows_per_cycle"] = _count_rows(path, settings.pop("cycle_s", interval_s), interval_s)
    cycle_s = settings["rows_per_cycle"] * interval_s
    slice_count = settings.setdefault("slice_count", get_default_slice_count(topology))
    settings["telemetry"] = TelemetrySettings(
        **convert_table(f"{path}, [telemetry]", settings.get("telemetry", {}), _TELEMETRY_TYPES)
    )
    settings["latency_bound"] = _parse_latency_bound(path, settings.pop("classes", {}))
    instance_count = settings.get("controllers_per_slice", 1)
    faults = [
        fault
        for number, table in enumerate(settings.pop("events", []), start=1)
        for fault in _parse_event(
            f"{path}, event {number}", table, topology, slice_count, instance_count, cycle_s
        )
    ]
    if slice_count > topology.site_count:
        logger.warning("%s: slice_count is %d; using one slice per site", path, slice_count)
        settings["slice_count"] = slice_count = topology.site_count
    settings["faults"] = tuple(fault for fault in faults if _has_effect(fault, slice_count))
    return settings


def _parse_latency_bound(path: Path, table: dict[str, Any]) -> LatencyBound:
    location = f"{path}, [classes]"
    values = convert_table(location, table, {"latency_factor": float, "latency_slack_ms": float})
    try:
        return LatencyBound(**{key.removeprefix("latency_"): values[key] for key in values})
    except InputError as error:
        raise InputError(f"{location}: {error}") from error


def _count_rows(path: Path, cycle_s: float, interval_s: float) -> int:
    row_count = round(cycle_s / interval_s)
    if row_count > MAX_ROWS_PER_CYCLE or not math.isclose(row_count * interval_s, cycle_s):
        raise InputError(
            f"{path}: cycle_s is {cycle_s:g}; expected the traffic's interval_s, {interval_s:g}, "
            f"times a whole number up to {MAX_ROWS_PER_CYCLE:,}"
        )
    return row_count


def _has_effect(fault: Fault, slice_count: int) -> bool:
    if fault.kind.target_key == "slice" and fault.target >= slice_count:
        return False
    return fault.kind in ROUTER_CRASHES or fault.end != (fault.start_cycle, fault.offset_s)


def _parse_event(
    location: str,
    table: dict[str, Any],
    topology: Topology,
    slice_count: int,
    instance_count: int,
    cycle_s: float,
) -> list[Fault]:
    """An event on a shared-risk group is one fault per link, and one on a site one per router."""
    if table.get("kind") not in list(FaultKind):
        kinds = ", ".join(FaultKind)
        raise InputError(f"{location}: kind is {table.get('kind')!r}; expected one of {kinds}")
    kind = FaultKind(table["kind"])
    other_key = {"link": "srlg", "site": "router"}.get(kind.target_key, "")
    target_key = other_key if other_key and other_key in table else kind.target_key
    for first, second in (kind.target_key, other_key), ("end_cycle", "duration_s"):
        if first in table and second and second in table:
            raise InputError(f"{location}: it has both {first} and {second}; expected one of them")
    target_types = {
        "slice": build_integer_type(0, slice_count - 1),
        "link": str
        if isinstance(table.get("link"), str)
        else build_integer_type(0, topology.link_count - 1),
        "srlg": str,
        "site": str,
        "router": str,
    }
    types = {
        "kind": FaultKind,
        target_key: target_types[target_key],
        "start_cycle": build_integer_type(0),
        "end_cycle": build_integer_type(0),
        "offset_s": Annotated[float, Meta(ge=0, le=MAX_TIME_S)],
        "duration_s": Annotated[float, Meta(ge=0, le=MAX_TIME_S)],
    }
    if kind.role is Role.CONTROLLER:
        types["instance"] = build_integer_type(0, instance_count - 1)
    if kind is FaultKind.CONTROLLER_ROGUE:
        types["creeping"] = bool
    if kind is FaultKind.CLOCK_STEP:
        types["step_s"] = Annotated[float, Meta(ge=-MAX_CLOCK_STEP_S, le=MAX_CLOCK_STEP_S)]
    values = convert_table(location, table, types)
    for key in (target_key, "start_cycle", "step_s"):
        if key in types and key not in values:
            suffix = " or router" if key == "site" else ""
            raise InputError(f"{location}: {kind} requires the key {key}{suffix}")
    start_cycle, end_cycle = values["start_cycle"], values.get("end_cycle")
    if end_cycle is not None and end_cycle < start_cycle:
        raise InputError(
            f"{location}: end_cycle is {end_cycle}; expected at least start_cycle, {start_cycle}"
        )
    whole_cycles, offset_s = divmod(values.get("offset_s", 0.0), cycle_s)
    start_cycle += int(whole_cycles)
    end_cycle = None if end_cycle is None else end_cycle + int(whole_cycles)
    end_offset_s = offset_s
    if "duration_s" in values:
        whole_cycles, end_offset_s = divmod(offset_s + values["duration_s"], cycle_s)
        end_cycle = start_cycle + int(whole_cycles)
    return [
        Fault(
            kind,
            target,
            start_cycle,
            end_cycle,
            is_creeping=values.get("creeping", False),
            offset_s=offset_s,
            step_s=values.get("step_s", 0.0),
            instance=values.get("instance", 0),
            end_offset_s=None if end_offset_s == offset_s else end_offset_s,
        )
        for target in _find_targets(location, topology, target_key, values[target_key])
    ]


def _find_targets(location: str, topology: Topology, key: str, value: int | str) -> list[int]:
    if isinstance(value, int):
        return [value]
    name = normalize_cell(value)
    names = {"site": topology.site_names, "router": topology.router_names}
    if key in names and name not in names[key]:
        raise InputError(f"{location}: {key} is {name!r}; expected a {key} of the topology")
    if key == "site":
        return topology.find_site_routers(topology.get_site_index(name))
    if key == "router":
        return [topology.get_router_index(name)]
    try:
        if key == "srlg":
            spellings = {fold_spelling(each): each for each in topology.group_links}
            return list(topology.get_group_links(spellings.get(fold_spelling(name), name)))
        return [topology.get_link_index(name)]
    except InputError as error:
        raise InputError(f"{location}: {error}") from error


def _format_settings(scenario: Scenario) -> str:
    has_classes = scenario.traffic.has_classes or scenario.history.has_classes
    has_unequal_directions = bool(scenario.topology.reverse_capacity_gbps)
    has_standbys = scenario.controllers_per_slice > 1
    classes = {f"latency_{key}": value for key, value in asdict(scenario.latency_bound).items()}
    # The lowest version that can express the scenario, so that earlier releases can read it.
    format_version = 2 if has_classes or has_unequal_directions else 1
    kinds = {fault.kind for fault in scenario.faults}
    if has_standbys or kinds & _VERSION_3_FAULTS:
        format_version = 3
    topology = scenario.topology
    if scenario.has_ingress_moves or any(
        fault.end_offset_s is not None for fault in scenario.faults
    ):
        format_version = 4
    text = OWNERSHIP_COMMENT + tomli_w.dumps(
        {
            "format_version": format_version,
            "slice_count": scenario.slice_count,
            **({"controllers_per_slice": scenario.controllers_per_slice} if has_standbys else {}),
            "paths_per_demand": scenario.paths_per_demand,
            "seed": scenario.seed,
            **({"cycle_s": scenario.cycle_s} if scenario.rows_per_cycle > 1 else {}),
            "telemetry": asdict(scenario.telemetry),
            **({"classes": classes} if has_classes else {}),
        }
    )
    # tomli_w would write an inline array, to which a user cannot append an [[events]] table.
    for fault in scenario.faults:
        key: str = fault.kind.target_key
        target = topology.router_names[fault.target] if key == "site" else int(fault.target)
        table: dict[str, object] = {
            "kind": fault.kind.value,
            "router" if key == "site" and topology.has_routers else key: target,
            "start_cycle": int(fault.start_cycle),
        }
        if fault.end_offset_s is not None:
            whole_s = (fault.end[0] - fault.start_cycle) * scenario.cycle_s
            table["duration_s"] = float(whole_s + fault.end_offset_s - fault.offset_s)
        elif fault.end_cycle is not None:
            table["end_cycle"] = int(fault.end_cycle)
        if fault.offset_s:
            table["offset_s"] = float(fault.offset_s)
        if fault.instance:
            table["instance"] = int(fault.instance)
        if fault.is_creeping:
            table["creeping"] = True
        if fault.kind is FaultKind.CLOCK_STEP:
            table["step_s"] = float(fault.step_s)
        text += "\n[[events]]\n" + tomli_w.dumps(table)
    return text

"""The policy file. See docs/reference/policy.md."""

from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta

from geltrun.model.classes import CLASS_NAMES, TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_SITE_NAME_LENGTH
from geltrun.model.policy import (
    CeilingRule,
    ExclusionRule,
    LatencyRule,
    OperatorPolicy,
    SitePairs,
)
from geltrun.model.spelling import fold_spelling
from geltrun.ops.formats.table import normalize_cell
from geltrun.ops.formats.toml_files import build_integer_type, convert_table, read_toml
from geltrun.ops.formats.topology_csv import CONTROL_CHARACTER

FORMAT_VERSION = 1

Table = dict[str, Any]

# An empty list would select everything or nothing, and neither is likely to be meant.
_NAMES = str | Annotated[list[str], Meta(min_length=1)]
_SITE_PAIRS = Annotated[list[_NAMES], Meta(min_length=1, max_length=2)]


def read_policy(path: Path | str) -> OperatorPolicy:
    """Raise ``InputError``, naming the rule and the key, if the file is malformed.

    Tags, sites and circuits are checked when the policy is applied to a topology.
    """
    document = read_toml(path := Path(path))
    version = {"format_version": document.pop("format_version", FORMAT_VERSION)}
    convert_table(str(path), version, {"format_version": build_integer_type(1, FORMAT_VERSION)})
    parsers = {
        "ceilings": _parse_ceiling,
        "exclusions": _parse_exclusion,
        "latency_bounds": _parse_latency_bound,
    }
    types = {
        "format_version": int,
        "name": Annotated[str, Meta(max_length=MAX_SITE_NAME_LENGTH)],
        **dict.fromkeys(parsers, list[Table] | Table),
    }
    values = convert_table(str(path), document, types)
    if CONTROL_CHARACTER.search(name := values.get("name", "")):
        raise InputError(f"{path}: name is {name!r}; expected no control characters")
    rules: dict[str, Any] = {}
    for key, parse_rule in parsers.items():
        tables = values.get(key, [])
        try:
            rules[key] = tuple(
                parse_rule(f"[[{key}]] {number}", table)
                for number, table in enumerate([tables] if isinstance(tables, dict) else tables, 1)
            )
        except InputError as error:
            raise InputError(f"{path}, {error}") from error
    return OperatorPolicy(**rules, name=name)


def _parse_ceiling(location: str, table: Table) -> CeilingRule:
    types = {
        "max_utilization": float,
        "hard": bool,
        "circuits": _NAMES,
        "tags": _NAMES,
        "between": _SITE_PAIRS,
    }
    values = _convert_rule(location, table, types, "max_utilization")
    return CeilingRule(
        values["max_utilization"],
        values.get("hard", False),
        tuple(f"id:{name}" for name in _list_names(values.get("circuits", []))),
        _parse_tags(values),
        _parse_pairs(values) if "between" in values else None,
    )


def _parse_exclusion(location: str, table: Table) -> ExclusionRule:
    types = {"tags": _NAMES, "classes": _NAMES, "between": _SITE_PAIRS}
    values = _convert_rule(location, table, types, "tags")
    names = [name.lower() for name in _list_names(values.get("classes", list(CLASS_NAMES)))]
    if unknown_names := set(names).difference(CLASS_NAMES):
        raise InputError(
            f"{location}: class is {min(unknown_names)!r}; expected {', '.join(CLASS_NAMES)}"
        )
    classes = tuple(each for each in TrafficClass if CLASS_NAMES[each] in names)
    return ExclusionRule(_parse_tags(values), classes, _parse_pairs(values))


def _parse_latency_bound(location: str, table: Table) -> LatencyRule:
    types = {"max_latency_ms": float, "between": _SITE_PAIRS}
    values = _convert_rule(location, table, types, "max_latency_ms")
    return LatencyRule(values["max_latency_ms"], _parse_pairs(values))


def _convert_rule(location: str, table: Table, types: Table, required_key: str) -> Table:
    values = convert_table(location, table, types)
    if required_key not in values:
        raise InputError(f"{location}: the key {required_key} is required")
    return values


def _parse_tags(values: Table) -> tuple[str, ...]:
    return tuple(sorted(set(map(fold_spelling, _list_names(values.get("tags", []))))))


def _parse_pairs(values: Table) -> SitePairs:
    return SitePairs(*map(_list_names, values.get("between", [])))


def _list_names(names: str | list[str]) -> tuple[str, ...]:
    return tuple(sorted(set(map(normalize_cell, [names] if isinstance(names, str) else names))))

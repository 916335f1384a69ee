"""A view as text: its scalar fields first, then a table for each list of rows."""

import dataclasses
import math
from typing import Any

from tabulate import tabulate

from geltrun.model.formatting import format_number

FRACTION_SUFFIXES = ("utilization", "share", "share_use", "split")
OPTIONAL_COLUMNS = ("traffic_class", "group", "user", "reason")  # omitted if they are empty


def format_view(view: object) -> str:
    """``view`` is a dataclass, or a dictionary of its fields."""
    scalars, sections = [], []
    for name, value in (view if isinstance(view, dict) else vars(view)).items():
        if isinstance(value, list) and value and dataclasses.is_dataclass(value[0]):
            sections.append(f"{format_name(name).capitalize()}\n{_format_rows(value)}")
        elif value is not None:
            scalars.append((format_name(name), _format_value(name, value)))
    if scalars:
        sections.insert(0, tabulate(scalars, tablefmt="plain", disable_numparse=True))
    return "\n\n".join(sections)


def _format_rows(rows: list[Any]) -> str:
    names = [
        name
        for name in vars(rows[0])
        if name not in OPTIONAL_COLUMNS or any(getattr(row, name) for row in rows)
    ]
    return tabulate(
        [[_format_value(name, getattr(row, name)) for name in names] for row in rows],
        [format_name(name) for name in names],
        disable_numparse=True,
        colalign=[
            "right" if any(isinstance(getattr(row, name), int | float) for row in rows) else "left"
            for name in names
        ],
    )


def format_name(name: str) -> str:
    return name.replace("_gbps", " Gbps").replace("_", " ")


def _format_value(name: str, value: object) -> str:
    match value:
        case float() if math.isfinite(value):
            return f"{value:z.1%}" if name.endswith(FRACTION_SUFFIXES) else format_number(value)
        case bool():
            return "yes" if value else "no"
        case float() | None:
            return "-"
        case tuple():
            return " > ".join(_format_value(name, site) for site in value)
        case list():
            return ", ".join(_format_value(name, item) for item in value) or "none"
        case dict():
            return _format_value(
                name, [f"{key}: {_format_value(name, each)}" for key, each in value.items()]
            )
    # A control character in a name must not reach the terminal.
    return str(value) if str(value).isprintable() else repr(value)

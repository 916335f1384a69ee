"""Bounded reading of TOML files, and the conversion of their tables."""

import re
import tomllib
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from geltrun.model.errors import InputError
from geltrun.model.limits import check_count
from geltrun.ops.formats.table import read_text

MAX_SETTINGS_BYTES = 2 * 2**20  # about 30,000 events
# tomllib takes 1 KiB per part of a dotted key, and more with the square of one key's parts.
MAX_DOT_COUNT = 100_000
MAX_DOTS_PER_KEY = 64
# One that is not closed also matches, which keeps the search linear. tomllib then refuses it.
_STRING_OR_COMMENT = re.compile(
    r'"""(?:[^\\"]|\\.|"(?!""))*+"{0,5}|"(?:[^\\"\n]|\\[^\n])*+"?'
    r"|'''(?:[^']|'(?!''))*+'{0,5}|'[^'\n]*+'?|#[^\n]*+",
    re.DOTALL,
)


def read_toml(path: Path) -> dict[str, Any]:
    text = read_text(path, MAX_SETTINGS_BYTES)
    syntax = _STRING_OR_COMMENT.sub(lambda match: "\n" * match[0].count("\n"), text)
    check_count(path, "dots outside strings", syntax.count("."), 0, MAX_DOT_COUNT)
    for number, line in enumerate(syntax.split("\n"), start=1):
        dot_count = max(part.count(".") for part in line.split(","))
        check_count(f"{path}, line {number}", "dots in one key", dot_count, 0, MAX_DOTS_PER_KEY)
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: {error}") from error


def build_integer_type(minimum: int, maximum: int = 2**63 - 1) -> object:
    return Annotated[int, Meta(ge=minimum, le=maximum)]


def convert_table(location: str, table: dict[str, Any], types: dict[str, Any]) -> dict[str, Any]:
    values = {}
    for key, value in table.items():
        if key not in types:
            raise InputError(f"{location}: unknown key {key!r}; expected one of {', '.join(types)}")
        try:
            values[key] = msgspec.convert(value, types[key])
        except msgspec.ValidationError as error:
            raise InputError(f"{location}: {key} is {value!r}. {error}") from error
    return values

"""The sections of SNDlib's native text format, version 1.0."""

import re
from collections.abc import Iterator
from pathlib import Path

from geltrun.model.errors import InputError
from geltrun.ops.formats.table import Row, normalize_cell

_ENDS = r"\( (?P<source>\S+) (?P<target>\S+) \)"
# Section: (syntax, pattern). A pattern matches a line whose tokens are separated by one space.
_RECORDS = {
    "NODES": (
        "name ( longitude latitude )",
        r"(?P<site>\S+)(?: \( (?P<longitude>\S+) (?P<latitude>\S+) \))?",
    ),
    "LINKS": (
        "name ( source target ) capacity cost cost cost ( modules )",
        rf"(?P<circuit_id>\S+) {_ENDS} (?P<capacity>\S+)(?: \S+){{3}} \((?P<modules>[^()]*)\)",
    ),
    "DEMANDS": (
        "name ( source target ) routing_unit value max_path_length",
        rf"\S+ {_ENDS} \S+ (?P<rate>\S+) \S+",
    ),
}


def is_native_format(text: str) -> bool:
    return re.match(r"\s*\?SNDlib native format", text) is not None


def has_demands(text: str) -> bool:
    return is_native_format(text) and bool(re.search(r"(?m)^[ \t]*DEMANDS[ \t]*\(\s*[^\s)]", text))


def find_unit_suffix(text: str) -> str:
    """Return the suffix of the capacity and rate columns, from the optional META section."""
    match = re.search(r"(?m)^[ \t]*unit[ \t]*=[ \t]*([KMGT]?)BITPERSEC", text)
    return f"_{match[1].lower()}bps" if match else ""


def parse_records(path: Path, text: str, section: str) -> Iterator[Row]:
    start = re.search(rf"(?m)^[ \t]*{section}[ \t]*\(", text)
    if start is None:
        raise InputError(f"{path}: expected a line '{section} ('")
    syntax, pattern = _RECORDS[section]
    pattern = re.sub("<(capacity|rate)>", rf"<\1{find_unit_suffix(text)}>", pattern)
    first_number = text.count("\n", 0, start.end()) + 1
    for number, line in enumerate(text[start.end() :].split("\n"), first_number):
        record = " ".join(re.findall(r"[()]|[^\s()]+", line.partition("#")[0]))
        if record == ")":
            return
        if match := re.fullmatch(pattern, record):
            cells = {name: normalize_cell(cell) for name, cell in match.groupdict("").items()}
            yield Row(f"{path}, row {number}", cells)
        elif record:
            raise InputError(f"{path}, row {number}: {record[:80]!r}; expected '{syntax}'")
    raise InputError(f"{path}: section {section} has no closing ')'")

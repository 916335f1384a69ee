"""The sections of SNDlib's native and XML formats, version 1.0."""

import re
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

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
        rf"(?P<circuit_id>\S+) {_ENDS} (?P<capacity>\S+)(?: \S+){{3}}"
        r" \( (?P<module_capacity>[^() ]*+)[^()]*\)",
    ),
    "DEMANDS": (
        "name ( source target ) routing_unit value max_path_length",
        rf"\S+ {_ENDS} \S+ (?P<rate>\S+) \S+",
    ),
}
_XML_ENDS = {"source": "source", "target": "target"}
# Section: (the elements' path, the path of each cell below an element).
_XML_RECORDS = {
    "NODES": ("*/nodes/node", {"longitude": "coordinates/x", "latitude": "coordinates/y"}),
    "LINKS": (
        "*/links/link",
        _XML_ENDS | {"capacity": "preInstalledModule/capacity", "module_capacity": "*/*/capacity"},
    ),
    "DEMANDS": ("demands/demand", _XML_ENDS | {"rate": "demandValue"}),
}
_XML_NAMESPACES = {"": "http://sndlib.zib.de/network"}
_XML_START = re.compile(r"\s*(?:<[?!][^>]*>\s*)*<network\s[^>]*sndlib")


def is_sndlib(text: str) -> bool:
    return bool(re.match(r"\s*\?SNDlib native format", text) or _XML_START.match(text))


def has_demands(text: str) -> bool:
    return is_sndlib(text) and bool(re.search(r"(?m)^[ \t]*DEMANDS\s*\(\s*[^\s)]|<demand\b", text))


def parse_records(path: Path, text: str, section: str) -> Iterator[Row]:
    """The capacity and rate columns end in the unit of the optional META section."""
    unit = re.search(r"(?m)(?:^[ \t]*unit[ \t]*=|<unit>)\s*([KMGT]?)BITPERSEC", text)
    suffix = f"_{unit[1].lower()}bps" if unit else ""
    columns = {name: name + suffix for name in ("capacity", "module_capacity", "rate")}
    parse_section = _parse_xml if _XML_START.match(text) else _parse_native
    for location, cells in parse_section(path, text, section):
        yield Row(location, {columns.get(key, key): normalize_cell(cells[key]) for key in cells})


def _parse_xml(path: Path, text: str, section: str) -> Iterator[tuple[str, dict[str, str]]]:
    try:
        root = ElementTree.fromstring(text.lstrip())
    except ElementTree.ParseError as error:
        raise InputError(f"cannot parse {path}: {error}") from error
    element_path, cell_paths = _XML_RECORDS[section]
    if section == "NODES" and root.findall("*/*[@coordinatesType='pixel']"):
        cell_paths = {}
    for element in root.iterfind(element_path, _XML_NAMESPACES):
        name = element.get("id", "")
        cells = {key: element.findtext(cell_paths[key], "", _XML_NAMESPACES) for key in cell_paths}
        yield f"{path}, element {name!r}", cells | {"site": name, "circuit_id": name}


def _parse_native(path: Path, text: str, section: str) -> Iterator[tuple[str, dict[str, str]]]:
    start = re.search(rf"(?m)^[ \t]*{section}[ \t]*\(", text)
    if start is None:
        raise InputError(f"{path}: expected a line '{section} ('")
    syntax, pattern = _RECORDS[section]
    first_number = text.count("\n", 0, start.end()) + 1
    for number, line in enumerate(text[start.end() :].split("\n"), first_number):
        record = " ".join(re.findall(r"[()]|[^\s()]+", line.partition("#")[0]))
        if record == ")":
            return
        if match := re.fullmatch(pattern, record):
            yield f"{path}, row {number}", match.groupdict("")
        elif record:
            raise InputError(f"{path}, row {number}: {record[:80]!r}; expected '{syntax}'")
    raise InputError(f"{path}: section {section} has no closing ')'")

"""Convert a traffic file of any supported format."""

import logging
import math
import re
from array import array
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain
from pathlib import Path

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_PAIR_COUNT, MAX_RATE_GBPS, check_traffic_size
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats import sndlib, table
from geltrun.ops.formats.columns import TRAFFIC_FIELDS, Schema, log_count, normalize_header
from geltrun.ops.formats.poll_matrix import FileLayout, PollOptions
from geltrun.ops.formats.poll_times import parse_time
from geltrun.ops.formats.repetita import parse_section
from geltrun.ops.formats.traffic_npz import normalize_traffic, read_traffic
from geltrun.ops.formats.traffic_samples import TrafficSamples
from geltrun.ops.formats.units import GIGABITS_PER_UNIT, TRAFFIC_GBPS_PER_UNIT, Quantity

DEFAULT_INTERVAL_S = 300.0
EXPECTED_TIME = "Unix time or ISO 8601, as in 2026-01-05 14:30"
COMMENT_MESSAGE = "rows start with '#' and are left out as comments"
SPREADSHEET_ERROR = re.compile(r"#(?i:N/A)|#[A-Z/0]+[!?]")
LOCAL_TIME = re.compile(r"[ T][\d:.,]+$")  # without an offset
_MONTH_NAME = r"(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_MONTH_AND_DAY = r"(?:0[1-9]|1[012])(?:0[1-9]|[12]\d|3[01])"
_HOUR = r"(?:[01]\d|2[0-3])"
TIME_LIKE = re.compile(
    r"\d{1,4}([-/.])\d\d?\1\d{2,4}(?:[ T,_]|$)"  # 05/01/2026
    rf"|(?:(?i:mon|tue|wed|thu|fri|sat|sun|{_MONTH_NAME}).* )?\d\d?:\d\d"  # Monday 14:00
    rf"|\d\d?[-/. ]+{_MONTH_NAME}[-/., ]+\d\d|{_MONTH_NAME}[-. ]+(?:\d\d?,? )?20\d\d$"
    rf"|20\d\d(?:-W?\d\d$|{_MONTH_AND_DAY}(?:[-_T]?(?:\d\d){{1,3}}Z?)?$)"  # 2026-01, 2026010514
    r"|1\d{9}(?:000)*(?:\.\d+)?$"  # Unix time
)
# YYYYMMDDHH or YYMMDDHHMM. Both have ten digits, like a Unix time in seconds.
COMPACT_TIME = re.compile(rf"20\d\d{_MONTH_AND_DAY}{_HOUR}|[23]\d{_MONTH_AND_DAY}{_HOUR}[0-5]\d")
# Normalized headers of the columns that divide a pair into series, whose rates add up.
ROUTER_HEADER = re.compile(
    r"(?:(?:src|source|ingress|in|input)_)?(?:router|device|headend|interface|if|port|tunnel|lsp"
    r"|policy|service|application|protocol|customer|vrf|vlan)_?(?:name|id|index|ip|address)?"
)
# Such a column may name a router or a poller.
HOST_HEADER = re.compile(
    r"(?:(?:src|source|ingress)_)?(?:host|node|exporter)_?(?:name|id|ip|address)?"
)
SERIES_HEADER = re.compile(f"{ROUTER_HEADER.pattern}|{HOST_HEADER.pattern}")
MAX_INVALID_FRACTION = 0.1  # of the rows; more negative or huge rates show a wrong column
NO_TIME_HEADER = re.compile(
    r"(?:.*_)?(?:uptime|duration|age|version|serial|flows)|.*(?:bytes|octets|packets|pkts|bps)"
)

logger = logging.getLogger(__name__)


def import_traffic(
    path: Path | str,
    topology: Topology,
    unit: str | None = None,
    interval_s: float = DEFAULT_INTERVAL_S,
    *,
    columns: Mapping[str, str] | None = None,
    classes: Mapping[str, str] | None = None,
    polls: PollOptions | None = None,
) -> TrafficSeries:
    """Read long or matrix CSV, one flattened matrix per line, REPETITA, SNDlib or ``.npz``.

    ``unit`` (one of ``TRAFFIC_UNITS``) and ``interval_s`` apply where the file states none.
    ``columns`` maps columns to the headers of a long CSV, and ``classes`` its labels to classes.
    """
    path, polls = Path(path), polls or PollOptions()
    PollOptions(interval_s := polls.interval_s or interval_s)  # checks its range
    rate = Quantity("rate", TRAFFIC_GBPS_PER_UNIT, MAX_RATE_GBPS, path, "--traffic-unit", unit)
    if path.suffix.lower() == ".npz":
        rate.get_factor("gbps")
        return read_traffic(path, topology)
    text = table.read_text(path)
    samples = TrafficSamples(path, topology, classes or {}, polls)
    has_router_option = "router" in (columns or {})
    series_header = None if has_router_option else SERIES_HEADER
    schema = Schema(TRAFFIC_FIELDS, columns or {}, "--traffic-column", series_header)
    if text.startswith("DEMANDS "):
        samples = TrafficSamples(
            path, topology, {}, polls, list(map(str, range(topology.site_count)))
        )
        names = ["label", "source", "target", "rate_kbps"]
        demands = parse_section(path, text, "DEMANDS", names, MAX_PAIR_COUNT)
        return _read_long_form(samples, iter(demands), rate, interval_s)
    if sndlib.is_sndlib(text):
        records = sndlib.parse_records(path, text, "DEMANDS")
        return _read_long_form(samples, records, rate, interval_s)
    if rows := table.parse_table(path, text, ["source", "target"], schema):
        if re.search(r'\n[ "]*#', text):
            rows = _remove_comments(
                path,
                rows,
                table.parse_table(path, text, ["source", "target"], schema) or (),
                samples,
            )
        headers = _find_ignored_headers(text, schema)
        routers, hosts = (
            [c for c, name in headers.items() if pattern.fullmatch(name) and not has_router_option]
            for pattern in (ROUTER_HEADER, HOST_HEADER)
        )
        routers.append("router")
        rows = rows if "time" in schema.mapping else _check_times(rows, headers, routers + hosts)
        capacity_gbps = float(topology.compute_link_capacity().sum())
        return _read_long_form(samples, rows, rate, interval_s, capacity_gbps, routers, hosts)
    if rows := _find_matrix_rows(path, text, samples):
        rows = _remove_comments(path, rows, _find_matrix_rows(path, text, samples) or (), samples)
        _add_matrix_form(samples, rows, rate)
        return samples.build_series(interval_s, FileLayout())
    text, comment_count = re.subn(r"(?m)^ *#.*", "", text)
    log_count(path, comment_count, COMMENT_MESSAGE)
    if not text.lstrip()[:1].isdecimal():
        raise InputError(
            f"{path}: expected a header row with source,target,rate_gbps (--traffic-column maps "
            "other names), a header row of the topology's site names, "
            f"or {topology.site_count**2} numbers per line"
        )
    rate_gbps = _parse_flattened_form(path, text, topology.site_count) * rate.get_factor(None)
    source, target = np.indices([topology.site_count] * 2, np.int32).reshape(2, -1)
    series = TrafficSeries(source, target, rate_gbps, 0.0, interval_s)
    return normalize_traffic(path, series, topology)


def _read_long_form(
    samples: TrafficSamples,
    rows: Iterator[table.Row],
    rate: Quantity,
    interval_s: float,
    capacity_gbps: float = math.inf,
    router_columns: Sequence[str] = (),
    host_columns: Sequence[str] = (),
) -> TrafficSeries:
    if (first_row := next(rows, None)) is None:
        raise InputError(f"{rate.path} has no rows of traffic")
    if is_volume := "rate_bytes" in first_row.cells or rate.option_unit == "bytes":
        rate = replace(rate, factors=GIGABITS_PER_UNIT)
    rate_column, time_column = rate.find_column(first_row.cells), _find_time_column(first_row)
    if rate_column not in first_row.cells:
        expected = "rate_bytes" if is_volume else "rate_gbps"
        raise InputError(f"{rate.path}: expected {expected}, or --traffic-column rate=HEADER")
    ignored_columns = list(filter(table.IGNORED_COLUMN.fullmatch, first_row.cells))
    first_invalid_row, invalid_count, row_count, has_router_names = first_row, 0, 0, False
    compact_times: set[str] | None = set()  # None once a time has another form
    for row in chain([first_row], rows):
        if compact_times is not None and COMPACT_TIME.fullmatch(row.get_text(time_column)):
            compact_times.add(row.get_text(time_column))
        else:
            compact_times = None
        time_s = parse_time(row.get_text(time_column)) if time_column else 0.0
        if time_s is None:
            raise row.build_error(time_column, EXPECTED_TIME)
        source, target = row.get_site_name("source"), row.get_site_name("target")
        rate_gbps = row.parse_quantity(rate, rate_column, checks_range=not time_column)
        if rate_gbps < 0 or rate_gbps > rate.maximum:  # as after the reset of a counter
            first_invalid_row = first_invalid_row if invalid_count else row
            invalid_count += 1
        router, host = (tuple(map(row.get_text, c)) for c in (router_columns, host_columns))
        names = row.get_text("class"), router, host, "\n".join(map(row.get_text, ignored_columns))
        samples.add_rate(source, target, rate_gbps, time_s, *names)
        row_count, has_router_names = row_count + 1, has_router_names or any(router)
    if invalid_count > MAX_INVALID_FRACTION * row_count:
        first_invalid_row.parse_quantity(rate, rate_column)  # raises
    if len(compact_times or ()) > 1:
        raise first_row.build_error(time_column, EXPECTED_TIME)
    has_local_times = LOCAL_TIME.search(first_row.get_text(time_column)) is not None
    layout = FileLayout(has_router_names, has_local_times, is_volume)
    series = samples.build_series(interval_s, layout)
    return _convert_volumes(series, rate, capacity_gbps) if is_volume else series


def _convert_volumes(
    series: TrafficSeries, volume: Quantity, capacity_gbps: float
) -> TrafficSeries:
    """``series`` holds the gigabits of each time bin. ``capacity_gbps`` is that of all links."""
    if series.row_count == 1:
        raise InputError(f"{volume.path} counts bytes; expected two times, for the length of a bin")
    change = np.diff(series.rate_gbps, axis=0)
    # A few increases suffice if no link could have carried the values as the bytes of a bin.
    min_increase_count = 1 if series.rate_gbps.max() > capacity_gbps * series.interval_s else 10
    if np.sum(change > 0) >= 10 * np.sum(change < 0) + min_increase_count:
        message = f"{volume.path}: the bytes grow like cumulative counters"
        if not volume.option_unit:
            raise InputError(
                f"{message}; if they are the bytes of each time bin, pass --traffic-unit bytes"
            )
        logger.warning("%s, but --traffic-unit bytes reads them as those of each bin", message)
    return replace(series, rate_gbps=series.rate_gbps / series.interval_s)


def _remove_comments(
    path: Path, rows: Iterable[table.Row], same_rows: Iterable[table.Row], samples: TrafficSamples
) -> Iterator[table.Row]:
    """Omit the rows that "#" disables. It may also start a site's name, or a ticket's number."""

    def is_marked(text: str) -> bool:
        return text.startswith("#") and not SPREADSHEET_ERROR.fullmatch(text)

    first_cells = (next(iter(row.cells.values())) for row in same_rows)
    has_plain_cells = any(text and not text.startswith("#") for text in first_cells)
    comment_count = 0
    for row in rows:
        column, text = next(iter(row.cells.items()))
        if not is_marked(text) or (column in ("source", "target") and samples.find_site(text) >= 0):
            yield row
        elif (
            not (column == "router" or table.IGNORED_COLUMN.fullmatch(column))
            or text[:2] in ("#", "# ")
            or (samples.find_site(row.get_text("source")) < 0)
        ):
            comment_count += 1
        elif has_plain_cells:
            raise row.build_error(column, "'# ' before a comment, or no '#' in a row that counts")
        else:
            yield row
    log_count(path, comment_count, COMMENT_MESSAGE)


def _find_ignored_headers(text: str, schema: Schema) -> dict[str, str]:
    """Return the normalized header of each ignored column of a long CSV."""
    for header in table.find_header_candidates(text):
        if {"source", "target"} <= set(columns := schema.find_columns(header.cells)):
            names = enumerate(map(normalize_header, header.cells))
            return {f"column {index + 1}": name for index, name in names if not columns[index]}
    return {}


def _check_times(
    rows: Iterable[table.Row], headers: Mapping[str, str], router_columns: Sequence[str]
) -> Iterator[table.Row]:
    """Refuse times under an unknown header, if the polls of one router would be summed."""
    columns: list[str] = []
    first_times: dict[tuple[str, ...], str] = {}
    for index, row in enumerate(rows):
        if index == 0 and not _find_time_column(row):
            ignored = (each for each, name in headers.items() if not NO_TIME_HEADER.fullmatch(name))
            columns = [column for column in ignored if TIME_LIKE.match(row.get_text(column))]
        for column in columns:
            key = column, *map(row.get_text, ("source", "target", "class", *router_columns))
            if first_times.setdefault(key, row.get_text(column)) != row.get_text(column):
                raise row.build_error(
                    column,
                    "--traffic-column time=HEADER if it holds the times of this pair's polls, "
                    "or --traffic-column time= to add the pair's rows",
                )
        yield row


def _find_time_column(row: table.Row) -> str:
    return next((column for column in row.cells if column.startswith("time")), "")


def _find_matrix_rows(path: Path, text: str, samples: TrafficSamples) -> Iterator[table.Row] | None:
    """The header of a matrix is a corner cell and mostly site names."""
    for header in table.find_header_candidates(text):
        cells = header.cells
        targets = list(filter(None, cells[1:]))
        if 2 * sum(samples.find_site(name) >= 0 for name in targets) > len(targets):
            columns = [name and f"rate to {name}" for name in cells]
            is_corner_first = samples.find_site(cells[0]) < 0 or "" not in cells
            columns[0 if is_corner_first else cells.index("")] = "source"
            return table.parse_rows(path, text, header, columns)
    return None


def _add_matrix_form(samples: TrafficSamples, rows: Iterable[table.Row], rate: Quantity) -> None:
    for row in rows:
        source = row.get_site_name("source")
        for column in row.cells:
            target = column.removeprefix("rate to ")
            is_text = row.cells[column][:1].isalpha()  # a remark, or a missing value such as n/a
            if target != column and not (is_text and samples.find_site(target) < 0):
                rate_gbps = row.parse_quantity(rate, column, default=math.nan if is_text else 0.0)
                samples.add_rate(source, target, rate_gbps)


def _parse_flattened_form(path: Path, text: str, site_count: int) -> FloatArray:
    check_traffic_size(path, 1, site_count**2)
    columns = [f"number {index + 1}" for index in range(site_count**2)]
    rate = array("d")
    for row in table.split_rows(path, text, 1, columns):
        rate.extend(row.parse_number(column, 0, math.inf) for column in columns)
    return np.asarray(rate).reshape(-1, site_count**2)

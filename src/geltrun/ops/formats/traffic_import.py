"""Convert a traffic file of any supported format."""

import math
import re
from array import array
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_PAIR_COUNT, MAX_RATE_GBPS, check_traffic_size
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats import sndlib, table
from geltrun.ops.formats.columns import TRAFFIC_FIELDS, Schema
from geltrun.ops.formats.polls import parse_time
from geltrun.ops.formats.repetita import parse_section
from geltrun.ops.formats.traffic_npz import normalize_traffic, read_traffic
from geltrun.ops.formats.traffic_samples import TrafficSamples
from geltrun.ops.formats.units import GBPS_PER_UNIT, Quantity

DEFAULT_INTERVAL_S = 300.0
TIME_LIKE = re.compile(r"\d{1,4}([-/.])\d\d?\1\d{2,4}(?:[ T]|$)|\d\d?:\d\d|1\d{9}(?:000)*$")


def import_traffic(
    path: Path | str,
    topology: Topology,
    unit: str | None = None,
    interval_s: float = DEFAULT_INTERVAL_S,
    *,
    columns: Mapping[str, str] | None = None,
    classes: Mapping[str, str] | None = None,
) -> TrafficSeries:
    """Read long or matrix CSV, one flattened matrix per line, REPETITA, SNDlib or ``.npz``.

    ``unit`` (a key of ``GBPS_PER_UNIT``) and ``interval_s`` apply where the file states none.
    ``columns`` maps columns to the headers of a long CSV, and ``classes`` its labels to classes.
    """
    path = Path(path)
    rate = Quantity("rate", GBPS_PER_UNIT, MAX_RATE_GBPS, path, "--traffic-unit", unit)
    if path.suffix.lower() == ".npz":
        rate.get_factor("gbps")
        return read_traffic(path, topology)
    text = table.read_text(path)
    samples = TrafficSamples(path, topology.site_names, classes or {})
    schema = Schema(TRAFFIC_FIELDS, columns or {}, "--traffic-column")
    if text.startswith("DEMANDS "):
        samples = TrafficSamples(path, list(map(str, range(topology.site_count))), {})
        names = ["label", "source", "target", "rate_kbps"]
        _add_long_form(samples, parse_section(path, text, "DEMANDS", names, MAX_PAIR_COUNT), rate)
    elif sndlib.is_native_format(text):
        _add_long_form(samples, sndlib.parse_records(path, text, "DEMANDS"), rate)
    elif rows := table.parse_table(path, text, ["source", "target"], schema):
        _add_long_form(samples, rows if "time" in schema.mapping else _check_times(rows), rate)
    elif rows := _find_matrix_rows(path, text, samples):
        _add_matrix_form(samples, rows, rate)
    elif text.lstrip()[:1].isdecimal():
        rate_gbps = _parse_flattened_form(path, text, topology.site_count) * rate.get_factor(None)
        source, target = np.indices([topology.site_count] * 2, np.int32).reshape(2, -1)
        series = TrafficSeries(source, target, rate_gbps, 0.0, interval_s)
        return normalize_traffic(path, series, topology)
    else:
        raise InputError(
            f"{path}: expected a header row with source,target,rate_gbps (--traffic-column maps "
            "other names), a header row of the topology's site names, "
            f"or {topology.site_count**2} numbers per line"
        )
    return samples.build_series(interval_s)


def _add_long_form(samples: TrafficSamples, rows: Iterable[table.Row], rate: Quantity) -> None:
    rate_column = time_column = ""
    for row in rows:
        if not rate_column:
            rate_column = rate.find_column(row.cells)
            time_column = _find_time_column(row)
            if rate_column not in row.cells:
                raise InputError(
                    f"{rate.path}: expected rate_gbps, or --traffic-column rate=HEADER"
                )
        time_s = parse_time(row.get_text(time_column)) if time_column else 0.0
        if time_s is None:
            raise row.build_error(time_column, "Unix time or ISO 8601, as in 2026-01-05 14:30")
        source, target = row.get_site_name("source"), row.get_site_name("target")
        rate_gbps = row.parse_quantity(rate, rate_column)
        samples.add_rate(source, target, rate_gbps, time_s, row.get_text("class"))


def _check_times(rows: Iterable[table.Row]) -> Iterator[table.Row]:
    """Refuse times under an unknown header, because the polls of each pair would be summed."""
    columns: list[str] | None = None
    first_times: dict[tuple[str, str, str], str] = {}
    for row in rows:
        if columns is None:
            columns = [
                column
                for column, text in row.cells.items()
                if column.startswith("column ")
                and TIME_LIKE.match(text)
                and not _find_time_column(row)
            ]
        for column in columns:
            key = column, row.get_text("source"), row.get_text("target")
            if first_times.setdefault(key, row.get_text(column)) != row.get_text(column):
                raise row.build_error(column, "--traffic-column time=HEADER, or time= for none")
        yield row


def _find_time_column(row: table.Row) -> str:
    return next((column for column in row.cells if column.startswith("time")), "")


def _find_matrix_rows(path: Path, text: str, samples: TrafficSamples) -> Iterator[table.Row] | None:
    """The header of a matrix is a corner cell followed by mostly site names."""
    for line_index, delimiter, cells in table.find_header_candidates(text):
        targets = list(filter(None, cells[1:]))
        if 2 * sum(samples.find_site(name) >= 0 for name in targets) > len(targets):
            columns = ["source", *(name and f"rate to {name}" for name in cells[1:])]
            return table.parse_rows(path, text, line_index, delimiter, columns)
    return None


def _add_matrix_form(samples: TrafficSamples, rows: Iterable[table.Row], rate: Quantity) -> None:
    for row in rows:
        source = row.get_site_name("source")
        for column in row.cells:
            target = column.removeprefix("rate to ")
            is_remark = row.cells[column][:1].isalpha() and samples.find_site(target) < 0
            if target != column and not is_remark:
                samples.add_rate(source, target, row.parse_quantity(rate, column, default=0.0))


def _parse_flattened_form(path: Path, text: str, site_count: int) -> FloatArray:
    check_traffic_size(path, 1, site_count**2)
    columns = [f"number {index + 1}" for index in range(site_count**2)]
    rate = array("d")
    for row in table.split_rows(path, text, 1, columns):
        rate.extend(row.parse_number(column, 0, math.inf) for column in columns)
    return np.asarray(rate).reshape(-1, site_count**2)

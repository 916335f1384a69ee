"""Convert a traffic file of any supported format."""

import logging
import math
from array import array
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import chain
from pathlib import Path

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_PAIR_COUNT, MAX_TIME_S, check_traffic_size
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats import table
from geltrun.ops.formats.repetita import parse_section
from geltrun.ops.formats.topology_csv import index_names
from geltrun.ops.formats.traffic_npz import normalize_traffic, read_traffic
from geltrun.ops.formats.units import GBPS_PER_UNIT, find_unit_column, resolve_unit

DEFAULT_INTERVAL_S = 300.0
MIN_UNIX_TIME_S = 1e8  # a smaller number is a row index or a spreadsheet's day count
MAX_INTERVAL_DEVIATION = 0.1  # relative to the median interval between timestamps

logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class _TrafficFile:
    pair_id: IntArray  # [pair], source * site_count + target
    rate: FloatArray  # [row, pair]
    unit: str | None = None
    time_s: tuple[float, ...] = (0.0,)  # [row] if the file has timestamps


def import_traffic(
    path: Path | str,
    topology: Topology,
    unit: str | None = None,
    interval_s: float = DEFAULT_INTERVAL_S,
) -> TrafficSeries:
    """Read long or matrix CSV, one flattened matrix per line, REPETITA demands or ``.npz``.

    ``unit`` (a key of ``GBPS_PER_UNIT``) and ``interval_s`` apply where the file states none.
    """
    path = Path(path)
    if path.suffix.lower() == ".npz":
        resolve_unit(path, "gbps", unit, "--traffic-unit", GBPS_PER_UNIT)
        return read_traffic(path, topology)
    file = _parse_text(path, table.read_text(path), index_names(topology.site_names))
    factor = resolve_unit(path, file.unit, unit, "--traffic-unit", GBPS_PER_UNIT)
    if len(file.time_s) > 1:
        interval_s = _compute_interval(path, file.time_s)
    source, target = np.divmod(file.pair_id.astype(np.int32), topology.site_count)
    series = TrafficSeries(source, target, file.rate * factor, file.time_s[0], interval_s)
    return normalize_traffic(path, series, topology)


def _parse_text(path: Path, text: str, site_index: dict[str, int]) -> _TrafficFile:
    if text.startswith("DEMANDS "):
        columns = ["label", "source", "target", "rate_kbps"]
        demands = parse_section(path, text, "DEMANDS", columns, MAX_PAIR_COUNT)
        return _parse_long_form(path, demands, index_names(map(str, range(len(site_index)))))
    if rows := table.parse_table(path, text, ["source", "target"]):
        return _parse_long_form(path, rows, site_index)
    for line_index, delimiter, cells in table.find_header_candidates(text):
        # The header of a matrix is a corner cell followed by mostly site names.
        targets = list(filter(None, cells[1:]))
        if 2 * sum(name in site_index for name in targets) > len(targets):
            columns = ["source", *(name and f"rate to {name}" for name in cells[1:])]
            rows = table.parse_rows(path, text, line_index, delimiter, columns)
            return _parse_matrix_form(f"{path}, row {line_index + 1}", targets, rows, site_index)
    if text.lstrip()[:1].isdecimal():
        return _parse_flattened_form(path, text, len(site_index))
    raise InputError(
        f"{path}: expected a header row with source,target,rate_gbps, a header row of site names "
        f"spelled as in the topology, or {len(site_index) ** 2} numbers per line"
    )


def _parse_long_form(
    path: Path, rows: Iterable[table.Row], site_index: dict[str, int]
) -> _TrafficFile:
    rows = iter(rows)
    first_row = next(rows, None)
    if first_row is None:
        raise InputError(f"{path} has no rows of traffic")
    rate_column, unit = find_unit_column(path, first_row.cells, "rate", GBPS_PER_UNIT)
    time_column = next((name for name in ("time", "timestamp") if name in first_row.cells), None)
    matrices: dict[float, dict[int, float]] = {}
    for row in chain([first_row], rows):
        matrix = matrices.setdefault(_parse_time(row, time_column) if time_column else 0.0, {})
        source, target = row.parse_site("source", site_index), row.parse_site("target", site_index)
        pair_id = source * len(site_index) + target
        if pair_id in matrix:
            raise row.build_error("target", "one row per source, target and time")
        matrix[pair_id] = row.parse_number(rate_column, 0, math.inf)

    pair_ids = np.array(sorted(set(chain.from_iterable(matrices.values()))))
    check_traffic_size(path, len(matrices), len(pair_ids))
    time_s = tuple(sorted(matrices))
    rate = np.zeros((len(time_s), len(pair_ids)))
    for row_rate, (_, matrix) in zip(rate, sorted(matrices.items()), strict=True):
        row_rate[np.searchsorted(pair_ids, list(matrix))] = list(matrix.values())
    if absent_count := rate.size - sum(map(len, matrices.values())):
        logger.warning("%s: %d rates are absent at their time and count as 0", path, absent_count)
    return _TrafficFile(pair_ids, rate, unit, time_s)


def _parse_matrix_form(
    header_location: str, targets: list[str], rows: Iterable[table.Row], site_index: dict[str, int]
) -> _TrafficFile:
    if unknown := [name for name in targets if name not in site_index]:
        raise InputError(f"{header_location}: {unknown[0]!r} is not a site of the topology")
    rates: dict[int, list[float]] = {}
    for row in rows:
        source = row.parse_site("source", site_index)
        if source in rates:
            raise row.build_error("source", "one row per source")
        rates[source] = [row.parse_number(f"rate to {name}", 0, math.inf, 0.0) for name in targets]
    if not rates:
        raise InputError(f"{header_location}: no rows of traffic follow the header")
    pair_id = np.add.outer(
        np.array(list(rates)) * len(site_index), [site_index[name] for name in targets]
    )
    return _TrafficFile(pair_id.ravel(), np.array(list(rates.values())).reshape(1, -1))


def _parse_flattened_form(path: Path, text: str, site_count: int) -> _TrafficFile:
    check_traffic_size(path, 1, site_count**2)
    columns = [f"number {index + 1}" for index in range(site_count**2)]
    rate = array("d")
    for row in table.split_rows(path, text, 1, columns):
        rate.extend(row.parse_number(column, 0, math.inf) for column in columns)
    return _TrafficFile(np.arange(site_count**2), np.array(rate).reshape(-1, site_count**2))


def _parse_time(row: table.Row, column: str) -> float:
    text = row.get_text(column)
    if text.replace(".", "", 1).isdecimal() and MIN_UNIX_TIME_S <= float(text) <= MAX_TIME_S:
        return float(text)
    try:
        time = datetime.fromisoformat(text)
    except ValueError:
        raise row.build_error(column, "Unix seconds or ISO 8601, as in 2026-01-05 14:30") from None
    return time.replace(tzinfo=time.tzinfo or UTC).timestamp()


def _compute_interval(path: Path, time_s: tuple[float, ...]) -> float:
    step_s = np.diff(time_s)
    interval_s = float(np.quantile(step_s, 0.5, method="lower"))
    index = np.abs(step_s - interval_s).argmax()
    if abs(step_s[index] - interval_s) > MAX_INTERVAL_DEVIATION * interval_s:
        raise InputError(
            f"{path}: the time after {datetime.fromtimestamp(time_s[index], UTC)} is "
            f"{step_s[index]:g} s later; expected a matrix every {interval_s:g} s"
        )
    return interval_s

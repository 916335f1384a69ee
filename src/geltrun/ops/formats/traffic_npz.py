"""``traffic.npz`` and ``history.npz``."""

import logging
import zipfile
import zlib
from pathlib import Path
from tokenize import TokenError
from typing import Any

import numpy as np

from geltrun.model import limits
from geltrun.model.arrays import IntArray
from geltrun.model.classes import CLASS_NAMES, NO_CLASSES, ClassArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_TIME_S, MIN_INTERVAL_S
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import normalize_cell
from geltrun.ops.formats.topology_csv import index_names

KEYS = ("source", "target", "rate_gbps", "start_time", "interval_s")
CLASS_KEY = "traffic_class"  # optional
CLASS_KEY_VARIANTS = {"class", "classes", "traffic_classes", "pair_class"}
MAX_UNCOMPRESSED_BYTES = 2**31
# What zipfile and numpy raise for a damaged, encrypted or pickled archive.
_ARCHIVE_ERRORS = (
    OSError,
    EOFError,
    ValueError,
    MemoryError,
    RuntimeError,
    TokenError,
    zipfile.BadZipFile,
    zlib.error,
)

_Arrays = dict[str, np.ndarray[Any, Any]]

logger = logging.getLogger(__name__)


def read_traffic(
    path: Path, topology: Topology, may_be_empty: bool = False, spill_directory: Path | None = None
) -> TrafficSeries:
    """With ``may_be_empty``, a file without rows is read as one row of zero rates."""
    arrays = _load_arrays(path, spill_directory)
    site_index = index_names(topology.site_names)
    source = _parse_names(path, arrays, "source", site_index, "a site of the topology")
    target = _parse_names(path, arrays, "target", site_index, "a site of the topology")
    rate_gbps = arrays["rate_gbps"]
    if may_be_empty and rate_gbps.shape[:1] == (0,):
        rate_gbps = np.zeros((1, len(source)))
    if rate_gbps.shape[1:] != source.shape or rate_gbps.dtype.kind not in "fiu":
        raise InputError(
            f"{path}: rate_gbps is {rate_gbps.dtype} of shape {rate_gbps.shape}; "
            f"expected numbers of shape (rows, {len(source)})"
        )
    if rate_gbps.dtype != np.float32:
        rate_gbps = rate_gbps.astype(np.float64, copy=False)
    start_time_s = _parse_seconds(path, arrays, "start_time", -MAX_TIME_S)
    interval_s = _parse_seconds(path, arrays, "interval_s", MIN_INTERVAL_S)
    series = TrafficSeries(
        source, target, rate_gbps, start_time_s, interval_s, _parse_classes(path, arrays)
    )
    return normalize_traffic(path, series, topology)


def normalize_traffic(origin: object, series: TrafficSeries, topology: Topology) -> TrafficSeries:
    """Return ``series`` with its pairs sorted. Refuse a repeated pair or an invalid rate."""

    def describe_pair(pair: int) -> str:
        names = topology.site_names
        ends = f"{names[series.source[pair]]} to {names[series.target[pair]]}"
        suffix = f", {CLASS_NAMES[series.pair_class[pair]]}" if series.has_classes else ""
        return f"pair {pair} ({ends}{suffix})"

    limits.check_traffic_size(origin, series.row_count, len(series.source))
    rate_gbps = series.rate_gbps
    if not 0 <= rate_gbps.min(initial=0) <= rate_gbps.max(initial=0) <= limits.MAX_RATE_GBPS:
        is_valid = (rate_gbps >= 0) & (rate_gbps <= limits.MAX_RATE_GBPS)
        row, pair = divmod(int(is_valid.argmin()), len(series.source))
        raise InputError(
            f"{origin}, row {row}, {describe_pair(pair)}: rate_gbps is "
            f"{series.rate_gbps[row, pair]}; expected a number from 0 to {limits.MAX_RATE_GBPS:g}"
        )
    keys = series.pair_keys
    if np.all(np.diff(keys) > 0) and rate_gbps.flags.c_contiguous:
        return series  # a copy would double the memory
    order = np.argsort(keys, kind="stable")
    repeated = order[1:][np.diff(keys[order]) == 0]
    if len(repeated):
        raise InputError(f"{origin}: {describe_pair(repeated[0])} repeats an earlier pair")
    return series.select_pairs(order)


def write_traffic(series: TrafficSeries, topology: Topology, path: Path) -> None:
    names = np.array(topology.site_names)
    optional_arrays: dict[str, Any] = {}
    if series.has_classes:
        optional_arrays[CLASS_KEY] = np.array(CLASS_NAMES)[series.pair_class]
    np.savez_compressed(
        path,
        source=names[series.source],
        target=names[series.target],
        rate_gbps=series.rate_gbps,
        start_time=series.start_time_s,
        interval_s=series.interval_s,
        **optional_arrays,
    )


def _load_arrays(path: Path, spill_directory: Path | None) -> _Arrays:
    try:
        with path.open("rb") as file, np.lib.npyio.NpzFile(file, allow_pickle=False) as archive:
            assert archive.zip is not None
            size = sum(member.file_size for member in archive.zip.infolist())
            limits.check_count("it", "uncompressed bytes", size, 0, MAX_UNCOMPRESSED_BYTES)
            if missing_keys := [key for key in KEYS if key not in archive]:
                raise InputError(f"it has no array named {', '.join(missing_keys)}")
            if unknown_keys := set(archive).difference(KEYS, [CLASS_KEY]):
                if CLASS_KEY not in archive and (names := unknown_keys & CLASS_KEY_VARIANTS):
                    raise InputError(f"it has an array named {min(names)!r}; expected {CLASS_KEY}")
                logger.warning(
                    "%s: ignoring the arrays %s", path, format_names(sorted(unknown_keys))
                )
            arrays: _Arrays = {}
            if spill_directory and "rate_gbps.npy" in archive.zip.namelist():
                spill_path = archive.zip.extract("rate_gbps.npy", spill_directory)
                arrays["rate_gbps"] = np.asarray(np.load(spill_path, mmap_mode="r"))
            keys = (key for key in (*KEYS, CLASS_KEY) if key in archive and key not in arrays)
            return arrays | {key: np.asarray(archive[key]) for key in keys}
    except _ARCHIVE_ERRORS as error:
        raise InputError(f"cannot read {path}: {error}") from error


def _parse_classes(path: Path, arrays: _Arrays) -> ClassArray:
    if CLASS_KEY not in arrays:
        return NO_CLASSES
    expected = f"one of {', '.join(CLASS_NAMES)}"
    return _parse_names(path, arrays, CLASS_KEY, index_names(CLASS_NAMES), expected).astype(np.int8)


def _parse_names(
    path: Path, arrays: _Arrays, key: str, name_index: dict[str, int], expected: str
) -> IntArray:
    names = arrays[key]
    if names.ndim != 1 or (names.size and names.dtype.kind not in "US"):
        raise InputError(
            f"{path}: {key} is {names.dtype} of shape {names.shape}; expected one string per pair"
        )
    limits.check_traffic_size(path, 1, len(names))
    if names.dtype.kind == "S":
        names = np.char.decode(names, "utf-8", "replace")
    cells = names.tolist()
    cell_index = {cell: name_index.get(normalize_cell(cell), -1) for cell in set(cells)}
    index = np.array([cell_index[cell] for cell in cells], np.int32)
    if (index < 0).any():
        pair = index.argmin()
        raise InputError(f"{path}: {key}[{pair}] is {str(names[pair])!r}; expected {expected}")
    if len(names) != (pair_count := len(arrays["source"])):
        raise InputError(f"{path}: source has {pair_count} entries, but {key} has {len(names)}")
    return index


def _parse_seconds(path: Path, arrays: _Arrays, key: str, minimum: float) -> float:
    value = arrays[key]
    if (
        value.size != 1
        or value.dtype.kind not in "fiu"
        or not minimum <= value.item() <= MAX_TIME_S
    ):
        raise InputError(
            f"{path}: {key} is {value}; expected one number from {minimum:g} to {MAX_TIME_S:g}"
        )
    return float(value.item())

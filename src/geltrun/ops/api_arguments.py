"""Check the arguments of the Python API, as argparse does for the commands.

The types are those of each function's annotations. The ranges are checked where a value is used,
and so by the same code for both.
"""

import inspect
import numbers
import os
import reprlib
import sys
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import replace
from functools import cache, wraps
from pathlib import Path
from types import NoneType, UnionType
from typing import Any, ParamSpec, TypeVar, Unpack, cast, get_args, get_origin, get_type_hints

import numpy as np

from geltrun.model.classes import CLASS_COUNT, NO_CLASSES
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.ops.formats.topology_import import TopologyOptions
from geltrun.ops.formats.traffic_npz import normalize_traffic
from geltrun.te.offline.circuits import Circuit

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

# What counts as a value of each annotation. Any other one accepts only its own instances.
_ACCEPTED_TYPES: dict[object, tuple[Any, ...]] = {
    bool: (numbers.Integral, np.bool_, NoneType),
    int: (numbers.Integral,),
    float: (numbers.Real,),
    Path: (os.PathLike, str),
    Callable: (Callable, NoneType),
}
_CALLER_BUILT_TYPES = (Circuit, TopologyOptions)  # their fields are checked too


def check_arguments(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Return ``function``, which then raises ``InputError`` for an argument of another type.

    It receives each collection as a tuple, so an iterator is read once.
    """
    signature, types = inspect.signature(function), _get_types(function)

    @wraps(function)
    def call_function(*arguments: Parameters.args, **keywords: Parameters.kwargs) -> Result:
        if unknown_names := keywords.keys() - types.keys():
            raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")
        signature.bind(*arguments, **keywords)
        values = dict(zip(signature.parameters, arguments, strict=False)) | keywords
        converted = {name: _convert_value(name, e, types[name]) for name, e in values.items()}
        return cast(Callable[..., Result], function)(**converted)

    call_function.__module__ = "geltrun.api"  # where pickle finds it, for a process pool
    return call_function


def normalize_demands(name: str, demands: Demands, topology: Topology) -> Demands:
    """Return ``demands`` in order. Refuse what the commands refuse in a traffic file."""
    pair_count, indexes = np.size(demands.rate_gbps), dict[str, Any]()
    for field, count in (
        ("source", topology.site_count),
        ("target", topology.site_count),
        ("traffic_class", CLASS_COUNT),
    ):
        if (values := getattr(demands, field)) is NO_CLASSES:
            continue
        index = _convert_array(f"{name}.{field}", values, pair_count, "iu")
        if len(invalid := index[(index < 0) | (index >= count)]):
            raise InputError(
                f"{name}.{field} has the index {invalid[0]}; expected 0 to {count - 1}"
            )
        indexes[field] = index.astype(np.int8 if field == "traffic_class" else np.int32)
    rate_gbps = _convert_array(f"{name}.rate_gbps", demands.rate_gbps, pair_count, "fiu")
    series = replace(demands, **indexes).build_series(rate_gbps.astype(float)[None], 0.0, 1.0)
    return normalize_traffic(name, series, topology).get_demands(0)


def _convert_array(name: str, values: object, length: int, kinds: str) -> np.ndarray:
    array = np.asarray(values)
    if array.shape != (length,) or (length and array.dtype.kind not in kinds):
        noun = "numbers" if "f" in kinds else "integers"
        raise InputError(f"{name} is {reprlib.repr(values)}; expected {length} {noun}")
    return array


@cache
def _get_types(subject: Callable[..., object]) -> dict[str, Any]:
    """Return the annotation of each parameter, with those of ``**options`` among them."""
    types = get_type_hints(subject)
    types.pop("return", None)
    if get_origin(types.get("options")) is Unpack:
        types |= get_type_hints(get_args(types.pop("options"))[0])
    return types


def _convert_value(name: str, value: Any, annotation: Any) -> Any:
    if isinstance(value, np.ndarray) and not value.ndim:
        value = value.item()
    if isinstance(value, int) and abs(value) > sys.float_info.max:
        raise InputError(f"{name} has {value.bit_length()} bits; expected a finite number")
    choices = get_args(annotation) if isinstance(annotation, UnionType) else (annotation,)
    for choice in choices:
        kind = get_origin(choice) or choice
        if kind not in (Collection, Sequence, tuple):
            is_flag = isinstance(value, bool) and kind in (int, float)
            accepted_types = (str,) if issubclass(kind, str) else _ACCEPTED_TYPES.get(kind, (kind,))
            if isinstance(value, accepted_types) and not is_flag:
                value = Path(value) if kind is Path else value
                if isinstance(value, Path) and "\0" in str(value):
                    raise InputError(
                        f"{name} is {reprlib.repr(str(value))}; expected a path without NUL"
                    )
                return _convert_fields(value) if kind in _CALLER_BUILT_TYPES else value
        elif value is not None:
            is_one_item = isinstance(value, str | bytes) or not isinstance(value, Iterable)
            items = [value] * (value != "") if is_one_item else value
            return tuple(
                _convert_value(f"an item of {name}", e, get_args(choice)[0]) for e in items
            )
    names = ("None" if e is NoneType else (get_origin(e) or e).__name__ for e in choices)
    raise InputError(f"{name} is {reprlib.repr(value)}; expected {' or '.join(names)}")


def _convert_fields(value: Any) -> Any:
    types = _get_types(value.__class__)
    return replace(value, **{k: _convert_value(k, getattr(value, k), e) for k, e in types.items()})

"""Decodes the response to a Get of ``/geltrun/demands``.

A target may split the data over any number of notifications and updates, in any order, each with a
subtree or a leaf (gNMI specification, sections 2.3 and 3.3).
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
import numpy as np
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, CLASS_NAMES, TrafficClass

DEMANDS_PATH = ("geltrun", "demands")
# Its notification has the router's present time, which gives the age of each counter.
CLOCK_PATH = ("geltrun", "plan", "version")

_Octets = Annotated[int, msgspec.Meta(ge=0)]


class _ClassCounter(msgspec.Struct, rename="kebab", gc=False):
    name: str
    offered_octets: _Octets = 0


class _Demand(msgspec.Struct, rename="kebab", gc=False):
    site: int
    offered_octets: _Octets = 0
    classes: tuple[_ClassCounter, ...] = msgspec.field(default=(), name="class")


class _Demands(msgspec.Struct):
    demand: list[_Demand]


@dataclass(frozen=True, eq=False)
class CounterSample:
    """A router's counters that are not 0."""

    time_s: float
    key: IntArray  # [counter], int32, ascending: target * CLASS_COUNT + class
    byte_count: FloatArray  # [counter]
    age_s: FloatArray  # [counter], from its collection to ``time_s``


def decode_sample(response: gnmi_pb2.GetResponse | None, site_count: int) -> CounterSample:
    """Raise ``ValueError`` if ``response`` is malformed. The time is on the router's clock.

    Sites from ``site_count`` on are omitted: a router can learn of an added site first.
    """
    if response is None or not response.notification:
        raise ValueError("the message is not a GetResponse with a notification")
    try:
        demands, timestamps = [], list[int]()
        for notification in response.notification:
            for update in notification.update:
                path = [*notification.prefix.elem, *update.path.elem]
                if tuple(element.name for element in path) != CLOCK_PATH:
                    demands += _decode_update(path, update.val)
            timestamps += [notification.timestamp] * (len(demands) - len(timestamps))
        key, byte_count, demand_index = _list_counters(demands)
    except (OverflowError, TypeError, RecursionError, msgspec.DecodeError) as error:
        raise ValueError(str(error)) from error
    order = np.argsort(key)
    order = order[byte_count[order] > 0]
    if (np.diff(key[order], prepend=-1) <= 0).any():
        raise ValueError("the sites are not distinct, non-negative indexes")
    if len(order) and key[order[0]] >= site_count * CLASS_COUNT:
        raise ValueError(f"no site has an index below {site_count}")
    order = order[key[order] < site_count * CLASS_COUNT]
    timestamp = max(notification.timestamp for notification in response.notification)
    age_s = (timestamp - np.array(timestamps, np.int64)[demand_index[order]]) / 1e9
    return CounterSample(timestamp / 1e9, key[order], byte_count[order].astype(np.float64), age_s)


def _decode_update(path: Sequence[gnmi_pb2.PathElem], value: gnmi_pb2.TypedValue) -> list[_Demand]:
    # RFC 7951 qualifies top-level names with their module, and writes a uint64 as a string.
    content = value.json_val or value.json_ietf_val.replace(b'"geltrun:', b'"')
    if len(path) <= len(DEMANDS_PATH):
        return msgspec.json.decode(content, type=_Demands, strict=False).demand
    tree: Any = (
        msgspec.json.decode(content) if content else getattr(value, value.WhichOneof("value"))
    )
    for element in reversed(path[len(DEMANDS_PATH) :]):
        tree = {element.name: [{**element.key, **tree}] if element.key else tree}
    return msgspec.convert(tree, _Demands, strict=False).demand


def _list_counters(demands: list[_Demand]) -> tuple[IntArray, IntArray, IntArray]:
    """Return the key, value and demand of the classes' counters or, without any, of the sites'."""
    keys = [
        demand.site * CLASS_COUNT + CLASS_NAMES.index(counter.name)
        for demand in demands
        for counter in demand.classes
    ]
    if keys:
        byte_counts = [counter.offered_octets for demand in demands for counter in demand.classes]
        index = np.repeat(np.arange(len(demands)), [len(demand.classes) for demand in demands])
    else:
        index = np.arange(len(demands))
        default_class = int(TrafficClass.DEFAULT)
        keys = [demand.site * CLASS_COUNT + default_class for demand in demands]
        byte_counts = [demand.offered_octets for demand in demands]
    return np.array(keys, np.int32), np.array(byte_counts, np.uint64), index

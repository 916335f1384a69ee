"""Which rows of the data tree a requested path selects (gNMI path conventions)."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from itertools import islice

import grpc
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.model.messages import RouterState
from geltrun.node.call_errors import RequestError
from geltrun.protocols.gnmi.tree import VERSION_BY_MODULE, Column, Row

MAX_PATH_COUNT = 32
MAX_PATH_LENGTH = 32
# The router's timers and other calls run between two batches of rows.
BATCH_SIZE = 128
# All name the same tree. Clients turn the path "module:element" into origin "module".
ORIGINS = ("", "openconfig", "rfc7951", *VERSION_BY_MODULE)


@dataclass(frozen=True, eq=False)
class ColumnSelection:
    column: Column
    depth: int  # the number of the column's elements that the requested path covers
    key_filter: dict[int, str]  # the required value, by index into Keys

    async def read_batches(
        self, state: RouterState, batch_size: int = BATCH_SIZE
    ) -> AsyncIterator[list[Row]]:
        rows = iter(self.column.read_rows(state) if self.column.is_available(state) else ())
        while batch := list(islice(rows, batch_size)):
            is_full = len(batch) == batch_size
            for index, required in self.key_filter.items():
                batch = [row for row in batch if str(row[0][index]) == required]
            if batch:
                yield batch
            if is_full:
                await asyncio.sleep(0)


def select_paths(
    columns: Sequence[Column],
    request: gnmi_pb2.GetRequest | gnmi_pb2.SubscriptionList,
    paths: Sequence[gnmi_pb2.Path],
) -> list[list[ColumnSelection]]:
    """Return the selections of each of ``paths``, under the request's prefix and models."""
    if not 0 < len(paths) <= MAX_PATH_COUNT:
        detail = f"the request has {len(paths)} paths; expected 1 to {MAX_PATH_COUNT}"
        raise RequestError(grpc.StatusCode.INVALID_ARGUMENT, detail)
    for path in (request.prefix, *paths):
        if path.element:
            detail = "Path.element is unsupported; use elem"
            raise RequestError(grpc.StatusCode.UNIMPLEMENTED, detail)
        if path.origin not in ORIGINS:
            detail = f"origin is {path.origin!r}; expected one of {ORIGINS}"
            raise RequestError(grpc.StatusCode.UNIMPLEMENTED, detail)
    if modules := {model.name for model in request.use_models}:
        columns = [column for column in columns if column.models & modules]
    return [_select_path(columns, [*request.prefix.elem, *path.elem]) for path in paths]


def _select_path(
    columns: Sequence[Column], elements: list[gnmi_pb2.PathElem]
) -> list[ColumnSelection]:
    names = [element.name for element in elements]
    if len(names) > MAX_PATH_LENGTH or names.count("...") > 1 or "" in names:
        raise RequestError(
            grpc.StatusCode.INVALID_ARGUMENT,
            f"expected at most {MAX_PATH_LENGTH} non-empty elements and one '...' in path {names}",
        )
    selections = [each for column in columns if (each := _match_column(column, elements))]
    if not selections:
        detail = f"path /{'/'.join(names)} or one of its key names is not implemented"
        raise RequestError(grpc.StatusCode.UNIMPLEMENTED, detail)
    return selections


def _match_column(
    column: Column, elements: list[gnmi_pb2.PathElem], depth: int = 0
) -> ColumnSelection | None:
    if not elements:
        return ColumnSelection(column, depth, {})
    element = elements[0]
    if element.name == "...":
        depths = range(depth, len(column.elements) + 1)
        matches = (_match_column(column, elements[1:], each) for each in depths)
        return next(filter(None, matches), None)
    if depth == len(column.elements):
        return None
    name, key_indexes = column.elements[depth]
    if element.name.rpartition(":")[2] not in (name, "*") or set(element.key) - set(key_indexes):
        return None
    if selection := _match_column(column, elements[1:], depth + 1):
        selection.key_filter.update(
            (key_indexes[key], value) for key, value in element.key.items() if value != "*"
        )
    return selection

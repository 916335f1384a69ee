"""Rows of the data tree as gNMI notifications (gNMI specification, sections 2.1 to 2.3)."""

from collections.abc import Iterable
from typing import Any

import grpc
import msgspec
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.node.call_errors import RequestError
from geltrun.protocols.gnmi.selection import ColumnSelection
from geltrun.protocols.gnmi.tree import MODULE_BY_ROOT, Column, Keys, Row, Scalar

ENCODINGS = (gnmi_pb2.JSON, gnmi_pb2.JSON_IETF, gnmi_pb2.PROTO)
_FIELD_BY_TYPE = {bool: "bool_val", int: "uint_val", str: "string_val"}

JsonObject = dict[str, Any]


def check_encoding(encoding: int) -> None:
    if encoding not in ENCODINGS:
        detail = f"encoding {encoding} is unsupported; expected JSON, JSON_IETF or PROTO"
        raise RequestError(grpc.StatusCode.UNIMPLEMENTED, detail)


class NotificationBuilder:
    """Fills ``notification`` in place, which saves copying it into the response."""

    def __init__(
        self,
        notification: gnmi_pb2.Notification,
        request: gnmi_pb2.GetRequest | gnmi_pb2.SubscriptionList,
        time_s: float,
    ) -> None:
        self._notification = notification
        self._encoding = request.encoding
        self._objects: dict[tuple[tuple[str, ...], Keys], JsonObject] = {}
        self._subtrees: list[tuple[gnmi_pb2.TypedValue, ColumnSelection, JsonObject]] = []
        notification.timestamp = round(time_s * 1e9)
        if request.prefix.target:
            notification.prefix.target = request.prefix.target

    def add_leaves(self, column: Column, rows: Iterable[Row]) -> None:
        """Add one update per row."""
        for keys, value in self._convert_rows(column, rows):
            update = self._notification.update.add()
            _fill_path(update.path, column, keys)
            self._fill_value(update.val, value)

    def add_deletes(self, column: Column, deleted_keys: Iterable[Keys]) -> None:
        for keys in deleted_keys:
            _fill_path(self._notification.delete.add(), column, keys)

    def add_subtrees(self, selection: ColumnSelection, rows: Iterable[Row]) -> None:
        """Merge the rows into one JSON object per selected node. ``finish`` encodes these."""
        column = selection.column
        if self._encoding == gnmi_pb2.PROTO or selection.depth == len(column.elements):
            self.add_leaves(column, rows)
            return
        names = tuple(name for name, _ in column.elements)
        for keys, value in self._convert_rows(column, rows):
            self._get_object(selection, names[:-1], keys)[names[-1]] = value

    def finish(self) -> None:
        for value, selection, members in self._subtrees:
            if self._encoding == gnmi_pb2.JSON_IETF:
                # RFC 7951, section 4: the members of a top-level object name their module.
                module = selection.column.module if selection.depth else None
                members = {
                    f"{module or MODULE_BY_ROOT[name]}:{name}": member
                    for name, member in members.items()
                }
            self._fill_value(value, members)

    def _get_object(
        self, selection: ColumnSelection, names: tuple[str, ...], keys: Keys
    ) -> JsonObject:
        """Return the container or list entry at a path, creating it and its ancestors."""
        if (members := self._objects.get((names, keys))) is not None:
            return members
        key_indexes = selection.column.elements[len(names) - 1][1] if names else {}
        members = {key: keys[index] for key, index in key_indexes.items()}
        self._objects[names, keys] = members
        if len(names) == selection.depth:
            update = self._notification.update.add()
            _fill_path(update.path, selection.column, keys, selection.depth)
            self._subtrees.append((update.val, selection, members))
            return members
        parent = self._get_object(selection, names[:-1], keys[: len(keys) - len(key_indexes)])
        if key_indexes:
            parent.setdefault(names[-1], []).append(members)
        else:
            parent[names[-1]] = members
        return members

    def _convert_rows(self, column: Column, rows: Iterable[Row]) -> Iterable[Row]:
        # RFC 7951, section 6.1: a 64-bit integer is a JSON string.
        if column.is_64_bit and self._encoding == gnmi_pb2.JSON_IETF:
            return ((keys, str(value)) for keys, value in rows)
        return rows

    def _fill_value(self, message: gnmi_pb2.TypedValue, value: Scalar | JsonObject) -> None:
        if self._encoding == gnmi_pb2.PROTO:
            setattr(message, _FIELD_BY_TYPE[type(value)], value)
        elif self._encoding == gnmi_pb2.JSON:
            message.json_val = msgspec.json.encode(value)
        else:
            message.json_ietf_val = msgspec.json.encode(value)


def _fill_path(path: gnmi_pb2.Path, column: Column, keys: Keys, depth: int | None = None) -> None:
    for name, key_indexes in column.elements[:depth]:
        element = path.elem.add(name=name)
        for key, index in key_indexes.items():
            element.key[key] = str(keys[index])

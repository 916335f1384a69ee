"""Checks the messages of ``shares.proto``."""

import math
from typing import Any

import numpy as np

from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_TIME_S
from geltrun.model.shares import (
    RECORD_TIME_COUNT,
    MemberReport,
    PackedArray,
    Records,
    RelayReport,
    RelayUpdate,
    ShareMessage,
    SliceClaims,
    SliceGrants,
)

Shape = tuple[int | None, ...]  # None for any length


def check_share_message(message: ShareMessage, network: Network, sender: int, router: int) -> None:
    """Raise ``InputError`` unless it is a valid message from ``sender`` to ``router``."""
    if message.sender != sender:
        raise InputError(f"sender is {message.sender}; expected {sender}")
    _check_number("sent_at_s", message.sent_at_s, -MAX_TIME_S)
    is_same_slice = network.router_slice[sender] == network.router_slice[router]
    if isinstance(message, MemberReport | RelayUpdate) and not is_same_slice:
        raise InputError(f"a {type(message).__name__} comes from router-{sender} of another slice")
    if isinstance(message, SliceClaims):
        _check_claims(message)
        return
    if isinstance(message, MemberReport):
        _check_records("grants", message.grants, network.slice_count)
        _check_packed_array("acknowledged_s", message.acknowledged_s, "f8", (2, None))
        _check_number("started_at_s", message.started_at_s, -math.inf)
        if message.rate_gbps is not None:
            _check_class_array("rate_gbps", message.rate_gbps, (None,))
        return
    if isinstance(message, RelayReport):
        _check_records("grants", message.grants, 1)
        _check_records("acknowledgments", message.acknowledgments, 1)
        return
    _check_slice_grants(message.grants)
    for fraction in message.held_fraction:
        _check_number("held_fraction", fraction)
    _check_records("acknowledgments", message.acknowledgments, network.slice_count)
    if message.claim is not None:
        _check_class_array("claim", message.claim, (network.slice_count, None))


def _check_claims(claims: SliceClaims) -> None:
    _check_array("rate_root", claims.rate_root, "f2", (None, None, None))
    _check_array("bid_root", claims.bid_root, "f2", (None, None))
    _check_number("requested_at_s", claims.requested_at_s, -MAX_TIME_S)
    _check_number("held_fraction", claims.held_fraction)


def _check_slice_grants(grants: SliceGrants) -> None:
    _check_packed_array("grants.digest", grants.digest, "u8", (None,))
    _check_packed_array("grants.time_s", grants.time_s, "f8", (2, len(grants.digest.index)))
    _check_array("grants.share_units", grants.share_units, "u2", (None,))
    if grants.echo_s is not None:
        raise InputError("grants.echo_s is set; expected None from another router")


def _check_packed_array(name: str, array: PackedArray, kind: str, shape: Shape) -> None:
    _check_array(f"{name}.values", array.values, kind, (None,), -np.inf)
    _check_array(f"{name}.index", array.index, "u", shape)
    if array.index.max(initial=0) >= len(array.values):
        raise InputError(f"{name}.index exceeds the {len(array.values)} values")


def _check_records(name: str, records: Records, slice_count: int) -> None:
    _check_array(f"{name}.checksum", records.checksum, "u8", (slice_count, None))
    time_shape = RECORD_TIME_COUNT, *records.checksum.shape
    _check_array(f"{name}.time_s", records.time_s, "f8", time_shape, -np.inf)
    _check_array(f"{name}.share_units", records.share_units, "u2", (slice_count, None))


def _check_class_array(name: str, array: np.ndarray[Any, Any], shape: Shape) -> None:
    class_count = CLASS_COUNT if array.shape[:1] == (CLASS_COUNT,) else 1
    _check_array(name, array, "f", (class_count, *shape))


def _check_array(
    name: str, array: np.ndarray[Any, Any], kind: str, shape: Shape, minimum: float = 0.0
) -> None:
    is_shaped = array.ndim == len(shape) and all(
        expected in (None, length) for expected, length in zip(shape, array.shape, strict=True)
    )
    if not array.dtype.str.startswith((f"<{kind}", f"|{kind}")) or not is_shaped:
        raise InputError(
            f"{name} is {array.dtype}{array.shape}; expected kind {kind!r} and {shape}"
        )
    if array.dtype.kind == "f" and array.size:
        _check_number(name, array.max(), minimum)  # It is NaN if any element is.
        if minimum > -math.inf:
            _check_number(name, array.min(), minimum)


def _check_number(name: str, value: float, minimum: float = 0.0) -> None:
    if not minimum <= value < math.inf:
        raise InputError(f"{name} holds a value that is not a number of at least {minimum}")

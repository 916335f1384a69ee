"""The allowances that routers on plans declare, so that an heir can use the rest. No I/O.

A *declaration* has one integer per arc of a plan's allowance: the arc, and the router's part of the
slice's share in units, rounded up. None is negative, so it shares a record with the IDs of claims.
See ``router.inheritance``.
"""

from collections.abc import Collection, Iterable

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.plan import Allowance
from geltrun.router.migration import divide_by_share

_UNIT_COUNT = 2**16
_ARC_FACTOR = 2 * _UNIT_COUNT

Declaration = tuple[int, ...]


def declare_allowance(allowance: Allowance, share: FloatArray) -> Declaration:
    """The result is never empty, since that stands for no declaration."""
    part = divide_by_share(allowance.fraction, share[allowance.arc]).clip(max=1.0)
    units = np.ceil(part * _UNIT_COUNT).astype(np.int64)
    return tuple((allowance.arc.astype(np.int64) * _ARC_FACTOR + units).tolist()) or (0,)


def decode_declaration(declaration: Declaration, arc_count: int) -> FloatArray:
    """Return each arc's part of the share."""
    entries = [each for each in declaration if each < arc_count * _ARC_FACTOR]
    arc, units = np.divmod(np.array(entries, np.int64), _ARC_FACTOR)
    return np.bincount(arc, units, arc_count) / _UNIT_COUNT


def divide_remainder(
    own: Declaration,
    other_heirs: Iterable[Declaration],
    declarations: Collection[Declaration],
    reserved_part: float,
    arc_count: int,
) -> FloatArray:
    """Return one heir's part of the share that ``declarations`` and ``reserved_part`` leave.

    The heirs that have declared an arc divide it equally.
    """
    declared = sum(decode_declaration(each, arc_count) for each in declarations)
    heir_count = 1 + sum(decode_declaration(each, arc_count) > 0 for each in other_heirs)
    remainder: FloatArray = np.maximum(1 - reserved_part - declared, 0.0) / heir_count
    return remainder * (decode_declaration(own, arc_count) > 0)

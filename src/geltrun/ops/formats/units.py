"""Units of imported values. A unit comes from the format or the user, and is never guessed."""

from collections.abc import Collection
from pathlib import Path

from geltrun.model.errors import InputError

GBPS_PER_UNIT = {
    "bps": 1e-9,
    "kbps": 1e-6,
    "mbps": 1e-3,
    "gbps": 1.0,
    "tbps": 1e3,
    "abilene": 800 / 300 * 1e-9,  # 100 bytes per 5 minutes
}
MS_PER_UNIT = {"us": 1e-3, "ms": 1.0, "s": 1e3}


def find_unit_column(
    path: Path, columns: Collection[str], quantity: str, units: Collection[str]
) -> tuple[str, str | None]:
    """Return the column for ``quantity``, such as ``rate_mbps``, and the unit in its name."""
    matches = [(f"{quantity}_{unit}", unit) for unit in units if f"{quantity}_{unit}" in columns]
    if len(matches) > 1:
        raise InputError(f"{path} has columns {matches[0][0]} and {matches[1][0]}; expected one")
    return matches[0] if matches else (quantity, None)


def resolve_unit(
    path: Path, file_unit: str | None, option_unit: str | None, option: str, units: dict[str, float]
) -> float:
    """Return the factor of the unit that the file or ``option`` states."""
    unit = file_unit or option_unit
    if unit is None or unit not in units:
        raise InputError(f"{path} does not state its unit; pass {option} {'|'.join(units)}")
    if option_unit not in (None, unit):
        raise InputError(f"{path} is in {file_unit}, but {option} is {option_unit}")
    return units[unit]

"""Units of imported values. A unit comes from the format or the user, and is never guessed."""

import re
from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from unicodedata import normalize

from geltrun.model.errors import InputError

_GIGA_PER_PREFIX = {"": 1e-9, "k": 1e-6, "m": 1e-3, "g": 1.0, "t": 1e3}
GBPS_PER_UNIT = {f"{prefix}bps": factor for prefix, factor in _GIGA_PER_PREFIX.items()}
# No link's speed is stated in bytes, so "10 GB/s" there is a typing error.
TRAFFIC_GBPS_PER_UNIT = GBPS_PER_UNIT | {
    **{f"{prefix}bytes_per_s": 8 * factor for prefix, factor in _GIGA_PER_PREFIX.items()},
    **{
        f"{prefix}i{unit}": bit_count * 1024**power * 1e-9
        for power, prefix in enumerate("kmgt", 1)
        for unit, bit_count in (("bps", 1), ("bytes_per_s", 8))
    },
    "abilene": 800 / 300 * 1e-9,  # 100 bytes per 5 minutes
}
GIGABITS_PER_UNIT = {"bytes": 8e-9}  # the volume of one time bin
TRAFFIC_UNITS = (*TRAFFIC_GBPS_PER_UNIT, *GIGABITS_PER_UNIT)
MS_PER_UNIT = {"us": 1e-3, "ms": 1.0, "s": 1e3}
KM_PER_UNIT = {
    **dict.fromkeys(("km", "kilometers", "kilometres"), 1.0),
    **dict.fromkeys(("m", "meters", "metres"), 1e-3),
    **dict.fromkeys(("mi", "miles"), 1.609344),
    **dict.fromkeys(("ft", "feet"), 3.048e-4),
}
# A number and its unit, as in "10 Gbps", "400G", "100GbE" or "2.5 ms".
_NUMBER_WITH_UNIT = re.compile(r"([\d.,]+)\s*([^\W\d][^\d\s]*)")
_PER_SECOND = r"(?:p|/|[ _]per[ _])s(?:ec|econd)?\b"
_UNIT_ABBREVIATIONS = {"m": "mbps", "g": "gbps", "ge": "gbps", "gbe": "gbps", "t": "tbps"}


def normalize_units(text: str) -> str:
    """Return lower case with one spelling per unit. A capital B means bytes, except in GBPS."""
    # In a header in title case, as in "Rate Bps", the B may mean either, so it is no unit.
    text = re.sub(r"^([A-Z].*)[ _]Bps$", r"\1", normalize("NFKC", text))
    text = re.sub(
        f"(?<![A-Za-z])((?:[kKMGT][iI]?)?)B(?!PS)(?=(?i:{_PER_SECOND}))", r"\1bytes", text
    ).lower()
    text = re.sub(f"bytes?{_PER_SECOND}", "bytes_per_s", text.replace("octet", "byte"))
    return re.sub(f"b(?:its?)?{_PER_SECOND}", "bps", text).replace(
        "\N{GREEK SMALL LETTER MU}s", "us"
    )


@dataclass(frozen=True)
class Quantity:
    """A field of one file. Its unit is in a cell, or else in its column's name or an option."""

    name: str
    factors: dict[str, float]  # by unit
    maximum: float  # after conversion
    path: Path
    option: str
    option_unit: str | None

    @cached_property
    def column_units(self) -> dict[str, str]:
        return {f"{self.name}_{unit}": unit for unit in self.factors}

    def find_column(self, columns: Collection[str]) -> str:
        return next((column for column in self.column_units if column in columns), self.name)

    def get_factor(self, file_unit: str | None) -> float:
        path, option, unit = self.path, self.option, file_unit or self.option_unit
        if unit is None or unit not in self.factors:
            units = "|".join(self.factors)
            raise InputError(f"{path} does not state its unit clearly; pass {option} {units}")
        if self.option_unit not in (None, unit):
            raise InputError(f"{path} is in {file_unit}, but {option} is {self.option_unit}")
        return self.factors[unit]

    def split_cell(self, text: str, file_unit: str | None) -> tuple[str, float | None]:
        """Return the number in ``text``, and the factor of its unit if it has one."""
        if not text[-1].isdecimal() and (match := _NUMBER_WITH_UNIT.fullmatch(text)):
            unit = normalize_units(match[2])
            stated_unit = file_unit or self.option_unit or ""
            if unit in _GIGA_PER_PREFIX and stated_unit.endswith("bytes_per_s"):
                unit += "bytes_per_s"
            if factor := self.factors.get(unit) or self.factors.get(
                _UNIT_ABBREVIATIONS.get(unit, "")
            ):
                return match[1], factor
        return text, None

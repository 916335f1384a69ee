"""Map the headers of exported files to the fields that the importers read."""

import logging
import re
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from geltrun.model.errors import InputError, shorten_message
from geltrun.ops.formats.units import GBPS_PER_UNIT, MS_PER_UNIT, TRAFFIC_UNITS, normalize_units

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Field:
    name: str
    synonyms: str = ""  # normalized headers, separated by spaces
    units: Collection[str] = ()  # one may follow the name or a synonym, as in rate_mbps

    def list_columns(self, stems: Collection[str]) -> dict[str, str]:
        """Return the column for each header that consists of a stem and an optional unit."""
        suffixes = ["", *(f"_{unit}" for unit in self.units)]
        return {stem + suffix: self.name + suffix for stem in stems for suffix in suffixes}


_SOURCE = "src from origin source_site src_site from_site"
_TARGET = "dst dest destination to target_site destination_site dst_site to_site"
_LINK_END = "{0}_site site_{0} {0}_side side_{0} {0}_end node_{0} {0}_location side_{0}_site"
_DEVICE = (
    "{0}_device device_{0} {0}_router router_{0} {0}_side_device side_{0}_device {0}_end_device "
    "{0}_hostname"
)
# As in ifHCOutOctets. Other letters before "bytes" may be a prefix, as in MBytes.
_JOINED_BYTES = re.compile(r"(in|out|rx|tx|cast|sent|received|total)bytes$")
# As in "Mega Bytes" or "K bit/s", whose last word alone is not the unit.
_SEPARATE_PREFIX = re.compile(
    r"_(?:[kmgt]i?|kilo|mega|giga|tera|[kmgt][ie]bi|(?:thousand|[mb]illion)s?(?:_of)?|1000+)"
    r"_(?:bps|bytes|bytes_per_s)$"
)
# A power of ten directly before the unit, as in "Rate (100 Mbps)" but not "Port 10 (Mbps)".
_SCALED_UNIT = re.compile(
    r"(?<![^\W_])x?(?:10+|1(?:[, ]000)+|0\.0*1|(?:1e\+?|10\^|10\*\*)\d+|10[369])"
    r"(?:'?s)?(?:[ _]of)?[ _]+[kmgt]?(?:bps|bytes|bytes_per_s)\W*$"
)

TAGS_FIELD = Field("tags", "tag affinity affinities admin_group admin_groups")
SITE_FIELDS = (
    Field("site", "name site_name"),
    Field("latitude", "lat"),
    Field("longitude", "lon long lng"),
    TAGS_FIELD,
)
ROUTER_FIELDS = (
    Field("router", "name router_name device device_name hostname"),
    Field("site", "site_name"),
)
LINK_FIELDS = (
    Field("source", f"{_SOURCE} {_LINK_END.format('a')}"),
    Field("target", f"{_TARGET} {_LINK_END.format('z')} {_LINK_END.format('b')}"),
    Field("source_router", " ".join(map(_DEVICE.format, ("a", "source", "src", "from")))),
    Field("target_router", " ".join(map(_DEVICE.format, ("z", "b", "target", "dst", "to")))),
    Field("source_termination", "termination_a"),
    Field("target_termination", "termination_z termination_b"),
    Field("capacity", "bandwidth bw speed commit_rate port_speed", GBPS_PER_UNIT),
    Field("latency", "delay", MS_PER_UNIT),
    Field("length_km", "distance_km"),
    Field("reverse_capacity", "", GBPS_PER_UNIT),
    Field("circuit_id", "cid circuit link_id"),
    Field("provider", "carrier vendor supplier provider_name"),
    Field("srlg", "srlgs risk_group risk_groups shared_risk_group shared_risk_groups"),
    Field("cost", "circuit_cost"),
    Field("status", "circuit_status state lifecycle"),
    Field("tags", "tag"),
    Field("admin_group", "admin_groups affinity affinities"),  # names, or a bit mask
)
TRAFFIC_FIELDS = (
    Field("source", f"{_SOURCE} ingress"),
    Field("target", f"{_TARGET} egress"),
    Field("rate", "traffic demand throughput value", TRAFFIC_UNITS),
    Field("time", "timestamp datetime date_time epoch ts", (*MS_PER_UNIT, "ns", "utc")),
    Field("class", "traffic_class"),
    Field("router"),
)


def normalize_header(header: str) -> str:
    return re.sub(r"\W+", "_", normalize_units(header)).strip("_")


def _find_unit_suffix(header: str, units: Collection[str]) -> str:
    """Return the unit that ends ``header``, as in "_mbps", or ""."""
    if _SCALED_UNIT.search(normalize_units(header)):
        return ""
    words = _JOINED_BYTES.sub(r"\1_bytes", f"_{normalize_header(header)}")
    suffixes = (f"_{unit}" for unit in units)
    return "" if _SEPARATE_PREFIX.search(words) else next(filter(words.endswith, suffixes), "")


@dataclass(frozen=True)
class Schema:
    fields: Sequence[Field]
    mapping: Mapping[str, str] = field(default_factory=dict)  # column to header; "" for none
    option: str = ""  # the command-line option that sets ``mapping``, if there is one
    other_header: re.Pattern[str] | None = None  # normalized headers that are read, though no field

    def find_columns(self, headers: Sequence[str]) -> list[str]:
        """Return each header's column, or "" if it is ignored.

        A field takes its header in ``mapping``, or else its own name, or else a synonym.
        """
        names = list(map(normalize_header, headers))
        mapped = {normalize_header(header): column for column, header in self.mapping.items()}
        columns = {name: mapped[name] for name in names if name and name in mapped}
        unknown_columns = set(self.mapping)
        for each in self.fields:
            exact = each.list_columns([each.name])
            unknown_columns -= exact.keys()
            if name := normalize_header(self.mapping.get(each.name, "")):
                header = headers[names.index(name)] if name in names else name
                columns[name] = each.name + _find_unit_suffix(header, each.units)
            elif exact.keys().isdisjoint(self.mapping):
                has_name = any(name in exact and name not in mapped for name in names)
                columns = (
                    exact if has_name else each.list_columns(each.synonyms.split())
                ) | columns
        if unknown_columns:
            expected = ", ".join(each.name for each in self.fields)
            raise InputError(f"{self.option} sets {min(unknown_columns)!r}; expected {expected}")
        return [columns.get(name, "") for name in names]

    def check_headers(self, origin: object, headers: Sequence[str]) -> None:
        """Refuse a mapped header that is absent, and an ambiguous field. Log ignored headers."""
        names = ["", *map(normalize_header, headers)]
        for column, header in self.mapping.items():
            if normalize_header(header) not in names:
                raise InputError(f"{origin} has no column {header!r} for {self.option} {column}")
        header_columns = list(zip(headers, self.find_columns(headers), strict=True))
        for each in self.fields:
            own_columns = each.list_columns([each.name])
            matches = [header for header, column in header_columns if column in own_columns]
            if len(matches) > 1:
                advice = f", or {self.option} {each.name}=HEADER" if self.option else ""
                raise InputError(
                    f"{origin}: column {each.name!r} is repeated, as {matches[0]!r} and "
                    f"{matches[1]!r}; expected one{advice}"
                )
        ignored = [header for header, column in header_columns if header and not column]
        if pattern := self.other_header:
            ignored = [name for name in ignored if not pattern.fullmatch(normalize_header(name))]
        if ignored:
            logger.warning("%s: ignoring the columns %s", origin, format_names(ignored))


def log_count(origin: object, count: int, message: str) -> None:
    """Warn that ``message`` applies to ``count`` items of a file, unless there are none."""
    if count:
        logger.warning("%s: %d %s", origin, count, message)


def format_names(names: Collection[str]) -> str:
    return shorten_message(", ".join(map(repr, names)))

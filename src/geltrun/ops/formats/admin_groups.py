"""Turn the administrative groups of imported links into tags.

Routers and BGP-LS report a link's groups as one bit mask (RFC 5305, section 3.1).
"""

import logging
import re
from dataclasses import replace
from pathlib import Path

from geltrun.model.limits import MAX_SITE_NAME_LENGTH
from geltrun.model.spelling import strip_zero_fraction
from geltrun.ops.formats.table import MISSING_VALUES, Row
from geltrun.ops.formats.topology_csv import HEX_MASK, split_tags

_DECIMAL_MASK = re.compile(rf"[0-9]{{1,{MAX_SITE_NAME_LENGTH}}}")
# Hexadecimal without 0x, as in 0000000a or 00:00:00:05.
_PADDED_MASK = re.compile(r"0[0-9a-f]{7,63}|(?:[0-9a-f]{2}:){3,31}[0-9a-f]{2}", re.IGNORECASE)

logger = logging.getLogger(__name__)


def convert_admin_groups(path: Path, edges: list[Row]) -> list[Row]:
    """Return ``edges`` with the groups added to their tags. Each bit of a mask is one tag."""
    texts = [strip_zero_fraction(edge.get_text("admin_group")) for edge in edges]
    present_texts = [text for text in texts if text.lower() not in MISSING_VALUES]
    if not present_texts:
        return edges
    is_decimal = all(map(_DECIMAL_MASK.fullmatch, present_texts))
    for edge, text in zip(edges, texts, strict=True):
        if _PADDED_MASK.fullmatch(text):
            mask = int(text.replace(":", ""), 16)
        else:
            mask = int(text) if is_decimal and _DECIMAL_MASK.fullmatch(text) else 0
        if mask.bit_count() > 1:
            raise edge.build_error(
                "admin_group",
                f"{mask:#x} if it is a bit mask, or --column tags=HEADER if it is the "
                "number of one group; --column admin_group= ignores the column",
            )
    if any(HEX_MASK.fullmatch(word) for text in present_texts for word in text.split()):
        logger.warning("%s: each bit of a link's mask becomes a tag, such as 0x1 or 0x4", path)

    def join_tags(edge: Row) -> str:
        groups = split_tags(edge.get_text("admin_group"))
        tags = [tag for group in groups for tag in _split_mask(group)]
        return ";".join([*split_tags(edge.get_text("tags")), *tags])

    return [replace(edge, cells={**edge.cells, "tags": join_tags(edge)}) for edge in edges]


def _split_mask(group: str) -> list[str]:
    """A router may print the names of the groups after their mask, as in "0x5 gold silver"."""
    if len(words := group.split()) > 1 and HEX_MASK.fullmatch(words[0]):
        return [tag for word in words for tag in _split_mask(word)]
    if not HEX_MASK.fullmatch(group):
        return [group]
    mask = int(group, 16)
    return [hex(1 << bit) for bit in range(mask.bit_length()) if mask >> bit & 1]

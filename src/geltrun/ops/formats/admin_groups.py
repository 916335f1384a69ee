"""Turn the administrative groups of imported links into tags.

Routers and BGP-LS report a link's groups as one bit mask (RFC 5305, section 3.1).
"""

import logging
import re
from dataclasses import replace
from pathlib import Path

from geltrun.model.limits import MAX_SITE_NAME_LENGTH
from geltrun.ops.formats.table import MISSING_VALUES, Row, strip_zero_fraction
from geltrun.ops.formats.topology_csv import HEX_MASK, split_tags

_DECIMAL_MASK = re.compile(rf"[0-9]{{1,{MAX_SITE_NAME_LENGTH}}}")

logger = logging.getLogger(__name__)


def convert_admin_groups(path: Path, edges: list[Row]) -> list[Row]:
    """Return ``edges`` with the groups added to their tags. Each bit of a mask is one tag."""
    texts = [strip_zero_fraction(edge.get_text("admin_group")) for edge in edges]
    present_texts = [text for text in texts if text.lower() not in MISSING_VALUES]
    if not present_texts:
        return edges
    if all(map(_DECIMAL_MASK.fullmatch, present_texts)):
        for edge, text in zip(edges, texts, strict=True):
            if _DECIMAL_MASK.fullmatch(text) and int(text).bit_count() > 1:
                raise edge.build_error(
                    "admin_group",
                    f"{int(text):#x} if it is a bit mask, or --column tags=HEADER if it is the "
                    "number of one group",
                )
    if any(map(HEX_MASK.fullmatch, present_texts)):
        logger.warning("%s: each bit of a link's mask becomes a tag, such as 0x1 or 0x4", path)

    def join_tags(edge: Row) -> str:
        groups = split_tags(edge.get_text("admin_group"))
        tags = [tag for group in groups for tag in _split_mask(group)]
        return ";".join([*split_tags(edge.get_text("tags")), *tags])

    return [replace(edge, cells={**edge.cells, "tags": join_tags(edge)}) for edge in edges]


def _split_mask(group: str) -> list[str]:
    if not HEX_MASK.fullmatch(group):
        return [group]
    mask = int(group, 16)
    return [hex(1 << bit) for bit in range(mask.bit_length()) if mask >> bit & 1]

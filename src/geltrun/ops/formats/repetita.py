"""The sections of REPETITA's ``.graph`` and ``.demands`` files."""

import re
from pathlib import Path

from geltrun.model.errors import InputError
from geltrun.ops.formats.table import Row, limit_rows, split_rows


def parse_section(
    path: Path, text: str, keyword: str, columns: list[str], max_row_count: int
) -> list[Row]:
    """A section is a line ``KEYWORD count``, a header line, and ``count`` rows."""
    pattern = rf"^{keyword} +(\d{{1,9}}) *\n[^\n]*\n?(.*?)(?=^[A-Z]+ +\d+ *$|\Z)"
    match = re.search(pattern, text, re.MULTILINE | re.DOTALL)
    if match is None:
        raise InputError(f"{path}: expected a line '{keyword} count'")
    first_row = text.count("\n", 0, match.start(2)) + 1
    rows = list(limit_rows(split_rows(path, match[2], first_row, columns), max_row_count))
    if len(rows) != int(match[1]):
        raise InputError(f"{path}: section {keyword} has {len(rows)} rows; expected {match[1]}")
    return rows

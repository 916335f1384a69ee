"""The durable comparisons of a shadow cluster: one row per cycle, which outlives the event logs.

Past ``MAX_ROW_COUNT`` the two oldest rows merge, so the size is bounded and the totals stay whole.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from geltrun.model.codec import decode_value, encode_value
from geltrun.model.errors import RunError
from geltrun.shadow.comparison import Comparison

MAX_ROW_COUNT = 50_000


class ArchiveRow(NamedTuple):
    first_cycle: int
    last_cycle: int
    comparison: Comparison


def add_comparison(path: Path, cycle: int, comparison: Comparison) -> None:
    """The comparison is durable on return."""
    with _open_transaction(path) as database:
        database.execute(
            "CREATE TABLE IF NOT EXISTS comparisons"
            " (first_cycle INTEGER PRIMARY KEY, last_cycle INTEGER, content BLOB)"
        )
        rows = _select_rows(database, "WHERE first_cycle = ?", cycle)
        _merge_rows(database, [*rows, ArchiveRow(cycle, cycle, comparison)])
        if database.execute("SELECT count(*) FROM comparisons").fetchone()[0] > MAX_ROW_COUNT:
            _merge_rows(database, _select_rows(database, "ORDER BY first_cycle LIMIT 2"))


def read_comparisons(path: Path) -> list[ArchiveRow]:
    if not path.exists():
        return []
    with _open_transaction(path) as database:
        has_table = database.execute("SELECT count(*) FROM sqlite_master").fetchone()[0]
        return _select_rows(database, "ORDER BY first_cycle") if has_table else []


@contextmanager
def _open_transaction(path: Path) -> Iterator[sqlite3.Connection]:
    try:
        with closing(sqlite3.connect(path)) as database, database:
            yield database
    except sqlite3.Error as error:
        raise RunError(f"cannot use {path}: {error}") from error


def _select_rows(database: sqlite3.Connection, clause: str, *parameters: int) -> list[ArchiveRow]:
    rows = database.execute(f"SELECT * FROM comparisons {clause}", parameters).fetchall()
    return [ArchiveRow(first, last, decode_value(blob, Comparison)) for first, last, blob in rows]


def _merge_rows(database: sqlite3.Connection, rows: list[ArchiveRow]) -> None:
    total = sum((row.comparison for row in rows[1:]), rows[0].comparison)
    database.executemany("DELETE FROM comparisons WHERE first_cycle = ?", [row[:1] for row in rows])
    values = rows[0].first_cycle, rows[-1].last_cycle, encode_value(total)
    database.execute("INSERT INTO comparisons VALUES (?, ?, ?)", values)

"""The one reader and writer of text files and delimited tables."""

import csv
import io
import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain, compress, islice, repeat
from pathlib import Path
from typing import NamedTuple
from unicodedata import normalize

from geltrun.model.errors import InputError
from geltrun.model.limits import check_count
from geltrun.model.spelling import fold_spelling
from geltrun.ops.formats.columns import Schema, normalize_header
from geltrun.ops.formats.units import Quantity
from geltrun.storage.files import read_file

DELIMITERS = ",;\t|"
MISSING_VALUES = frozenset(
    {"", "-", "--", "\N{EN DASH}", "\N{EM DASH}", "n/a", "#n/a", "nan", "-nan", "none", "null"}
    | {"<na>", "<null>", "(null)", "(none)", "(blank)", "\\n", "noobject", "undefined"}
)
LIST_COLUMNS = ("srlg", "tags")  # each line of their cells is an item
MAX_HEADER_LINE = 20  # titles and comments may precede the header
MAX_LINE_COUNT = 16_000_000
MAX_ROW_LENGTH = 2**20
DECIMAL_COMMA = re.compile(r"[-+\N{MINUS SIGN}]?\d[\d. \xa0\u202f]*,\d+(?:[eE][-+]?\d+)?\s*[^\d,]*")
# A comma in these columns says nothing about the file's numbers.
TEXT_COLUMN = re.compile(
    r"(?:source|target)(?:_termination)?|site|circuit_id|srlg|tags|admin_group|status|class|provider"
    r"|router|time.*"
)
# "1,2" in such a column may be a list or a number, so it affects only a DOT_GROUPED_NUMBER.
IGNORED_COLUMN = re.compile(r"column \d+|")
DOT_GROUPED_NUMBER = re.compile(r"[1-9]\d{0,2}(?:\.\d{3})+")
# Digit groups that cannot be decimals: "1 200", "1,200,000" and "1,200.5", but not "1,200".
GROUPED_NUMBER = re.compile(r"(?!\d+,\d+$)[1-9]\d{0,2}(?:[, ]\d{3})+(?:\.\d+)?")
# Text that a spreadsheet would execute. A sign before plain words, as in "-1" or "@hub", can call
# nothing, and is left unescaped so that other tools can join on it. See journal/site-names.md.
FORMULA = re.compile(r"=|[-+@].*[^\w .-]")


class Header(NamedTuple):
    line_index: int  # of its last line
    delimiter: str
    cells: list[str]


@dataclass(frozen=True, slots=True)
class Row:
    """One record. Its accessors raise errors that name the file, the row and the value."""

    location: str
    cells: Mapping[str, str]
    has_decimal_comma: bool = False
    has_ignored_decimal_comma: bool = False  # in an ignored column of its file

    def build_error(self, column: str, expected: str) -> InputError:
        value = self.get_text(column)
        return InputError(f"{self.location}: {column} is {value[:80]!r}; expected {expected}")

    def get_text(self, column: str) -> str:
        return self.cells.get(column, "")

    def parse_number(
        self, column: str, minimum: float, maximum: float, default: float | None = None
    ) -> float:
        """A cell without a value is ``default``, and an error if that is None."""
        text = self.get_text(column)
        if text.lower() in MISSING_VALUES and default is not None:
            return default
        return self._check_range(column, self._convert_number(column, text), minimum, maximum)

    def parse_integer(self, column: str, minimum: int, maximum: int) -> int:
        if not (value := self.parse_number(column, minimum, maximum)).is_integer():
            raise self.build_error(column, "an integer")
        return int(value)

    def parse_quantity(
        self,
        quantity: Quantity,
        column: str = "",
        default: float = math.nan,
        checks_range: bool = True,
    ) -> float:
        """Return the cell in the unit whose factor is 1, or ``default`` if it has no value."""
        column = column or quantity.find_column(self.cells)
        text = self.get_text(column)
        if text.lower() in MISSING_VALUES:
            return default
        text, factor = quantity.split_cell(text, quantity.column_units.get(column))
        value = self._convert_number(column, text)
        factor = factor or quantity.get_factor(quantity.column_units.get(column))
        if checks_range or not math.isfinite(value):
            self._check_range(column, value, 0, quantity.maximum / factor)
        return value if factor == 1 else round(factor * value, 12) or factor * value

    def get_site_name(self, column: str) -> str:
        if not (name := self.get_text(column)):
            raise self.build_error(column, "a site name")
        return name

    def parse_site(
        self, column: str, site_index: Mapping[str, int], expected: str = "a site of the topology"
    ) -> int:
        index = site_index.get(self.get_text(column))
        if index is None:
            raise self.build_error(column, expected)
        return index

    def _convert_number(self, column: str, text: str) -> float:
        if not text.isascii():
            text = normalize("NFKC", text).replace("\N{MINUS SIGN}", "-")
        has_decimal_comma = self.has_decimal_comma or (
            self.has_ignored_decimal_comma and DOT_GROUPED_NUMBER.fullmatch(text)
        )
        if has_decimal_comma:
            text = text.translate(str.maketrans(",.", ".,"))
        if ("," in text or " " in text) and GROUPED_NUMBER.fullmatch(text):
            text = re.sub("[, ]", "", text)
        if has_decimal_comma and "," in text:
            raise self.build_error(column, "a decimal comma, as elsewhere in the file, and no '.'")
        try:
            return float(text)
        except ValueError:
            raise self.build_error(column, "a number with no unit or digit grouping") from None

    def _check_range(self, column: str, value: float, minimum: float, maximum: float) -> float:
        if not (minimum <= value <= maximum and math.isfinite(value)):
            raise self.build_error(column, f"a number from {minimum:g} to {maximum:g}")
        return value


def normalize_cell(text: str, column: str = "") -> str:
    """Return the one spelling by which files are joined: NFC, one line, no padding or escape."""
    text = (
        normalize("NFC", text)
        .lstrip("\N{BYTE ORDER MARK}")
        .strip()
        .replace("\n", ";" if column in LIST_COLUMNS else " ")
        .replace("\t", " ")
    )
    return text[1:] if text.startswith("'") and FORMULA.match(text, 1) else text


def record_spelling(spellings: dict[str, str], row: Row, column: str, name: str) -> None:
    """Add ``name`` to ``spellings``, by folded spelling. A second spelling would split it."""
    spelling = spellings.setdefault(fold_spelling(name), name)
    if spelling != name:
        raise row.build_error(column, f"{spelling!r}, as in an earlier row")


def write_table(path: Path, columns: Mapping[str, Iterable[object]]) -> None:
    """Write a CSV file, with an apostrophe before each cell that matches ``FORMULA``."""
    with path.open("w", encoding="utf-8", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(
            [f"'{cell}" if FORMULA.match(cell) else cell for cell in map(str, row)]
            for row in [tuple(columns), *zip(*columns.values(), strict=True)]
        )


def read_text(path: Path, max_bytes: int | None = None) -> str:
    try:
        text = io.TextIOWrapper(io.BytesIO(read_file(path, max_bytes)), "utf-8-sig").read()
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text; save it as UTF-8 ({error})") from error
    check_count(path, "lines", text.count("\n"), 0, MAX_LINE_COUNT)
    return text


def read_table(
    path: Path, required_columns: Sequence[str], schema: Schema | None = None
) -> Iterator[Row]:
    rows = parse_table(path, read_text(path), required_columns, schema)
    if rows is None:
        raise InputError(f"{path}: expected a header row with {','.join(required_columns)}")
    return rows


def parse_table(
    path: Path, text: str, required_columns: Sequence[str], schema: Schema | None = None
) -> Iterator[Row] | None:
    """Return the rows below the first header that has ``required_columns``, or None."""
    for header in find_header_candidates(text):
        line_index, _, cells = header
        columns = schema.find_columns(cells) if schema else list(map(normalize_header, cells))
        if set(required_columns) <= set(columns):
            if schema:
                schema.check_headers(f"{path}, row {line_index + 1}", cells)
                columns = [
                    column or (cell and f"column {index + 1}")
                    for index, (column, cell) in enumerate(zip(columns, cells, strict=True))
                ]
            return parse_rows(path, text, header, columns)
    return None


def find_header_candidates(text: str) -> Iterator[Header]:
    """Yield the record that starts at each of the first lines, with each delimiter."""
    lines = list(islice(_split_lines(text), 2 * MAX_HEADER_LINE))
    for line_index in range(min(len(lines), MAX_HEADER_LINE)):
        for delimiter in DELIMITERS:
            if len(lines[line_index]) > csv.field_size_limit():
                continue
            # A quoted cell may continue in the next lines.
            reader = csv.reader(lines[line_index:], delimiter=delimiter, skipinitialspace=True)
            with suppress(csv.Error):
                cells = list(map(normalize_cell, next(reader)))
                yield Header(line_index + reader.line_num - 1, delimiter, cells)


def parse_rows(path: Path, text: str, header: Header, columns: list[str]) -> Iterator[Row]:
    """Yield the non-empty rows below the header. Rows count from 1, as in a spreadsheet."""
    header_index, delimiter = header.line_index, header.delimiter
    for column, count in Counter(columns).items():
        if column and count > 1:
            raise InputError(f"{path}, row {header_index + 1}: column {column!r} is repeated")
    is_ignored = [bool(IGNORED_COLUMN.fullmatch(column)) for column in columns]
    is_numeric = [not (TEXT_COLUMN.fullmatch(c) or IGNORED_COLUMN.fullmatch(c)) for c in columns]
    has_decimal_comma, has_ignored_decimal_comma = (
        delimiter == ";"
        and "," in text
        and any(
            DECIMAL_COMMA.fullmatch(cell)
            for _, cells in _read_records(path, text, header_index + 1, delimiter)
            for cell in compress(cells, is_selected)
        )
        for is_selected in (is_numeric, is_ignored)
    )
    empty_cells = dict.fromkeys(columns, "")
    for location, cells in _read_records(path, text, header_index + 1, delimiter, columns):
        if cells == ["```"]:
            raise InputError(f"{location}: '```' is a Markdown fence; expected a row of the table")
        if any(cells[len(columns) :]):
            raise _build_length_error(location, delimiter.join(cells), len(cells), len(columns))
        if any(cells) and cells != header.cells:  # concatenated exports repeat the header
            values = empty_cells | dict(zip(columns, cells, strict=False))
            yield Row(location, values, has_decimal_comma, has_ignored_decimal_comma)


def limit_rows(rows: Iterable[Row], max_row_count: int) -> Iterator[Row]:
    """Refuse an oversized table at its first excess row, before it is all in memory."""
    for index, row in enumerate(rows):
        if index == max_row_count:
            raise InputError(f"{row.location}: expected at most {max_row_count:,} rows")
        yield row


def split_rows(path: Path, text: str, first_row: int, columns: Sequence[str]) -> Iterator[Row]:
    """Yield the non-empty rows of whitespace-separated ``text``, which starts at ``first_row``."""
    for number, line in enumerate(_split_lines(text), first_row):
        if cells := line.split(maxsplit=len(columns)):
            location = f"{path}, row {number}"
            if len(cells) != len(columns):
                raise _build_length_error(location, line.strip(), len(cells), len(columns))
            yield Row(location, dict(zip(columns, map(normalize_cell, cells), strict=True)))


def _split_lines(text: str) -> Iterator[str]:
    """Unlike ``splitlines`` and ``StringIO``, this holds no copy of ``text``."""
    return (match[0] for match in re.finditer(r".+\n?|\n", text))


def _read_records(
    path: Path, text: str, first_line_index: int, delimiter: str, columns: Sequence[str] = ()
) -> Iterator[tuple[str, list[str]]]:
    """Yield each record's location and cells. ``csv`` limits a cell's length but not a record's."""
    row_number, row_length = first_line_index, 0

    def read_lines() -> Iterator[str]:
        nonlocal row_number, row_length
        for line in islice(_split_lines(text), first_line_index, None):
            row_number, row_length = row_number + 1, row_length + len(line)
            if row_length > MAX_ROW_LENGTH:
                raise csv.Error(f"expected at most {MAX_ROW_LENGTH:,} characters")
            yield line

    reader = csv.reader(read_lines(), delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for cells in reader:
            row_length = 0
            if any(cells):
                normalized = map(normalize_cell, cells, chain(columns, repeat("")))
                yield f"{path}, row {row_number}", list(normalized)
    except csv.Error as error:
        raise InputError(f"{path}, row {row_number}: {error}") from error


def _build_length_error(location: str, line: str, cell_count: int, expected: int) -> InputError:
    count_text = "too many" if cell_count > expected else cell_count
    return InputError(f"{location}: {line[:80]!r} has {count_text} cells; expected {expected}")

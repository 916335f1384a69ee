"""Which spellings of a name mean the same."""

from unicodedata import category, normalize


def fold_spelling(name: str) -> str:
    """Return one key for names that differ only in case, width, a final ".", ".0" or ",0", repeated
    spaces or invisible characters.
    """
    if not name.isascii():
        name = normalize("NFKC", "".join(each for each in name if category(each) != "Cf"))
    name = " ".join(name.casefold().split()).rstrip(".")
    return name[:-2] if name.endswith((".0", ",0")) and name[:-2].isdecimal() else name


def strip_zero_fraction(name: str) -> str:
    """Return "2" for "2.0", which is how pandas writes an integer column that has a blank."""
    return name[:-2] if name.endswith(".0") and name[:-2].isdecimal() else name

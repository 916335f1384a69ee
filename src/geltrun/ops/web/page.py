"""The page as one HTML document, with its style, scripts and any exported data inline."""

import base64
import gzip
import hashlib
from importlib.resources import files
from pathlib import Path
from string import Template

import msgspec

from geltrun.model.errors import InputError
from geltrun.ops.web.export import Export
from geltrun.ops.web.source import Query

LIBRARY_NAMES = ("preact.umd.js", "hooks.umd.js", "htm.umd.js", "uPlot.iife.min.js", "leaflet.js")
SCRIPT_NAMES = (
    *("elements.js", "route.js", "client.js", "views.js", "search.js", "land.js", "map.js"),
    *("network.js", "chart.js", "timeline.js", "figures.js", "panels.js", "detail.js", "main.js"),
)
STYLE_NAMES = ("vendor/leaflet.css", "vendor/uPlot.min.css", "page.css")
GENERATOR_TAG = b'<meta name="generator" content="geltrun">'


def render_page(name: str, first_query: Query, export: Export | None = None) -> bytes:
    """``first_query`` selects the instant if the URL does not."""
    assets = {
        "libraries": "\n".join(_read_asset(f"vendor/{each}") for each in LIBRARY_NAMES),
        "script": "\n".join(map(_read_asset, SCRIPT_NAMES)),
        "style": "\n".join(map(_read_asset, STYLE_NAMES)),
    }
    content = export and gzip.compress(msgspec.json.encode(export), compresslevel=6)
    data = {"name": name, "first_query": first_query, "export_gzip": content}
    document = Template(_read_asset("page.html")).substitute(
        assets | {f"{key}_hash": _compute_hash(text) for key, text in assets.items()},
        licenses=_read_asset("vendor/LICENSES.txt"),
        # Without "<", no name can end the element that holds the data.
        data=msgspec.json.encode(data).decode().replace("<", "\\u003c"),
    )
    return document.encode()


def check_page_path(path: Path) -> None:
    """Raise ``InputError`` unless ``path`` is new or an earlier page."""
    if not path.parent.is_dir():
        raise InputError(f"cannot write {path}: {path.parent} is not a directory")
    if path.exists():
        with path.open("rb") as file:
            if GENERATOR_TAG not in file.read(256):
                raise InputError(
                    f"{path} exists and is not a geltrun page; choose another --output"
                )


def _read_asset(name: str) -> str:
    return (files("geltrun.ops.web") / "static" / name).read_text(encoding="utf-8")


def _compute_hash(text: str) -> str:
    return "sha256-" + base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()

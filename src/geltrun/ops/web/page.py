"""The page as one HTML document, with its style, scripts and data inline."""

import base64
import hashlib
from dataclasses import dataclass
from importlib.resources import files
from pathlib import Path
from string import Template

import msgspec

from geltrun.model.errors import InputError
from geltrun.ops.web.content import NamedReport, PageState
from geltrun.ops.web.layout import MapLayout
from geltrun.storage.files import stage_files

SCRIPT_NAMES = ("elements.js", "land.js", "map.js", "chart.js", "panels.js", "main.js")
GENERATOR_TAG = b'<meta name="generator" content="geltrun">'


@dataclass(frozen=True)
class Page:
    name: str
    layout: MapLayout
    reports: list[NamedReport]  # the run's own is first, once it has finished
    state: PageState


def render_page(page: Page) -> bytes:
    script, style = "\n".join(map(_read_asset, SCRIPT_NAMES)), _read_asset("page.css")
    document = Template(_read_asset("page.html")).substitute(
        script=script,
        script_hash=_compute_hash(script),
        style=style,
        style_hash=_compute_hash(style),
        # Without "<", no site name can end the element that holds the data.
        data=msgspec.json.encode(page).decode().replace("<", "\\u003c"),
    )
    return document.encode()


def write_page(page: Page, path: Path) -> None:
    """Replace ``path`` only if it is an earlier page."""
    if not path.parent.is_dir():
        raise InputError(f"cannot write {path}: {path.parent} is not a directory")
    if path.exists():
        with path.open("rb") as file:
            if GENERATOR_TAG not in file.read(256):
                raise InputError(
                    f"{path} exists and is not a geltrun page; choose another --output"
                )
    with stage_files(path.parent) as staging_directory:
        (staging_directory / path.name).write_bytes(render_page(page))


def _read_asset(name: str) -> str:
    return (files("geltrun.ops.web") / "static" / name).read_text(encoding="utf-8")


def _compute_hash(text: str) -> str:
    return "sha256-" + base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()

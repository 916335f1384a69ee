"""Every relative link in the Markdown files resolves to a file and, with a fragment, a heading."""

import re
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt

REPOSITORY = Path(__file__).resolve().parents[1]


def parse_page(page):
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


def list_links(page):
    """Return the target path and the fragment of each relative link or image in ``page``."""
    urls = [
        urlsplit(child.attrs["href" if child.type == "link_open" else "src"])
        for token in parse_page(page)
        for child in token.children or ()
        if child.type in ("link_open", "image")
    ]
    return [
        ((page.parent / unquote(url.path or page.name)).resolve(), unquote(url.fragment))
        for url in urls
        if not url.scheme
    ]


def list_anchors(page):
    return [
        re.sub(r"[^\w\- ]", "", text.content.lower()).replace(" ", "-")
        for opening, text in pairwise(parse_page(page))
        if opening.type == "heading_open"
    ]


def find_broken_links(page):
    return [
        (target, fragment)
        for target, fragment in list_links(page)
        if not target.exists() or (fragment and fragment not in list_anchors(target))
    ]


@pytest.mark.parametrize("pattern", ["*.md", "docs/**/*.md", "journal/**/*.md"])
def test_relative_links_resolve(pattern):
    pages = list(REPOSITORY.glob(pattern))
    assert pages
    assert [(page, link) for page in pages for link in find_broken_links(page)] == []


def test_missing_files_and_headings_are_detected(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# 1. A `title`\n\n[a](#1-a-title) [b](page.md#absent) ![c](absent.png)\n")
    assert find_broken_links(page) == [(page, "absent"), (tmp_path / "absent.png", "")]


def test_the_index_links_to_every_page_of_the_manual():
    manual = REPOSITORY / "docs"
    pages = {page for page in manual.rglob("*.md") if page.parent.name != "benchmarks"}
    linked_pages = {target for target, _ in list_links(manual / "README.md")}
    assert pages - linked_pages == {manual / "README.md"}


def test_the_known_issues_name_existing_tests():
    names = re.findall(r"`([^` ]+)`", (REPOSITORY / "docs/known-issues.md").read_text())
    source = "".join(path.read_text() for path in (REPOSITORY / "tests").rglob("test_*.py"))
    test_names = {name for name in names if name.startswith("test_")}
    assert test_names
    assert test_names - set(re.findall(r"def (test_\w+)", source)) == set()
    paths = [name if name.startswith("tests/") else f"tests/cases/{name}" for name in names]
    assert [
        path for path in paths if path.count("/") > 2 and not (REPOSITORY / path).exists()
    ] == []

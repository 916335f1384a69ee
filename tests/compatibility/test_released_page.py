"""The web page opens the directory and the report that a release wrote."""

import tarfile
from pathlib import Path

import pytest
from playwright.sync_api import expect

from tests.browser import open_page
from tests.commands import run_command
from tests.programs import require_program

ARCHIVES = sorted(Path(__file__).parent.glob("run-*.tar.xz"))


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_released_run_opens_in_the_page(archive_path, tmp_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path / "run", filter="data")
    assert run_command("web", tmp_path / "run", "--output", tmp_path / "page.html") == 0
    with open_page(require_program("chromium")) as page:
        page.goto((tmp_path / "page.html").as_uri())
        page.locator("#links tbody a").first.click()
        page.locator("#link-history").wait_for()
        expect(page.locator("#phase")).to_have_text("finished")
        expect(page.locator(".promise", has_text="overload")).to_contain_text("held")

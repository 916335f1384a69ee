"""The system's Chromium, driven by Playwright."""

from contextlib import contextmanager
from urllib.parse import urlsplit

from playwright.sync_api import sync_playwright

BROWSER_OPTIONS = ["--disable-gpu", "--disable-quic"]


def is_error(message):
    """A query to a server that the test has stopped is no error of the page."""
    url = urlsplit(message.location["url"])
    is_query = url.hostname == "127.0.0.1" and url.path.endswith(".json")
    return message.type == "error" and not (is_query and "net::ERR_" in message.text)


@contextmanager
def open_page(chromium_path):
    """Yield a page. Fail on a script error or a blocked resource."""
    errors = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium_path, args=BROWSER_OPTIONS)
        page = browser.new_page(viewport={"width": 1440, "height": 900})
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: errors.append(message) if is_error(message) else None)
        yield page
        browser.close()
    assert not errors, errors

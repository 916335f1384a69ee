"""Serving the web page, and reading what it draws."""

import re
from contextlib import contextmanager

from playwright.sync_api import expect

from tests.commands import start_command

MAP = "#network .map"


@contextmanager
def serve_page(directory, *options, port=0):
    with start_command("web", directory, "--port", port, *options) as server:
        line = server.stdout.readline()
        assert line.startswith("Serving http://127.0.0.1:"), line
        yield line.split()[-1]


def run_operation(*arguments, exit_statuses=(0,)):
    """Playwright occupies this thread's event loop, so the command needs its own process."""
    with start_command(*arguments) as process:
        output, _ = process.communicate()
        assert process.returncode in exit_statuses, output
    return output


def wait_for_plans(page):
    expect(page.locator("#phase")).to_have_text("live")
    expect(get_figure(page, "Routers on plan")).to_contain_text("4 / 4")
    expect(get_figure(page, "Delivered").locator("strong")).to_have_text(re.compile(r"1\d\d\.\d G"))


def get_promise(page, name):
    return page.locator(".promise", has_text=name).locator(".badge")


def get_figure(page, label):
    return page.locator(".figure", has_text=label)


def get_problem(page, kind):
    return page.locator("#attention li", has_text=kind)


def select_cycle(page, cycle):
    page.get_by_label("Go to cycle").fill(str(cycle))
    page.keyboard.press("Enter")
    page.locator("#attention .heading", has_text=f"end of cycle {cycle}").wait_for()


def open_match(page, text, subject):
    page.get_by_role("combobox").fill(text)
    page.get_by_role("option", name=subject).first.click()


def read_line_style(page, bundle):
    script = "(map, i) => ['color', 'dashArray'].map(key => map.networkMap.lines[i].options[key])"
    return tuple(page.locator(MAP).evaluate(script, bundle))


def read_site_style(page, site):
    script = (
        "(map, i) => ['fillColor', 'stroke'].map(key => map.networkMap.markers[i].options[key])"
    )
    return tuple(page.locator(MAP).evaluate(script, site))


def read_site_pixels(page):
    """Return each site's position in the window."""
    return page.locator(MAP).evaluate("""element => {
        const {map, points} = element.networkMap, {x, y} = element.getBoundingClientRect();
        return points.map(point => map.latLngToContainerPoint(point)).map(p => [p.x + x, p.y + y]);
    }""")

import pytest
from playwright.sync_api import expect

from geltrun.model.scenario import Fault, FaultKind
from tests.bottleneck_network import write_bottleneck_scenario
from tests.browser import open_page
from tests.commands import run_command
from tests.programs import require_program

expect.set_options(timeout=120_000)


@pytest.fixture
def page():
    with open_page(require_program("chromium")) as browser_page:
        yield browser_page


@pytest.fixture(scope="session")
def fault_run(tmp_path_factory):
    """One member from B to C is down in cycles 2 and 3, and both in 3. Slice 1 falls back in 4."""
    root = tmp_path_factory.mktemp("faults")
    faults = [
        Fault(FaultKind.CONTROLLER_KILL, 1, 1, 6),
        Fault(FaultKind.LINK_DOWN, 1, 2, 4),
        Fault(FaultKind.LINK_DOWN, 2, 3, 4),
    ]
    scenario_directory = write_bottleneck_scenario(root / "scenario", 8, faults)
    run_command("simulate", scenario_directory, "--output", root / "run")
    return root / "run"

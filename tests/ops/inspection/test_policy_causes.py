"""What `show` reports when the operator's policy limits a demand."""

import pytest

from tests.commands import read_view, run_command
from tests.policy_network import EXCLUSION, write_policy, write_tagged_scenario


def simulate_policy(tmp_path, text, **scenario_options):
    scenario = write_tagged_scenario(tmp_path / "scenario", row_count=3, **scenario_options)
    policy = write_policy(tmp_path, text)
    run_command("simulate", scenario, "--policy", policy, "--output", tmp_path / "run")
    return tmp_path / "run"


def test_a_hard_ceiling_is_named_and_limits_budgets_and_headroom(tmp_path, capsys):
    run = simulate_policy(tmp_path, "[[ceilings]]\nmax_utilization = 0.2\nhard = true\n")
    demand = read_view(capsys, "show", run, "demand", "fra", "nyc")
    assert demand["limited_by"] == "ceiling"
    assert demand["paths"][0]["headroom_gbps"] < 1
    slices = read_view(capsys, "show", run, "link", "fra", "nyc")["slices"]
    assert 19 < sum(row["budget_gbps"] for row in slices) <= 20.001


@pytest.mark.parametrize("classes", [(), ("interactive", "default", "bulk")])
def test_an_exclusion_of_the_only_live_path_is_named(tmp_path, capsys, classes):
    events = '[[events]]\nkind = "link_down"\nlink = "TAT-2"\nstart_cycle = 1\n'
    text = EXCLUSION + "classes = 'default'\n"
    run = simulate_policy(tmp_path, text, classes=classes, events=events)
    assert read_view(capsys, "show", run, "demand", "fra", "nyc")["limited_by"] == "exclusion"

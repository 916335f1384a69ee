"""Scenarios with several rows per cycle, offsets and shared-risk groups."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import UNSET

from geltrun.cli.main import main
from geltrun.lab.generator.dynamics import add_shift, add_transfers, divide_cycles
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.ops.formats.scenario import read_scenario, write_scenario

BASE = generate_scenario("small", cycle_count=8)
DIVIDED = replace(divide_cycles(BASE, 10), faults=())


def read_edited_scenario(directory, old="", new="", event=None):
    write_scenario(DIVIDED, directory)
    path = directory / "scenario.toml"
    suffix = f'\n[[events]]\nkind = "link_down"\nstart_cycle = 1\n{event}' if event else ""
    path.write_text(path.read_text().replace(old, new) + suffix)
    return read_scenario(directory)


def test_traffic_changes_do_not_concentrate_at_the_start_of_a_cycle():
    assert (DIVIDED.cycle_s, DIVIDED.cycle_count, DIVIDED.traffic.interval_s) == (300, 8, 30)
    rate_gbps = DIVIDED.traffic.rate_gbps
    assert rate_gbps.mean() == pytest.approx(BASE.traffic.rate_gbps.mean(), rel=0.02)
    change_gbps = np.abs(np.diff(rate_gbps, axis=0)).sum(axis=1)
    assert change_gbps[9::10].mean() < 1.3 * change_gbps.mean()


def test_transfers_last_one_to_six_minutes():
    is_on = add_transfers(DIVIDED, 0.25).traffic.rate_gbps > 0
    assert np.mean(~is_on.all(axis=0)) == pytest.approx(0.25, abs=0.08)
    row_counts = np.concatenate([np.diff(np.flatnonzero(np.diff(each))) for each in is_on.T])
    assert (row_counts.min(), row_counts.max()) == (2, 12)


def test_a_shift_starts_and_ends_in_mid_cycle():
    shifted = add_shift(DIVIDED, np.full(182, 2.0), 2.4)
    factor = shifted.traffic.rate_gbps[:, 0] / DIVIDED.traffic.rate_gbps[:, 0]
    assert factor.tolist() == [1] * 24 + [2] * 24 + [1] * 24 + [2] * 8


def test_generate_writes_rows_inside_cycles(tmp_path):
    options = ["--cycles", "3", "--rows-per-cycle", "10", "--on-off", "0.25"]
    assert main(["generate", "small", str(tmp_path), *options]) == 0
    scenario = read_scenario(tmp_path)
    assert (scenario.cycle_s, scenario.cycle_count, scenario.traffic.row_count) == (300, 3, 30)
    assert not scenario.traffic.rate_gbps.all()


def test_groups_change_neither_the_topology_nor_the_traffic_of_a_seed():
    assert BASE.topology.group_links
    assert BASE.topology.is_same_network(replace(BASE.topology, risk_groups=UNSET))
    # Both values are those of release 0.2.0.
    assert compute_digest(BASE.topology.link_capacity_gbps) == "32326a84505e7cef"
    assert BASE.traffic.rate_gbps.sum() == pytest.approx(124662.664, rel=1e-6)


def test_an_event_fails_every_link_of_a_group_at_its_offset(tmp_path):
    name, links = next(iter(BASE.topology.group_links.items()))
    scenario = read_edited_scenario(tmp_path, event=f'srlg = "{name}"\noffset_s = 440')
    assert scenario.find_failed_links(2, 139) == []
    assert scenario.find_failed_links(2, 140) == list(links)
    write_scenario(scenario, tmp_path)
    assert read_scenario(tmp_path).faults == scenario.faults


@pytest.mark.parametrize(
    ("edit", "expected_message"),
    [
        ({"old": "cycle_s = 300.0", "new": "cycle_s = 100"}, "cycle_s is 100; expected"),
        ({"old": "cycle_s = 300.0", "new": "cycle_s = 1"}, "cycle_s is 1; expected"),
        ({"event": "link = 0\noffset_s = -1"}, "offset_s is -1"),
        ({"event": "link = 0\noffset_s = nan"}, "offset_s is nan"),
        ({"event": 'srlg = "missing"'}, "event 1.*'missing'"),
        ({"event": 'link = "missing"'}, "event 1: link is .*missing"),
    ],
)
def test_bad_times_and_targets_are_refused(tmp_path, edit, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_edited_scenario(tmp_path, **edit)

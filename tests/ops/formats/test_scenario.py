import csv
import json
import re
import zipfile
from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.model.scenario import Fault, FaultKind, TelemetryModel, TelemetrySettings
from geltrun.ops.formats import traffic_npz
from geltrun.ops.formats.scenario import read_scenario, write_scenario

LINK_HEADER = "source,target,capacity_gbps,latency_ms\n"
KILL_EVENT = '[[events]]\nkind = "controller_kill"\nstart_cycle = 3\n'
STEP_EVENT = '[[events]]\nkind = "clock_step"\nsite = "a"\nstart_cycle = 3\n'


def save_traffic(path, **overrides):
    arrays = {
        "source": ["b", "a", "a", "a"],
        "target": ["a", "c", "b", "a"],
        "rate_gbps": [[1, 2, 0, 4], [5, 6, 7, 8]],
        "start_time": 0,
        "interval_s": 300,
    }
    np.savez(
        path, **{key: value for key, value in (arrays | overrides).items() if value is not None}
    )


@pytest.fixture
def directory(tmp_path):
    """A scenario with a zero-capacity link, zero and self demands, and an unreachable site."""
    (tmp_path / "sites.csv").write_text("site,latitude,longitude\na,1,2\nb,,\nc,,\n")
    (tmp_path / "links.csv").write_text(LINK_HEADER + "a,b,10,1\nb,a,0,0\n")
    save_traffic(tmp_path / "traffic.npz")
    save_traffic(tmp_path / "history.npz")
    return tmp_path


def test_minimal_scenario_gets_defaults_and_sorted_pairs(directory):
    scenario = read_scenario(directory)
    assert (scenario.slice_count, scenario.paths_per_demand, scenario.faults) == (3, 4, ())
    assert scenario.traffic.target.tolist() == [0, 1, 2, 0]
    assert scenario.traffic.rate_gbps.tolist() == [[4, 0, 2, 1], [8, 7, 6, 5]]


def test_round_trip_preserves_every_value(tmp_path):
    scenario = generate_scenario("small", seed=3)
    scenario = replace(
        scenario,
        faults=(
            *scenario.faults,
            Fault(FaultKind.CONTROLLER_ROGUE, 2, 1, is_creeping=True, instance=1),
            Fault(FaultKind.ROUTER_POWER_LOSS, 5, 1, 1),
            Fault(FaultKind.CLOCK_STEP, 4, 1, 3, step_s=-20.5),
            Fault(FaultKind.SHARE_OUTAGE, 1, 2),
            Fault(FaultKind.SHARE_ROGUE, 0, 2, 4),
        ),
        controllers_per_slice=2,
        telemetry=TelemetrySettings(TelemetryModel.OWN_LOW, 0.3, 0.0),
    )
    write_scenario(generate_scenario("small"), tmp_path)
    write_scenario(scenario, tmp_path)
    assert compute_digest(read_scenario(tmp_path)) == compute_digest(scenario)


def test_an_event_can_be_appended_to_a_written_scenario(tmp_path):
    write_scenario(generate_scenario("small"), tmp_path)
    with (tmp_path / "scenario.toml").open("a") as file:
        file.write(KILL_EVENT + "slice = 0")
    assert read_scenario(tmp_path).faults[-1] == Fault(FaultKind.CONTROLLER_KILL, 0, 3)


@pytest.mark.parametrize(
    ("name", "expected_name", "expected_cell"),
    [
        *((name,) * 3 for name in ("-1", "+44-lon", "@hub", "'s", 'a,"b"', "a\u200cb", "a\xa0b")),
        *((name, name, "'" + name) for name in ("=1+1", "@SUM(A1)", "-a|b!c", "+[a]b")),
        ("'=a", "=a", "'=a"),
        ("\t=a", "=a", "'=a"),
        (" e\u0301\nb ", "é b", "é b"),
    ],
)
def test_a_site_name_matches_across_files_and_is_written_as_text(
    directory, name, expected_name, expected_cell
):
    for file_name, row in ("sites.csv", [name, "", ""]), ("links.csv", ["a", name, 1, 1]):
        with (directory / file_name).open("a", encoding="utf-8") as file:
            csv.writer(file).writerow(row)
    save_traffic(directory / "traffic.npz", source=[name, "a", "a", "a"])
    (directory / "scenario.toml").write_text(
        f"[[events]]\nkind = 'router_restart'\nstart_cycle = 1\nsite = {json.dumps(name)}"
    )
    scenario = read_scenario(directory)
    assert scenario.topology.site_names[3] == expected_name
    assert scenario.faults[0].target == scenario.traffic.source[-1] == 3
    write_scenario(scenario, directory / "copy")
    with (directory / "copy/sites.csv").open(encoding="utf-8") as file:
        assert list(csv.reader(file))[-1][0] == expected_cell
    assert compute_digest(read_scenario(directory / "copy")) == compute_digest(scenario)


def test_excess_slices_and_events_without_effect_are_dropped(directory):
    events = [KILL_EVENT + keys for keys in ("slice = 7", "slice = 1\nend_cycle = 3", "slice = 2")]
    (directory / "scenario.toml").write_text("\n".join(["slice_count = 8", *events]))
    scenario = read_scenario(directory)
    assert (scenario.slice_count, scenario.faults) == (3, (Fault(FaultKind.CONTROLLER_KILL, 2, 3),))


def test_user_files_are_not_overwritten(directory):
    with pytest.raises(InputError, match="did not write"):
        write_scenario(generate_scenario("small"), directory)
    with pytest.raises(InputError, match="is a file"):
        write_scenario(generate_scenario("small"), directory / "sites.csv")
    assert read_scenario(directory).topology.site_names == ("a", "b", "c")


@pytest.mark.parametrize(
    ("file_name", "text", "expected"),
    [
        ("sites.csv", "site\na\nb\na\n", "row 4: site is 'a'"),
        ("sites.csv", "site,latitude\na,91\n", "row 2: latitude is '91'"),
        ("sites.csv", "site\n\x1b[2J\n", "row 2: site is '\\x1b[2J'"),
        ("sites.csv", "```\nsite\na\n```\n", "row 4: '```' is a Markdown fence"),
        ("links.csv", "", "expected a header row"),
        ("links.csv", LINK_HEADER + "a,x,1,1", "row 2: target is 'x'"),
        ("links.csv", LINK_HEADER + "a,b,1,1\na,b,-1,1", "row 3: capacity_gbps is '-1'"),
        ("links.csv", LINK_HEADER + "a,b,nan,1", "row 2: capacity_gbps is 'nan'"),
        ("links.csv", LINK_HEADER + "a,b,1", "row 2: latency_ms is ''"),
        ("links.csv", LINK_HEADER + "a,b,1,200,1", "row 2: 'a,b,1,200,1' has too many cells"),
        ("links.csv", LINK_HEADER + 'a,b,1,"1', "row 2: unexpected end of data"),
        ("scenario.toml", "slice_count = ", "Invalid value"),
        ("scenario.toml", "slices = 2", "unknown key 'slices'"),
        ("scenario.toml", "slice_count = 0", "slice_count is 0"),
        ("scenario.toml", "seed = true", "seed is True"),
        ("scenario.toml", "format_version = 5", "format_version is 5"),
        ("scenario.toml", "[classes]\nlatency_factor = 0.5", "latency_factor is 0.5"),
        ("scenario.toml", "[telemetry]\nmodel = 'exact'", "model is 'exact'"),
        ("scenario.toml", "[telemetry]\nmax_divergence = nan", "max_divergence is nan"),
        ("scenario.toml", "[[events]]\nkind = 'flood'", "event 1: kind is 'flood'"),
        ("scenario.toml", KILL_EVENT, "requires the key slice"),
        ("scenario.toml", KILL_EVENT + "slice = 3", "event 1: slice is 3"),
        ("scenario.toml", KILL_EVENT + "link = 0", "unknown key 'link'"),
        ("scenario.toml", KILL_EVENT + "slice = 0\nend_cycle = 2", "end_cycle is 2"),
        ("scenario.toml", STEP_EVENT, "clock_step requires the key step_s"),
        ("scenario.toml", STEP_EVENT + "step_s = nan", "step_s is nan"),
        ("scenario.toml", KILL_EVENT + "slice = 0\nstep_s = 1", "unknown key 'step_s'"),
        ("scenario.toml", KILL_EVENT + "slice = 0\ninstance = 1", "instance is 1"),
        ("history.npz", "text", "not a zip file"),
    ],
)
def test_malformed_text_is_refused_by_file_row_and_value(directory, file_name, text, expected):
    (directory / file_name).write_text(text)
    with pytest.raises(InputError, match=f"{file_name}.*{re.escape(expected)}"):
        read_scenario(directory)


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({"rate_gbps": [[1] * 4, [np.nan, 1, 1, 1]]}, "row 1, pair 0 (b to a): rate_gbps is nan"),
        ({"rate_gbps": [[1, -2, 1, 1]]}, "row 0, pair 1 (a to c): rate_gbps is -2"),
        ({"rate_gbps": [1, 2, 3, 4]}, "shape (4,)"),
        ({"rate_gbps": np.zeros((0, 4))}, "0 rows"),
        ({"target": list("abba")}, "pair 2 (a to b) repeats"),
        ({"target": list("abx")}, "target[2] is 'x'"),
        ({"source": [0, 1, 2, 0]}, "one string per pair"),
        ({"source": np.array(list("baaa"), object)}, "allow_pickle=False"),
        ({"interval_s": 0}, "interval_s is 0"),
        ({"start_time": None}, "no array named start_time"),
    ],
)
def test_malformed_traffic_is_refused(directory, overrides, expected):
    save_traffic(directory / "traffic.npz", **overrides)
    with pytest.raises(InputError, match=f"traffic.npz.*{re.escape(expected)}"):
        read_scenario(directory)


def test_oversized_archive_is_refused_before_decompression(directory, monkeypatch):
    monkeypatch.setattr(traffic_npz, "MAX_UNCOMPRESSED_BYTES", 10_000)
    with zipfile.ZipFile(directory / "traffic.npz", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("rate_gbps.npy", bytes(20_000))
    with pytest.raises(InputError, match="20,000 uncompressed bytes"):
        read_scenario(directory)

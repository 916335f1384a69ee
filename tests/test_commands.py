"""The commands on a hand-written scenario, as an outside tool runs them."""

import json

import numpy as np
import pytest

from geltrun.cli.main import main
from geltrun.model import limits
from geltrun.model.errors import MAX_MESSAGE_LENGTH
from geltrun.ops.formats import table

LINKS = "source,target,capacity_gbps,latency_ms\na,b,100,1\nb,c,100,1\n"


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "sites.csv").write_text("site,latitude,longitude\na,,\nb,,\nc,,\n")
    (tmp_path / "links.csv").write_text(LINKS)
    (tmp_path / "scenario.toml").write_text("slice_count = 1\n")
    save_rates(tmp_path / "traffic.npz", [[10, 5]] * 2)
    save_rates(tmp_path / "history.npz", [[10, 5]])
    return tmp_path


def save_rates(path, rate_gbps, interval_s=300):
    pairs = {"source": ["a", "b"], "target": ["c", "c"]}
    np.savez(path, **pairs, rate_gbps=rate_gbps, start_time=0, interval_s=interval_s)


def add_event(directory, **fields):
    with (directory / "scenario.toml").open("a") as file:
        file.write("[[events]]\n" + "".join(f"{key} = {fields[key]!r}\n" for key in fields))


def run_simulation(directory):
    return main(["simulate", str(directory), "--output", str(directory / "output"), "--trace"])


def read_throughput(directory):
    return json.loads((directory / "output/report.json").read_text())["throughput_vs_offered"]


def read_trace(directory, cycle):
    with np.load(directory / f"output/trace/cycle-{cycle:05d}.npz") as trace:
        return dict(trace)


def test_a_history_without_rows_is_accepted(directory):
    save_rates(directory / "history.npz", np.zeros((0, 2)))
    assert run_simulation(directory) == 0
    assert read_throughput(directory) > 0.99


def test_slices_keep_the_order_of_sites_and_hold_no_formula(directory):
    (directory / "sites.csv").write_text("site\nc\n=1+1\n-1\na\nb\n")
    assert run_simulation(directory) == 0
    expected = "site,slice\nc,0\n'=1+1,0\n-1,0\na,0\nb,0\n"
    assert (directory / "output/slices.csv").read_text() == expected


def test_an_idle_headend_can_start_sending_on_an_idle_network(directory):
    save_rates(directory / "history.npz", [[5, 0]])
    save_rates(directory / "traffic.npz", [[5, 0], [5, 0], [5, 20]])
    assert run_simulation(directory) == 0
    assert read_throughput(directory) > 0.99


def test_the_trace_lists_a_policy_without_weight_with_a_limit_of_zero(directory):
    add_event(directory, kind="link_down", link=1, start_cycle=1)
    assert run_simulation(directory) == 0
    trace = read_trace(directory, 1)
    total_weight = np.add.reduceat(trace["path_weight"], trace["policy_path_offset"][:-1])
    assert len(total_weight) == trace["change_policy_offset"][-1] == len(trace["policy_target"])
    assert set(trace["policy_rate_limit_gbps"][total_weight == 0]) == {0}


def test_a_plan_outlives_its_controller_by_three_cycles_of_one_second(directory):
    save_rates(directory / "traffic.npz", [[10, 5]] * 6, interval_s=1)
    add_event(directory, kind="controller_kill", slice=0, start_cycle=2)
    assert run_simulation(directory) == 0
    kinds = [set(read_trace(directory, cycle)["change_kind"]) for cycle in range(2, 6)]
    assert kinds == [set(), set(), {"bridge"}, {"safe"}]


@pytest.mark.parametrize(
    ("file_name", "text", "expected"),
    [
        ("scenario.toml", "seed = " + "9" * 5000, "scenario.toml: Exceeds the limit"),
        ("scenario.toml", f"seed = '{'x' * 5000}'", "seed is 'xxx"),
        ("sites.csv", " " * 10_001, "exceeds the limit of 10,000 bytes"),
        ("links.csv", LINKS + "a,c,1,1\n" * 99, "row 12: expected at most 10 rows"),
        ("scenario.toml", "a." * 30_000 + "a = 1", "line 1 has 30,000 dots"),
        ("scenario.toml", " " * 2**22, "exceeds the limit of 2,097,152 bytes"),
        ("links.csv", LINKS + "," * 1001, "row 4: expected at most 1,000 characters"),
        ("links.csv", LINKS + '"\n",' * 300, "expected at most 1,000 characters"),
    ],
    ids=lambda value: value[:20],
)
def test_oversized_input_is_refused(directory, monkeypatch, capsys, file_name, text, expected):
    monkeypatch.setattr(limits, "MAX_FILE_BYTES", 10_000)
    monkeypatch.setattr(limits, "MAX_LINK_COUNT", 10)
    monkeypatch.setattr(table, "MAX_ROW_LENGTH", 1000)
    (directory / file_name).write_text(text)
    assert run_simulation(directory) == 2
    message = capsys.readouterr().err
    assert expected in message
    assert len(message) < 2 * MAX_MESSAGE_LENGTH


@pytest.mark.parametrize(
    ("file_name", "old", "new"),
    [
        ("run.json", b'"cycle_s": 300.0', b'"cycle_s": 0'),
        ("run.json", b'"epoch_s": 0.0', b'"epoch_s": 1e300'),
        ("run.json", b"{", b'{"a":' * 10**5),
        ("deployment/manifest.json", b"{", b'{"a":' * 10**5),
        ("deployment/manifest.json", b'_id": "', b'_id": "\xff'),
    ],
    ids=["zero cycle", "distant epoch", "nested run", "nested deployment", "invalid UTF-8"],
)
def test_a_damaged_stored_file_is_refused(directory, capsys, file_name, old, new):
    assert run_simulation(directory) == 0
    path = directory / "output" / file_name
    path.write_bytes(path.read_bytes().replace(old, new, 1))
    assert main(["report", str(directory / "output")]) == 2
    assert path.name in capsys.readouterr().err


def test_an_output_path_below_a_file_is_bad_input(directory):
    assert main(["provision", str(directory), str(directory / "sites.csv/deployment")]) == 2


def test_an_overlong_path_is_bad_input(directory):
    assert run_simulation(directory / ("a" * 5000)) == 2


def test_an_oversized_option_is_refused(directory, capsys):
    with pytest.raises(SystemExit, match="2"):
        main(["provision", str(directory), str(directory / "new"), f"--max-segment-depth={2**70}"])
    assert "from 1 to 1,000,000,000" in capsys.readouterr().err
    links_path = str(directory / "links.csv")
    assert main(["import", links_path, str(directory / "new"), "--utilization=1e9"]) == 2

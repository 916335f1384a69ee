"""Files with several rows per pair and poll. Traffic counts once, whichever router reports it."""

import json
from itertools import product
from pathlib import Path

import numpy as np
import pytest

from geltrun import api
from geltrun.cli.main import main
from tests.topologies import build_topology

START_S, POLL_COUNT = 1_767_607_200, 48
TOPOLOGY = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])


@pytest.fixture(autouse=True)
def _enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "links.csv").write_text("source,target,capacity_gbps\ns0,s1,100\ns1,s2,100")


def write_rows(rows, header="router", name="traffic.csv"):
    """``rows`` holds (seconds, source index, router, rate). The target is s2."""
    lines = [f"{START_S + time},s{site},s2,{router},{rate}" for time, site, router, rate in rows]
    Path(name).write_text("\n".join([f"time,source,target,{header},rate_gbps", *lines]))
    return name


def import_rates(rows, header="router", **options):
    path = write_rows(rows, header)
    return api.import_traffic(path, TOPOLOGY, polls=api.PollOptions(**options)).rate_gbps


@pytest.mark.parametrize("moved_polls", [[20, 21], range(20, 48), [*range(9, 20), *range(30, 40)]])
@pytest.mark.parametrize("standby_rate", [0, 30, ""])
@pytest.mark.parametrize("has_names", [False, True])
def test_traffic_that_leaves_a_blank_router_counts_once(moved_polls, standby_rate, has_names):
    total_gbps, rows = 80 * np.random.default_rng(0).lognormal(0, 0.02, POLL_COUNT), []
    for poll, rate_gbps in enumerate(total_gbps):
        rates = rate_gbps - (standby_rate or 0), standby_rate
        rates = ("", rate_gbps) if poll in moved_polls else rates
        rows += [(300 * poll, 0, f"r{i * has_names}", rate) for i, rate in enumerate(rates)]
    assert import_rates(rows)[:, 0] == pytest.approx(total_gbps, rel=0.07)


@pytest.mark.parametrize("seed", range(5))
def test_random_blanks_of_all_routers_keep_the_sum(seed):
    rng = np.random.default_rng(seed)
    rate_gbps = [60, 30, 2] * rng.lognormal(0, 0.02, (POLL_COUNT, 3))
    rows = [
        (300 * poll, 0, f"r{router}", "" if rng.random() < 0.2 else rate)
        for (poll, router), rate in np.ndenumerate(rate_gbps)
    ]
    assert import_rates(rows)[:, 0] == pytest.approx(rate_gbps.sum(axis=1), rel=0.07)


@pytest.mark.parametrize("routers", [["r0"], ["r0", "r1"], [""]])
@pytest.mark.parametrize("repeated_sites", [[0], [0, 1]])
def test_a_restarted_poller_may_repeat_a_poll(routers, repeated_sites):
    times_s = [300 * poll + 8 * (poll > 19) for poll in range(POLL_COUNT)]
    rows = [*product(times_s, [0, 1], routers, [40])]
    rows += product([times_s[19] + 8], repeated_sites, routers[:1], [40.1])
    with pytest.raises(api.InputError, match="--repeated-rows once"):
        import_rates(sorted(rows))
    assert import_rates(rows, repeated_rows="once") == pytest.approx(40 * len(routers), rel=0.01)
    assert import_rates(rows, repeated_rows="sum").max() == pytest.approx(40 * len(routers) + 40.1)


def test_unnamed_routers_may_rarely_differ_in_time():
    rows = [(300 * poll + i * (poll == 19), 0, "", 40) for poll in range(48) for i in (0, 1)]
    assert import_rates(rows, repeated_rows="sum") == pytest.approx(80)


def test_an_export_of_one_site_may_overlap_that_of_all():
    rows = [(300 * i, site, f"r{site}", 40 + i) for site in (0, 1) for i in range(POLL_COUNT)]
    expected_gbps = import_rates(rows)
    assert import_rates(rows + rows[:12]) == pytest.approx(expected_gbps)
    with pytest.raises(api.InputError, match="--repeated-rows once"):
        import_rates(rows + rows[:48])
    assert import_rates(rows + rows[:48], repeated_rows="once") == pytest.approx(expected_gbps)


@pytest.mark.parametrize(("mode", "ratio"), [("sum", 2), ("once", 1)])
def test_one_site_may_have_two_equal_rows_in_every_poll(mode, ratio):
    rows = [(300 * i, site, "", 40 + i) for i in range(POLL_COUNT) for site in (0, 0, 1)]
    with pytest.raises(api.InputError, match="48 rows repeat a pair"):
        import_rates(rows)
    rate_gbps = import_rates(rows, repeated_rows=mode)
    assert rate_gbps[:, 0] == pytest.approx(ratio * rate_gbps[:, 1])


@pytest.mark.parametrize("header", ["poller", "collector", "host", "PE"])
def test_only_a_declared_column_adds_rows(header):
    rows = [*product(range(0, 3600, 300), [0, 1], ["a", "b"], [40])]
    with pytest.raises(api.InputError, match=r"router=HEADER .* --repeated-rows once"):
        import_rates(rows, header)
    assert import_rates(rows, header, repeated_rows="once") == pytest.approx(40)
    series = api.import_traffic("traffic.csv", TOPOLOGY, columns={"router": header})
    assert series.rate_gbps == pytest.approx(80)


def test_hosts_that_take_turns_may_be_pollers_or_routers():
    rows = [(300 * i, site, f"h{i % 2}", 80) for i in range(POLL_COUNT) for site in (0, 1)]
    with pytest.raises(api.InputError, match="a pair has several hosts"):
        import_rates(rows, "host")
    assert import_rates(rows, "host", interval_s=300).tolist() == [[80, 80]] * 48
    assert import_rates(rows, "host", interval_s=600).tolist() == [[160, 160]] * 24
    rows = [(time, site, f"s{site}-{name}", rate) for time, site, name, rate in rows]
    assert import_rates(rows, "host").tolist() == [[160, 160]] * 24


def import_both_files(*options):
    files = "--traffic", "traffic.csv", "--history", "history.csv"
    return main(["import", "links.csv", "out", *files, *options])


def test_the_interval_of_the_history_leaves_the_traffic_unchanged(capsys):
    write_rows(product(range(0, 3600, 60), [0], [""], [10]))
    write_rows([(300 * i - 86_400, 0, "", 10) for i in (0, 3, 6, 10, 13)], name="history.csv")
    assert import_both_files() == 2
    assert "--history-interval 300" in capsys.readouterr().err
    assert import_both_files("--history-interval", "300") == 0
    assert np.load("out/traffic.npz")["rate_gbps"].tolist() == [[10]] * 60
    assert np.load("out/history.npz")["rate_gbps"].shape == (14, 1)


def test_the_interval_of_the_traffic_does_not_sum_the_history(capsys):
    write_rows(product(range(0, 3600, 150), [0], [""], [5]))
    write_rows(product(range(-3600, 0, 60), [0], [""], [10]), name="history.csv")
    assert import_both_files("--traffic-interval", "300") == 2
    assert "--history-interval 60 or --history-interval 300" in capsys.readouterr().err
    assert import_both_files("--traffic-interval", "300", "--history-interval", "60") == 0
    for name in "traffic", "history":
        assert np.load(f"out/{name}.npz")["rate_gbps"] == pytest.approx(10)


def test_the_busiest_matrix_of_a_plan_ignores_self_demands(capsys):
    write_rows([(0, 0, "", 20), (0, 2, "", 300), (300, 0, "", 160), (300, 2, "", 40)])
    assert main(["plan", "links.csv", "--traffic", "traffic.csv", "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["summary"]["offered_gbps"] == 160


def test_a_long_overlap_of_constant_rates_is_not_summed():
    rows = [(300 * poll, 0, "r0", 40) for poll in sorted([*range(11), *range(2, 12)])]
    with pytest.raises(api.InputError, match="--repeated-rows once"):
        import_rates(rows)
    assert import_rates(rows, repeated_rows="once") == pytest.approx(40)


@pytest.mark.parametrize("busy_polls", [[20], [20, 21, 22, 23]])
@pytest.mark.parametrize(("header", "second_gbps"), [("router", 60), ("router", 80), ("x", 40)])
def test_a_rarely_active_router_is_no_repeated_poll(busy_polls, header, second_gbps):
    rows = [(300 * poll, 0, f"r0,{poll}", 80) for poll in range(POLL_COUNT)]
    rows += [(300 * poll + 2, 0, f"r1,{poll}", second_gbps) for poll in busy_polls]
    mode = None if header == "router" else "sum"
    rate_gbps = import_rates(rows, f"{header},packets", repeated_rows=mode)
    assert rate_gbps[busy_polls] == pytest.approx(80 + second_gbps)


@pytest.mark.parametrize("router", ["", "r0"])
@pytest.mark.parametrize("active_count", [2, 3, 4])
def test_the_active_bins_of_periodic_traffic_are_not_summed(router, active_count):
    rows = [(60 * index, 0, router, 10) for index in range(60) if index % 5 < active_count]
    with pytest.raises(api.InputError, match="--traffic-interval"):
        import_rates(rows)
    rate_gbps = import_rates(rows, interval_s=60, absent_rates="zero")
    assert (rate_gbps.max(), rate_gbps.sum()) == (10, 10 * len(rows))


def test_a_short_file_with_late_and_missed_polls_keeps_its_interval():
    rows = [(time_s, 0, "r0", 10) for time_s in (15, 922, 1818, 2413, 3012)]
    with pytest.raises(api.InputError, match="--traffic-interval 300"):
        import_rates(rows)
    assert import_rates(rows, interval_s=300).tolist() == [[10]] * 11

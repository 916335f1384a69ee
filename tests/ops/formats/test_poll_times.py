"""Constant traffic must stay constant, however its routers are polled."""

from itertools import product

import numpy as np
import pytest

from geltrun import api
from tests.topologies import build_topology

START_S = 1_767_607_200
SITE_COUNT = 5
TOPOLOGY = build_topology([(0, 1, 1, 1)], site_count=SITE_COUNT)


@pytest.fixture
def import_polls(tmp_path):
    def import_rows(polls, header="rate_gbps", **options):
        """``polls`` holds (seconds, source index, rate)."""
        names = TOPOLOGY.site_names
        rows = [f"{START_S + time},{names[site]},{names[site - 1]},{x}" for time, site, x in polls]
        path = tmp_path / "traffic.csv"
        path.write_text("\n".join([f"time,source,target,{header}", *rows]))
        return api.import_traffic(
            path, TOPOLOGY, columns={"rate": header}, polls=api.PollOptions(**options)
        )

    return import_rows


def assert_constant(series, row_count, interval_s=300):
    assert series.rate_gbps == pytest.approx(np.full((row_count, SITE_COUNT), 10))
    assert series.interval_s == pytest.approx(interval_s, rel=0.1)


@pytest.mark.parametrize("interval_s", [60, 300, 900])
@pytest.mark.parametrize("stagger", [0, 0.02, 0.2])
@pytest.mark.parametrize("jitter", [0, 0.05, 0.24])
@pytest.mark.parametrize("router_count", [1, 3])
def test_random_polls_form_one_matrix_per_interval(
    import_polls, interval_s, stagger, jitter, router_count
):
    for seed in range(5):
        rng = np.random.default_rng(seed)
        # Without a stagger, all sites share each poll's time.
        delay = rng.uniform(-jitter, jitter, (48, SITE_COUNT if stagger else 1))
        delay[0] = 0
        time = np.arange(48)[:, None] + stagger * np.arange(SITE_COUNT) + delay
        polls = [
            (round(interval_s * time[poll, site]) + router, site, 10 / router_count)
            for poll, site, router in product(range(48), range(SITE_COUNT), range(router_count))
        ]
        assert_constant(import_polls(polls), 48, interval_s)


@pytest.mark.parametrize(("shifted_polls", "shift_s"), [([12], 120), (range(12, 24), -120)])
def test_a_late_poll_does_not_split_staggered_matrices(import_polls, shifted_polls, shift_s):
    polls = [
        (300 * poll + 60 * site + shift_s * (site == 2 and poll in shifted_polls), site, 10)
        for poll, site in product(range(24), range(SITE_COUNT))
    ]
    assert_constant(import_polls(polls), 24)


@pytest.mark.parametrize("poll_count", [1, 2, 24])
@pytest.mark.parametrize(
    "offsets_s", [(0, 7, 14, 21, 35), (0, 150, 0, 150, 0), (0, 100, 200, 0, 0)]
)
def test_sites_may_have_any_offset(import_polls, poll_count, offsets_s):
    polls = [
        (300 * poll + offset_s, site, 10)
        for poll, (site, offset_s) in product(range(poll_count), enumerate(offsets_s))
    ]
    assert_constant(import_polls(polls), poll_count)


@pytest.mark.parametrize(
    ("poll_count", "offset_s"), [(1, 1), (2, 5), (24, 1), (24, 20), (24, 60), (24, 100)]
)
def test_routers_of_one_site_are_summed(import_polls, poll_count, offset_s):
    polls = [
        (300 * poll + router * offset_s, site, 5)
        for poll, site, router in product(range(poll_count), range(SITE_COUNT), range(2))
    ]
    if offset_s < 60:
        assert_constant(import_polls(polls), poll_count)
    else:  # The times also fit bins of one minute, or of offset_s.
        with pytest.raises(api.InputError, match="--traffic-interval"):
            import_polls(polls)
    assert_constant(import_polls(polls, interval_s=300), poll_count)


@pytest.mark.parametrize(("interval_s", "poll_count"), [*product([1, 10, 60, 90, 120], [12, 40])])
def test_frequent_polls_are_not_summed(import_polls, interval_s, poll_count):
    polls = product(range(0, interval_s * poll_count, interval_s), range(SITE_COUNT), [10])
    assert_constant(import_polls(polls), poll_count, interval_s)


def test_a_late_poll_may_precede_an_early_one(import_polls):
    times_s = [300 * poll + {10: 70, 11: -70}.get(poll, 0) for poll in range(24)]
    assert_constant(import_polls(product(times_s, range(SITE_COUNT), [10])), 24)


def test_sites_with_different_intervals_are_refused(import_polls):
    polls = [*product(range(0, 7200, 300), range(1, SITE_COUNT), [10])]
    polls += product(range(0, 1200, 60), [0], [10])
    with pytest.raises(api.InputError, match="rows repeat a pair in one poll"):
        import_polls(polls)


@pytest.mark.parametrize("is_blank", [False, True])
def test_a_missed_rate_of_one_router_is_interpolated(import_polls, is_blank):
    polls = [*product(range(0, 2400, 300), range(SITE_COUNT), [5, 5])]
    polls[31:32] = [(*polls[31][:2], "")] * is_blank
    assert_constant(import_polls(polls, repeated_rows="sum"), 8)


def test_bins_of_two_lengths_are_refused(import_polls):
    bins = [
        *product(range(0, 1800, 300), [0], [375e9]),
        *product(range(1800, 7200, 60), [0], [75e9]),
    ]
    with pytest.raises(api.InputError, match="bins of 60 s and of 300 s"):
        import_polls(bins, "bytes")


def test_snmp_counters_are_not_read_as_bins(import_polls):
    with pytest.raises(api.InputError, match="cumulative"):
        import_polls([(300 * poll, 0, 375e9 * poll) for poll in range(24)], "ifHCOutOctets")


@pytest.mark.parametrize("blank_polls", [range(3, 48), range(3, 40), range(9, 11), range(30)])
@pytest.mark.parametrize("standby_gbps", [0, 5])
@pytest.mark.parametrize(("has_names", "is_shuffled"), [(True, True), (False, False)])
def test_a_blank_rate_is_interpolated_from_its_own_router(
    tmp_path, blank_polls, standby_gbps, has_names, is_shuffled
):
    rng, ends = np.random.default_rng(0), ",".join(TOPOLOGY.site_names[:2])
    active_gbps, lines = np.where(np.arange(48) < 9, 90, 10), []
    for poll, rate_gbps in enumerate(active_gbps):
        cells = rate_gbps, "" if poll in blank_polls else standby_gbps
        for router in rng.permutation(2) if is_shuffled else range(2):
            lines.append(f"{START_S + 300 * poll},{ends},{cells[router]},r{router * has_names}")
    (tmp_path / "a.csv").write_text("\n".join(["time,source,target,rate_gbps,router", *lines]))
    series = api.import_traffic(tmp_path / "a.csv", TOPOLOGY)
    assert series.rate_gbps[:, 0] == pytest.approx(active_gbps + standby_gbps)


def test_a_long_gap_of_an_unknown_router_follows_the_reported_rates(import_polls):
    expected_gbps, polls = np.linspace(90, 10, 48), []
    for poll, rate_gbps in enumerate(expected_gbps):
        cells = [rate_gbps, 0 if poll < 3 else ""][:: (-1) ** poll]
        polls += [(300 * poll, 0, cell) for cell in cells]
    assert import_polls(polls).rate_gbps[:, 0] == pytest.approx(expected_gbps)


@pytest.mark.parametrize("interval_s", [60, 300])
@pytest.mark.parametrize(
    "site_bins",
    [[[0, 2, 5, 7, 8, 12, 14, 16, 18]], [[0, 3, 5], [0, 2, 4]], [[0, 2, 8, 11], [1, 6, 10]]],
)
def test_a_sparse_export_keeps_its_interval(import_polls, site_bins, interval_s):
    bins = [
        (interval_s * index, site, 1e10)
        for site, indexes in enumerate(site_bins)
        for index in indexes
    ]
    series = import_polls(bins, "rate_bps")
    assert series.interval_s == interval_s
    assert series.row_count == max(map(max, site_bins)) + 1


def test_pairs_may_be_active_in_alternate_bins(import_polls):
    bins = [(300 * index, index % 2, 10) for index in range(6)]
    with pytest.raises(api.InputError, match="--traffic-interval 600 or --traffic-interval 300"):
        import_polls(bins)
    assert import_polls(bins, interval_s=300).rate_gbps.tolist() == [[10, 0], [0, 10]] * 3
    assert import_polls(bins, interval_s=600).rate_gbps.tolist() == [[10, 10]] * 3


def test_routers_of_one_site_may_be_polled_half_an_interval_apart(import_polls):
    polls = [
        (300 * poll + 150 * router, site, rate_gbps)
        for poll, site, (router, rate_gbps) in product(
            range(24), range(SITE_COUNT), enumerate([3, 7])
        )
    ]
    with pytest.raises(api.InputError, match="--traffic-interval 150 or --traffic-interval 300"):
        import_polls(polls)
    assert_constant(import_polls(polls, interval_s=300), 24)
    assert import_polls(polls, interval_s=150).rate_gbps[:, 0].tolist() == [3, 7] * 24


@pytest.mark.parametrize("router_count", [2, 3, 4])
def test_evenly_spaced_routers_may_have_equal_rates(import_polls, router_count):
    step_s = 300 // router_count
    polls = [*product(range(0, 7200, step_s), range(SITE_COUNT), [10 / router_count])]
    with pytest.raises(api.InputError, match=f"interval {step_s} or --traffic-interval 300"):
        import_polls(polls)
    assert_constant(import_polls(polls, interval_s=300), 24)
    assert import_polls(polls, interval_s=step_s).row_count == 24 * router_count


@pytest.mark.parametrize("interval_s", [60, 300, 900])
@pytest.mark.parametrize("router_counts", [[2] * 5, [3] * 5, [2, 1, 1, 1, 1], [1, 2, 3, 4, 5]])
def test_named_routers_may_be_evenly_spaced(tmp_path, interval_s, router_counts):
    rows = [
        f"{START_S + interval_s * poll + interval_s * router // count},"
        f"s{site},s{(site + 1) % SITE_COUNT},{10 / count},r{router}"
        for poll, (site, count) in product(range(12), enumerate(router_counts))
        for router in range(count)
    ]
    (tmp_path / "a.csv").write_text("\n".join(["time,source,target,rate_gbps,Device Name", *rows]))
    assert_constant(api.import_traffic(tmp_path / "a.csv", TOPOLOGY), 12, interval_s)


@pytest.mark.parametrize("offsets_s", [(0, 150), (0, 100, 200), (0, 20)])
@pytest.mark.parametrize(("header", "interval_s"), [("router", None), ("router", 300), ("x", 300)])
def test_the_poller_of_several_routers_may_drift(tmp_path, offsets_s, header, interval_s):
    times_s = START_S + np.cumsum(300 + np.random.default_rng(0).integers(0, 7, 200))
    rows = [f"{t + each},s0,s1,1,r{each}" for t, each in product(times_s, offsets_s)]
    (tmp_path / "a.csv").write_text("\n".join([f"time,source,target,rate_gbps,{header}", *rows]))
    series = api.import_traffic(tmp_path / "a.csv", TOPOLOGY, polls=api.PollOptions(interval_s))
    assert series.rate_gbps[:, 0].tolist() == [len(offsets_s)] * 200


def test_a_site_with_a_longer_interval_keeps_its_rate(import_polls):
    polls = [*product(range(0, 1801, 60), range(1, SITE_COUNT), [10])]
    polls += product(range(0, 1801, 300), [0], [10])
    with pytest.raises(api.InputError, match=r"1 pairs .* every 60 s; pass --absent-rates"):
        import_polls(polls)
    assert_constant(import_polls(polls, absent_rates="interpolate"), 31, 60)
    assert import_polls(polls, absent_rates="zero").rate_gbps[:, 0].sum() == 70
    with pytest.raises(api.InputError, match="bins of one length"):
        import_polls(polls, "bytes", absent_rates="interpolate")


@pytest.mark.parametrize(
    "options", [{"interval_s": 0}, {"repeated_rows": "max"}, {"absent_rates": "hold"}]
)
def test_invalid_poll_options_are_refused(options):
    with pytest.raises(api.InputError, match=next(iter(options))):
        api.PollOptions(**options)

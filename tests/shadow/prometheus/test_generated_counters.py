"""Successive live polls of generated counters, whose pair always has ``RATE_GBPS`` in total."""

import asyncio
import math
import random
from bisect import bisect_right

import numpy as np
import pytest

from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.shadow.prometheus.client import Series
from geltrun.shadow.replayer import MAX_HELD_FRACTION
from tests.shadow.prometheus.test_matrix import build_series, build_source, count_bytes

RATE_GBPS = 70
SUMMED = {"sum_labels": ("instance",), "replica_labels": ()}
FAULTS = "failover", "stall", "reset", "gap", "stray", "relabel", "replica", "instance"


def poll_rates(all_series, times_s, omits_held=False, **options):
    """Return the rate from A to B at each of ``times_s``. B always sends to A.

    With ``omits_held``, it is NaN in the polls that the report omits.
    """
    all_series = [
        *all_series,
        build_series(times_s=range(times_s[-1] + 1), **{"from": "B", "to": "A"}),
    ]

    def list_series(window_s, time_s):
        end_s = now_s if time_s is None else time_s
        selected = []
        for series in all_series:
            first, last = (
                bisect_right(series.values, (t, math.inf)) for t in (end_s - window_s, end_s)
            )
            if first < last:
                selected.append(Series(series.metric, series.values[first:last]))
        return selected

    async def poll_source():
        nonlocal now_s
        source, rates_gbps = build_source(list_series, **options), []
        for time_s in times_s:
            now_s = time_s
            result = await source.measure_traffic()
            is_held = result.held_gbps[0, 1] > MAX_HELD_FRACTION * result.rate_gbps[0, 1]
            rates_gbps.append(math.nan if omits_held and is_held else result.rate_gbps[0, 1])
        return np.array(rates_gbps)

    now_s = None
    return asyncio.run(poll_source())


def generate_series(generator, faults, update_s, end_s):
    """Two routers share the traffic. Each of ``faults`` starts from 60 s to 4 updates later."""
    start_s = {fault: 60 + generator.uniform(0, 4 * update_s) for fault in faults}
    start_s = dict.fromkeys(FAULTS, math.inf) | start_s
    fraction = generator.choice([1.0, 0.5] if "failover" in faults else [1.0, 0.7, 0.5])
    failover_s = generator.choice([generator.uniform(2, 12) * update_s, math.inf])
    stall_s, gap_s = generator.uniform(2, 5.9) * update_s, generator.uniform(1, 7)

    def count_gigabits(router, time_s):
        moved_s = min(max(time_s - start_s["failover"], 0), failover_s)
        first_gigabits = RATE_GBPS * fraction * (time_s - moved_s)
        return RATE_GBPS * time_s - first_gigabits if router else first_gigabits

    def build_samples(router, frozen_at_s=math.inf):
        scrape_phase_s, update_phase_s = generator.random(), generator.uniform(0, update_s)
        samples = []
        for time_s in (scrape_phase_s + index for index in range(end_s)):
            read_at_s = min(time_s, frozen_at_s)
            if not router and 0 <= read_at_s - start_s["stall"] < stall_s:
                read_at_s = start_s["stall"]
            if update_s > 1:
                read_at_s -= (read_at_s - update_phase_s) % update_s
            gigabits = 1e7 * (1 + router) + count_gigabits(router, read_at_s)
            if not router and read_at_s > start_s["reset"]:
                gigabits -= 1e7 + count_gigabits(router, start_s["reset"])
            if not router and 0 <= time_s - start_s["stray"] < 1:
                gigabits = 0
            if router or not 0 <= time_s - start_s["gap"] < gap_s:
                samples.append((time_s, round(gigabits * BYTES_PER_GIGABIT)))
        return samples

    all_series = []
    for router in range(2):
        labels, samples = {"from": "A", "to": "B", "router": str(router)}, build_samples(router)
        split = bisect_right(samples, (start_s["relabel"] if not router else math.inf, 0))
        all_series += [
            Series(labels, samples[:split]),
            Series(labels | {"a": "b"}, samples[split:]),
        ]
        for label in {"replica", "instance"} & set(faults):
            all_series.append(Series(labels | {label: "1"}, build_samples(router, start_s[label])))
    return all_series


def find_largest_error(seed, faults, update_s, **options):
    """A pair without a rate keeps its last one, by default for 30 polls."""
    end_s = 90 + round(20 * update_s)
    all_series = generate_series(random.Random(seed), faults, update_s, end_s)
    rates_gbps = poll_rates(all_series, range(50, end_s), **options)
    assert "1" * 30 not in "".join(map(str, np.isnan(rates_gbps).astype(int)))
    known_gbps = poll_rates(all_series, range(50, end_s), omits_held=True, **options)
    assert np.isnan(known_gbps).mean() < 0.4
    return np.nanmax(np.abs(rates_gbps / RATE_GBPS - 1))


def get_tolerance(faults, update_s):
    """A span may end inside the step in which traffic moved."""
    return 0.12 if update_s > 1 else 0.05 if "failover" in faults else 1e-6


@pytest.mark.parametrize("update_s", [1, 2.7, 8, 10])
@pytest.mark.parametrize("fault", FAULTS)
def test_no_fault_changes_the_rate(fault, update_s):
    """The time of a slow collector's value is wrong by up to one scrape."""
    for seed in range(3):
        assert find_largest_error(seed, [fault], update_s) < get_tolerance([fault], update_s), seed


@pytest.mark.parametrize(
    ("seed", "faults", "update_s"),
    [
        (910036, ["failover", "stall"], 10),
        (930328, ["failover", "reset"], 10),
        (932220, ["failover", "instance"], 10),
        (910079, ["stall", "replica"], 8),
        (911092, ["stall", "instance"], 10),
        (910092, ["reset", "stray"], 10),
        (910956, ["reset", "stray"], 10),
        (910972, ["gap", "stray"], 10),
        (910353, ["stall", "gap"], 1),
        (931361, ["stall", "gap"], 1),
        (932513, ["stall", "gap"], 1),
        (951509, ["stall", "stray"], 1),
        (910829, ["gap", "relabel"], 1),
        (910709, ["relabel", "replica"], 1),
        (911436, ["relabel", "instance"], 10),
        (1100035, ["failover", "stall"], 10),  # the regular updates leave the window
        (1101475, ["failover", "stall"], 10),  # so does the last common span
        (1200040, ["failover", "stall"], 1),  # the stall hides the traffic's return
        (1200049, ["failover", "stall"], 2.7),  # and the end of a long pause
        (1200096, ["failover", "stall"], 1),  # and that of a short pause
        (1200272, ["failover", "stall"], 1),  # the delayed bytes are as small as a probe
        (1201520, ["failover", "stall"], 1),  # the counter looks cached
        (1200228, ["stall", "gap"], 1),  # the value before the gap is only slightly old
        (1200431, ["stall", "gap"], 10),  # three successive times are wrong
        (1100084, ["reset", "gap"], 1),
        (1101204, ["failover", "replica"], 1),
        (1102507, ["failover", "instance"], 10),
        (1300157, ["failover", "gap"], 2.7),
        (1300680, ["failover", "instance"], 1),
        (1302088, ["failover", "instance"], 1),
    ],
)
def test_two_faults_do_not_change_the_rate(seed, faults, update_s):
    assert find_largest_error(seed, faults, update_s) < get_tolerance(faults, update_s)


@pytest.mark.parametrize(
    ("seed", "update_s"),
    [
        (5010, 2.7),  # a stray value directly after a failover
        (5017, 10),  # a stall outlasts the series from before a relabeling
        (5018, 10),
        (5019, 10),
        (5029, 2.7),  # a reset within a gap
        (5029, 10),
        (5035, 2.7),  # a reset within a stall
        (5050, 10),  # a stall and a pause outlast the retained samples
        (5051, 2.7),
        (5084, 1),  # a span of one poll divides the step of a failover
        (5111, 10),  # a pause directly after a reset
    ],
)
def test_a_rate_is_right_or_unknown_after_two_faults(seed, update_s):
    generator, end_s = random.Random(seed), 90 + round(20 * update_s)
    all_series = generate_series(generator, generator.sample(FAULTS, 2), update_s, end_s)
    rates_gbps = poll_rates(all_series, range(50, end_s), omits_held=True)
    assert np.isnan(rates_gbps).mean() < 0.4
    assert rates_gbps[~np.isnan(rates_gbps)] == pytest.approx(RATE_GBPS, rel=0.12)


def test_traffic_may_move_during_a_stall():
    assert find_largest_error(910177, ["failover", "stall"], 1) < 1e-6


@pytest.mark.parametrize(
    ("seed", "faults"), [(950500, ["stall", "gap"]), (950612, ["failover", "stall"])]
)
def test_a_slow_counter_may_have_a_stall_and_another_fault(seed, faults):
    assert find_largest_error(seed, faults, 10) < 0.12


def test_a_declared_cache_period_covers_a_stall_that_hides_the_return_of_traffic():
    assert find_largest_error(1200040, ["failover", "stall"], 1, cache_s=7) < 0.12


@pytest.mark.parametrize("update_s", [1, 5])
@pytest.mark.parametrize("duration_s", [1, 2, 4, 6, 8, 20])
def test_a_label_may_change_and_return(duration_s, update_s):
    def get_value(time_s):
        return count_bytes(time_s // update_s * update_s)

    original = build_series(get_value, [*range(60), *range(60 + duration_s, 130)])
    changed = build_series(get_value, range(60, 60 + duration_s), state="backup")
    assert poll_rates([original, changed], range(50, 130)) == pytest.approx([40] * 80)


def test_a_relabeling_does_not_merge_the_counters_of_another_router():
    relabeled = [
        build_series(lambda t: count_bytes(t, 20) + 1e15, times_s, instance="0", policy=name)
        for name, times_s in {"a": range(60), "b": range(60, 130)}.items()
    ]
    other = [build_series(lambda t: count_bytes(t, 10), instance="1", policy=name) for name in "ab"]
    assert poll_rates([*relabeled, *other], range(50, 130), **SUMMED) == pytest.approx([40] * 80)


def test_a_removed_series_stays_removed_when_another_repeats_a_value():
    removed = build_series(lambda time_s: count_bytes(time_s, 70), range(60), policy="old")
    other = build_series(
        lambda time_s: count_bytes(time_s - (time_s == 85)), to="A", **{"from": "B"}, policy="b"
    )
    rates_gbps = poll_rates([removed, build_series(times_s=range(60, 130)), other], range(50, 130))
    assert rates_gbps[23:] == pytest.approx(40)


@pytest.mark.parametrize("missed_count", [2, 6])
def test_a_slow_counter_keeps_its_rate_while_it_misses_updates(missed_count):
    def get_value(time_s):
        return count_bytes(60 if 6 < time_s // 10 <= 6 + missed_count else time_s // 10 * 10)

    assert poll_rates([build_series(get_value, range(200))], range(50, 200)) == pytest.approx(40)


@pytest.mark.parametrize("pause_s", [3, 30, 200])
def test_traffic_has_its_rate_soon_after_a_pause(pause_s):
    series = build_series(lambda t: count_bytes(t - min(max(t - 60, 0), pause_s)), range(300))
    assert poll_rates([series], range(50, 300))[pause_s + 12 :] == pytest.approx(40)
    assert poll_rates([series], range(50, 300), cache_s=0)[pause_s + 12 :] == pytest.approx(40)


def test_an_idle_backup_does_not_zero_a_pair_whose_primary_has_no_rate():
    primary = build_series(lambda t: count_bytes(t // 10 * 10) * (t < 30 or 0.5), path="primary")
    backup = build_series(lambda _: count_bytes(0), path="backup")
    rates_gbps = poll_rates([primary, backup], range(50, 130))
    assert np.isnan(rates_gbps[0])
    assert rates_gbps[~np.isnan(rates_gbps)] == pytest.approx(20)


def test_bursty_traffic_has_its_mean_rate():
    """It sends 80 Gbps in 4 of every 8 s."""
    series = build_series(lambda time_s: count_bytes(time_s // 8 * 4 + min(time_s % 8, 4), 80))
    assert poll_rates([series], range(50, 130)).mean() == pytest.approx(40, rel=0.15)


def test_a_slow_counter_that_pauses_in_every_third_update_keeps_a_rate():
    series = build_series(
        lambda t: count_bytes(t // 30 * 20 + min(t % 30 // 10, 1) * 10, 60), range(300)
    )
    assert poll_rates([series], range(50, 300))[40:].mean() == pytest.approx(40, rel=0.05)


def test_a_slow_series_may_be_relabelled_during_a_stall():
    assert find_largest_error(5, ["stall", "relabel"], 10) < 0.12


@pytest.mark.parametrize("steady_gbps", [0, 10])
@pytest.mark.parametrize("probe_gigabits", [1e-6, 5])
@pytest.mark.parametrize("probe_interval_s", [3, 10, 25])
def test_probes_neither_restore_stopped_traffic_nor_delay_its_return(
    steady_gbps, probe_gigabits, probe_interval_s
):
    def get_value(time_s):
        active_s = min(time_s, 59.5) + max(time_s - 180.5, 0)
        return round(count_bytes(60 * active_s + time_s // probe_interval_s * probe_gigabits, 1))

    steady = [build_series(lambda t: count_bytes(t, 10), range(240), policy="a")] * bool(
        steady_gbps
    )
    rates_gbps = poll_rates([build_series(get_value, range(240)), *steady], range(50, 240))
    probe_gbps = probe_gigabits / probe_interval_s
    assert rates_gbps[22:130] == pytest.approx(steady_gbps + probe_gbps, abs=probe_gbps + 0.01)
    assert rates_gbps[136:] == pytest.approx(steady_gbps + 60, abs=probe_gigabits + 0.01)


@pytest.mark.parametrize(("old_gbps", "new_gbps"), [(10, 80), (80, 10)])
@pytest.mark.parametrize(("burst_gbps", "burst_s", "period_s"), [(2, 2, 15), (8, 4, 8)])
@pytest.mark.parametrize("step_time_s", [63, 70])
def test_a_bursty_series_does_not_delay_a_step_of_another(
    old_gbps, new_gbps, burst_gbps, burst_s, period_s, step_time_s
):
    def count_bursts(time_s):
        active_s = (time_s + 0.4) // period_s * burst_s + min((time_s + 0.4) % period_s, burst_s)
        return round(count_bytes(active_s, burst_gbps))

    def count_steady(time_s):
        return count_bytes(
            old_gbps * time_s + (new_gbps - old_gbps) * max(time_s - step_time_s, 0), 1
        )

    all_series = build_series(count_steady), build_series(count_bursts, policy="batch")
    rates_gbps = poll_rates(all_series, range(50, 130))[step_time_s - 50 + 3 :]
    assert rates_gbps == pytest.approx(new_gbps + burst_gbps / 2, abs=burst_gbps / 2 + 0.01)


def test_traffic_that_flaps_to_a_bursty_series_counts_once():
    def count_moved(time_s):
        return round(count_bytes(time_s // 12 * 4 + min(time_s % 12, 4), 30))

    steady = build_series(lambda t: count_bytes(t, 70) - count_moved(t) + count_bytes(0))
    rates_gbps = poll_rates([steady, build_series(count_moved, policy="b")], range(50, 130))
    assert rates_gbps == pytest.approx(70)


@pytest.mark.parametrize("burst_gigabits", [40, 80])
def test_stopped_traffic_does_not_return_with_large_bursts(burst_gigabits):
    series = build_series(
        lambda t: count_bytes(60 * min(t, 59.5) + t // 10 * burst_gigabits, 1), range(200)
    )
    steady = build_series(lambda time_s: count_bytes(time_s, 10), range(200), policy="a")
    assert poll_rates([series, steady], range(50, 200))[25:].max() < 10 + burst_gigabits / 4


def test_a_slow_series_does_not_delay_a_fall_of_another():
    live = build_series(lambda t: count_bytes(80 * t - 70 * max(t - 60, 0), 1))
    slow = build_series(lambda t: count_bytes(t // 5 * 5, 2), policy="slow")
    assert poll_rates([live, slow], range(50, 130))[20:] == pytest.approx(12, abs=3)


@pytest.mark.parametrize(("old_gbps", "new_gbps"), [(80, 10), (10, 80)])
@pytest.mark.parametrize("step_time_s", range(60, 65))
def test_missed_scrapes_do_not_delay_a_step(old_gbps, new_gbps, step_time_s):
    def get_value(time_s):
        return count_bytes(
            old_gbps * time_s + (new_gbps - old_gbps) * max(time_s - step_time_s, 0), 0.5
        )

    all_series = [
        build_series(get_value, [t for t in range(100) if t % 5 != index], path=str(index))
        for index in (0, 2)
    ]
    assert poll_rates(all_series, range(50, 100))[step_time_s - 50 + 6 :] == pytest.approx(new_gbps)


def test_a_slow_replica_does_not_delay_a_stop():
    live = build_series(lambda t: count_bytes(min(t, 60)), replica="0")
    slow = build_series(lambda t: count_bytes(min(t // 5 * 5, 60)), replica="1")
    assert poll_rates([live, slow], range(50, 90))[20:] == pytest.approx(0)


def build_delayed_replicas(reset_at_s):
    def get_value(time_s):
        return count_bytes(time_s) - count_bytes(reset_at_s) * (time_s > reset_at_s)

    delayed = build_series(lambda time_s: get_value(time_s - 0.5), instance="1")
    return build_series(get_value, instance="0"), delayed


def test_replicas_count_once_after_a_reset():
    assert poll_rates(build_delayed_replicas(60), range(50, 130)) == pytest.approx([40] * 80)


def test_replicas_count_once_after_a_reset_before_the_first_poll():
    assert poll_rates(build_delayed_replicas(-10), range(50, 130)) == pytest.approx([40] * 80)


def test_two_routers_count_again_after_their_counters_have_crossed():
    def get_value(time_s, lead_gigabits):
        return count_bytes(3000 + time_s + lead_gigabits / 20, 20) - count_bytes(0)

    all_series = [
        build_series(lambda time_s: get_value(time_s, 0), instance="0"),
        build_series(lambda time_s: get_value(time_s, min(time_s - 65, 15)), instance="1"),
    ]
    assert poll_rates(all_series, range(50, 130), **SUMMED)[-20:] == pytest.approx([40] * 20)


@pytest.mark.parametrize("cache_s", [None, 6])
def test_half_of_the_traffic_may_move_to_a_stalled_backup(cache_s):
    primary = build_series(lambda t: count_bytes(t - max(t - 60, 0) / 2))
    backup = build_series(lambda t: count_bytes((t > 65) * (t - 60) / 2), path="backup")
    assert poll_rates([primary, backup], range(50, 80), cache_s=cache_s) == pytest.approx([40] * 30)


def test_a_large_slow_series_does_not_delay_a_fall_of_another():
    live = build_series(lambda t: count_bytes(40 * t - 30 * max(t - 60, 0), 1))
    slow = build_series(lambda t: count_bytes(t // 5 * 5, 40), policy="slow")
    assert poll_rates([live, slow], range(50, 130))[20:] == pytest.approx(50, rel=0.12)


def build_short_lived_series(get_gigabits, lifetime_s, phase_s, **labels):
    """Each series counts from 0. They are scraped at whole seconds, until 260 s."""
    return [
        build_series(
            lambda t, start_s=start_s: (
                (get_gigabits(t) - get_gigabits(start_s)) * BYTES_PER_GIGABIT
            ),
            range(max(math.ceil(start_s), 0), math.ceil(start_s + lifetime_s)),
            lsp_id=str(start_s),
            **labels,
        )
        for start_s in np.arange(phase_s - lifetime_s, 260, lifetime_s).tolist()
    ]


@pytest.mark.parametrize("has_new_labels", [True, False], ids=["new series", "resets"])
@pytest.mark.parametrize(("tunnel_count", "lifetime_s"), [(2, 10), (8, 32), (16, 40)])
def test_a_pair_is_followed_while_its_counters_keep_restarting(
    tunnel_count, lifetime_s, has_new_labels
):
    def get_gigabits(time_s):
        return (10 * time_s + 30 * max(time_s - 80, 0)) / tunnel_count

    all_series = []
    for tunnel in range(tunnel_count):
        phase_s = 0.3 + tunnel * lifetime_s / tunnel_count
        members = build_short_lived_series(get_gigabits, lifetime_s, phase_s, tunnel=str(tunnel))
        samples = [sample for each in members for sample in each.values]
        all_series += members if has_new_labels else [Series(members[0].metric, samples)]
    rates_gbps = poll_rates(all_series, range(50, 230, 3))
    assert rates_gbps[:10] == pytest.approx(10, rel=0.2)
    assert rates_gbps[20:] == pytest.approx(40, rel=0.05)


@pytest.mark.parametrize(("series_count", "series_gbps"), [(1, 1), (12, 0.3)])
def test_short_lived_series_count_beside_a_large_one(series_count, series_gbps):
    all_series = [build_series(times_s=range(260))]
    for index in range(series_count):
        all_series += build_short_lived_series(
            lambda time_s: series_gbps * time_s, 8, 0.3 + index % 8, tunnel=str(index)
        )
    rates_gbps = poll_rates(all_series, range(50, 230, 6))
    assert rates_gbps[4:] == pytest.approx(40 + series_count * series_gbps, rel=0.01)


def test_two_routers_may_return_from_an_outage_one_scrape_apart():
    all_series = [
        build_series(
            lambda t: count_bytes(t, 20), [*range(30), *range(200 + i, 230)], router=str(i)
        )
        for i in range(2)
    ]
    rates_gbps = poll_rates(all_series, range(200, 230))
    assert rates_gbps[~np.isnan(rates_gbps)] == pytest.approx(40)
    assert rates_gbps[6:] == pytest.approx(40)


def build_burst_series(has_burst, get_gigabits=lambda _: 0, **labels):
    """It sends 4 gigabits in each second that ``has_burst`` selects."""
    gigabits = 4.0 * np.cumsum(has_burst)
    return build_series(
        lambda t: count_bytes(gigabits[t] + get_gigabits(t), 1), range(len(has_burst)), **labels
    )


@pytest.mark.parametrize(
    "has_burst",
    [
        *([np.arange(240) % period_s == 3] for period_s in (20, 30, 60)),
        *(np.random.default_rng(i).random((1 + i % 2 * 3, 240)) < 0.06 for i in range(6)),
    ],
)
def test_rare_bursts_do_not_hide_a_fall_of_a_steady_series(has_burst):
    steady = build_series(lambda t: count_bytes(40 * t - 30 * max(t - 120, 0), 1), range(240))
    others = [build_burst_series(each, color=str(index)) for index, each in enumerate(has_burst)]
    rates_gbps = poll_rates([steady, *others], range(50, 240, 2))
    assert np.isnan(rates_gbps[:35]).sum() <= 4
    assert rates_gbps[:35][~np.isnan(rates_gbps[:35])] == pytest.approx(40, rel=0.2)
    assert rates_gbps[50:] == pytest.approx(11, rel=0.3)


@pytest.mark.parametrize("moved_gbps", [20, 40])
def test_traffic_may_move_to_a_series_of_rare_bursts(moved_gbps):
    def get_gigabits(time_s):
        return moved_gbps * max(time_s - 120.5, 0)

    steady = build_series(lambda t: count_bytes(40 * t - get_gigabits(t), 1), range(200))
    other = build_burst_series(np.arange(200) % 20 == 3, get_gigabits, color="1")
    assert poll_rates([steady, other], range(50, 200)) == pytest.approx(40, rel=0.12)
    assert poll_rates([steady, other], range(50, 200), cache_s=0) == pytest.approx(40, rel=0.12)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("steady_gbps", [0, 10])
def test_the_updates_of_an_irregular_collector_are_no_bursts(seed, steady_gbps):
    times_s = np.cumsum([0, *np.random.default_rng(seed).integers(3, 13, 80)]).tolist()
    slow = build_series(lambda t: count_bytes(times_s[bisect_right(times_s, t) - 1]), range(200))
    steady = build_series(lambda t: count_bytes(t, steady_gbps), range(200), color="1")
    rates_gbps = poll_rates([slow, steady], range(60, 200, 2))
    assert rates_gbps == pytest.approx(40 + steady_gbps, rel=0.05)


@pytest.mark.parametrize("seed", range(3))
def test_a_pair_of_only_rare_bursts_has_their_mean(seed):
    has_burst = np.random.default_rng(seed).random((3, 500)) < 0.1
    all_series = [build_burst_series(each, color=str(i)) for i, each in enumerate(has_burst)]
    rates_gbps = poll_rates(all_series, range(100, 500, 4))[25:]
    assert np.isnan(rates_gbps).mean() < 0.05
    assert np.nanmean(rates_gbps) == pytest.approx(12 * has_burst[:, 190:490].mean(), rel=0.1)
    rates_gbps = poll_rates(all_series, range(100, 500), cache_s=0)[100:]
    assert np.isnan(rates_gbps).mean() < 0.05
    assert np.nanmean(rates_gbps) == pytest.approx(12 * has_burst[:, 200:].mean(), rel=0.1)


@pytest.mark.parametrize("update_s", [6, 7])
@pytest.mark.parametrize("is_declared", [False, True])
def test_traffic_may_move_to_an_idle_counter_with_a_slower_collector(update_s, is_declared):
    primary = build_series(lambda t: count_bytes(min(t, 60.5)))
    backup = build_series(lambda t: count_bytes(max(t - (t - 60) % update_s, 60.5)), path="backup")
    rates_gbps = poll_rates(
        [primary, backup], range(50, 110), cache_s=update_s if is_declared else None
    )
    assert rates_gbps[~np.isnan(rates_gbps)] == pytest.approx(40, rel=0.12)
    assert np.isnan(rates_gbps).sum() < 30


@pytest.mark.parametrize("rate_gbps", [10, 40])
def test_a_slow_counter_may_stall_soon_after_its_first_traffic(rate_gbps):
    def get_value(time_s):
        return count_bytes(max(72 if 72 < time_s < 104 else time_s // 8 * 8, 40), rate_gbps)

    all_series = [build_series(lambda t: count_bytes(t, 10)), build_series(get_value, color="1")]
    assert poll_rates(all_series, range(50, 130))[25:] == pytest.approx(10 + rate_gbps, rel=0.12)


def test_steps_that_no_burst_can_send_are_a_collectors():
    slow = build_series(lambda t: count_bytes(t // 20 * 20), range(200), color="1")
    steady = build_series(lambda t: count_bytes(t, 10), range(200))
    assert poll_rates([steady, slow], range(50, 200))[60:] == pytest.approx(50, rel=0.05)


@pytest.mark.parametrize("period_s", [8, 10, 11, 15])
def test_traffic_may_alternate_between_two_recreated_series(period_s):
    all_series = [
        build_series(
            lambda time_s: count_bytes(time_s % period_s + 0.3) - count_bytes(0),
            [time_s for time_s in range(200) if time_s // period_s % 2 == path],
            path=str(path),
        )
        for path in range(2)
    ]
    rates_gbps = poll_rates(all_series, range(50, 200))
    assert rates_gbps[~np.isnan(rates_gbps)] == pytest.approx(40, rel=0.05)
    assert np.isnan(rates_gbps).sum() < 30


def test_a_new_counter_with_late_updates_has_a_rate_after_three():
    times_s = [0, 3, 16, 20, 29, 39, 45, 54, 58, 71, 77, 84]
    slow = build_series(lambda t: count_bytes(times_s[bisect_right(times_s, t) - 1]), range(85))
    steady = build_series(lambda t: count_bytes(t, 10), color="1")
    assert poll_rates([slow, steady], range(21, 85)) == pytest.approx(50, rel=0.05)


@pytest.mark.parametrize("new_gbps", [5, 25, 80])
def test_a_change_beside_an_idle_backup_is_right_or_unknown(new_gbps):
    primary = build_series(lambda t: count_bytes(40 * t + (new_gbps - 40) * max(t - 70, 0), 1))
    backup = build_series(lambda _: count_bytes(0), path="backup")
    rates_gbps = poll_rates([primary, backup], range(50, 130), omits_held=True)
    assert rates_gbps[:21] == pytest.approx(40)
    assert rates_gbps[23:][~np.isnan(rates_gbps[23:])] == pytest.approx(new_gbps)
    assert rates_gbps[36:] == pytest.approx(new_gbps)


def test_a_reset_during_a_failover_gives_no_wrong_rate():
    generator = random.Random(20027)
    all_series = generate_series(generator, generator.sample(FAULTS, 2), 2.7, 144)
    rates_gbps = poll_rates(all_series, range(50, 144), omits_held=True)
    assert rates_gbps[~np.isnan(rates_gbps)] == pytest.approx(RATE_GBPS, rel=0.12)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the step of a reset gets the rate before the move"
)
def test_a_reset_during_a_brief_failover_gives_no_wrong_rate():
    all_series = generate_series(random.Random(40017), ["reset", "failover"], 1, 110)
    rates_gbps = poll_rates(all_series, range(50, 110), omits_held=True)
    assert rates_gbps[~np.isnan(rates_gbps)] == pytest.approx(RATE_GBPS, rel=0.12)

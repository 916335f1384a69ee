"""What the Open vSwitch driver derives from samples of its counters."""

import numpy as np
import pytest

from geltrun.drivers.ovs.class_limits import ClassLimits
from geltrun.drivers.ovs.connection import MeterSample
from geltrun.drivers.ovs.counters import CounterHistory
from geltrun.drivers.ovs.pipeline import MeterKind, Program, get_queue_index
from geltrun.drivers.ovs.switch import get_bundle_interface
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from tests.recorded_runs import RecordedRun, build_table

INDEX = 3 * CLASS_COUNT + TrafficClass.DEFAULT
KBPS_PER_GBPS = 8.0  # one packet of 1,000 bytes a second


@pytest.mark.parametrize(
    ("offered_rate", "admitted_rate", "limit_rate", "is_saturated"),
    [(11, 11, 12, False), (11, 8, 12, False), (11, 10, 10, True), (20, 20, 12, True)],
    ids=["four packets in 0.3 s", "raised limit", "dropping", "lowered limit"],
)
def test_a_bucket_is_drained_only_if_the_traffic_exceeds_the_new_limit(
    tmp_path, offered_rate, admitted_rate, limit_rate, is_saturated
):
    config = RecordedRun(tmp_path, [[1, 1]]).deployment.build_router_config(0)
    history = CounterHistory(config, KBPS_PER_GBPS)
    kinds = MeterKind.OFFERED, MeterKind.ADMITTED
    meter_ids = np.array([kind.get_meter_id(INDEX) for kind in kinds])
    for index in range(11):
        byte_count = np.array([offered_rate, admitted_rate]) * index // 10 * 1000
        history.add_sample(MeterSample(index / 10, meter_ids, byte_count), {})
    program = Program(meter_policy={7: INDEX}, policer_kbps=np.ones((2, 2)))
    meters = history.find_saturated_meters(program, build_table(limit_rate, (0, 3)))
    assert meters == ({7} if is_saturated else set())


@pytest.mark.parametrize(
    ("load_start", "sent_start"),
    [(0, 10**9), (10**9, 0)],
    ids=["restarted switch", "recreated interface"],
)
@pytest.mark.parametrize("has_earlier_sample", [False, True])
def test_drops_are_counted_whenever_the_switch_and_the_interface_started(
    tmp_path, load_start, sent_start, has_earlier_sample
):
    def add_sample(time_s, load, sent):
        meters = MeterSample(time_s, meter_ids, np.array([load]))
        history.add_sample(meters, {get_bundle_interface(0): sent})

    history = CounterHistory(RecordedRun(tmp_path, [[1, 1]]).deployment.build_router_config(0), 1e6)
    meter_ids = np.array([MeterKind.LOAD.get_meter_id(get_queue_index(0, 1))])
    if has_earlier_sample:
        add_sample(-1, 10**9, 10**9)
    for time_s in range(13):  # The link sends half of the traffic of 10 s.
        count = min(time_s, 10) * 1000
        add_sample(time_s, load_start + 2 * count, sent_start + count)
    assert history.build_measurements(np.ones(2)).dropped_byte_count[0] == 10_000


def test_an_empty_switch_has_no_rates_and_lowers_no_later_ones(tmp_path):
    history = CounterHistory(RecordedRun(tmp_path, [[1, 1]]).deployment.build_router_config(0), 1e6)
    meter_ids = np.array([MeterKind.OFFERED.get_meter_id(INDEX)])
    for index in range(7):
        assert not history.has_rates
        count = int(index >= 5)  # of meters
        byte_count = np.full(count, (index - 5) * 12_500_000)
        history.add_sample(MeterSample(index / 10, meter_ids[:count], byte_count), {})
    assert history.has_rates
    assert history.build_measurements(np.ones(2)).offered_gbps[3] == pytest.approx(1)


@pytest.mark.parametrize(("load_fraction", "is_limited"), [(1.0, False), (1.05, True)])
def test_only_a_slice_above_its_share_has_its_classes_limited_or_its_bucket_drained(
    tmp_path, load_fraction, is_limited
):
    history = CounterHistory(RecordedRun(tmp_path, [[1, 1]]).deployment.build_router_config(0), 1e6)
    queue, program = get_queue_index(0, 1), Program(policer_kbps=np.full((2, 2), 8000.0))
    meter_ids = [kind.get_meter_id(queue) for kind in (MeterKind.LOAD, MeterKind.PASSED)]
    meter_ids = np.array([*meter_ids, MeterKind.CLASS_LOAD.get_meter_id(queue * CLASS_COUNT)])
    limits, changes, drained_meters = ClassLimits(), [], set()
    for index in range(50):
        load = round(load_fraction * 1e5 * index) + 10_000 * (index % 2)  # with bursts of 10 ms
        byte_count = np.array([load, load, load // 2])
        history.add_sample(MeterSample(index / 10, meter_ids, byte_count), {})
        changes.append(limits.encode_changes(history, program.policer_kbps))
        drained_meters |= history.find_saturated_meters(program, build_table(1, (0, 3)))
    assert (any(changes[1:]), bool(drained_meters)) == (is_limited, is_limited)

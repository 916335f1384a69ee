"""Makes a slice's policer drop its lowest class first. No I/O.

A meter cannot prefer a class. So while a slice exceeds its policer, a meter in front of that holds
each lower class to what the higher ones leave. The policer alone guarantees the share.

A healthy slice can fill its share exactly, and its policies pass bursts. So it exceeds its policer
only once its excess is far above those bursts.
"""

import numpy as np

from geltrun.drivers.ovs.counters import CounterHistory, CounterSample
from geltrun.drivers.ovs.openflow import MeterCommand
from geltrun.drivers.ovs.pipeline import (
    MAX_RATE_KBPS,
    MIN_BURST_KBIT,
    MeterKind,
    encode_meter,
    get_queue_index,
)
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import CLASS_COUNT

MARGIN = 0.1  # of the higher classes' load; it keeps tokens in the policer's bucket
# Of the policer's rate. A change refills the meter's bucket, so it must not follow noise.
MIN_DECREASE, MIN_INCREASE = 0.02, 0.1
MAX_EXCESS_S = 0.1  # of the policer's rate; no more is remembered
MIN_EXCESS_FRACTION = 0.75  # of that
RATE_TOLERANCE = 1.005  # so that an old excess decays, even if the load then equals the rate


class ClassLimits:
    def __init__(self) -> None:
        self._rate_kbps: FloatArray = np.zeros(0)  # [lower class, slice, outgoing arc], as written
        self._sample: CounterSample | None = None
        self._excess_kbit: FloatArray = np.zeros(())  # [slice, outgoing arc], at that sample

    def encode_changes(self, history: CounterHistory, policer_kbps: FloatArray) -> bytes:
        """``policer_kbps`` is ``[slice, outgoing arc]``. The first call writes every meter."""
        higher_kbps = history.compute_class_loads().cumsum(axis=0)
        rate_kbps = np.maximum(policer_kbps - (1 + MARGIN) * higher_kbps, 1.0)
        is_limited = self._find_exceeded_policers(history.get_last_sample(), policer_kbps)
        rate_kbps = np.where(is_limited & (higher_kbps > 0), rate_kbps, MAX_RATE_KBPS)
        if self._rate_kbps.shape != rate_kbps.shape:
            self._rate_kbps = np.full_like(rate_kbps, np.inf)
        change_kbps = rate_kbps - self._rate_kbps
        is_changed = change_kbps < -MIN_DECREASE * policer_kbps
        is_changed |= change_kbps > MIN_INCREASE * policer_kbps
        self._rate_kbps[is_changed] = rate_kbps[is_changed]
        messages = []
        for higher_class, slice_index, port in np.argwhere(is_changed).tolist():
            index = get_queue_index(slice_index, port + 1) * CLASS_COUNT + higher_class + 1
            meter_kbps = int(rate_kbps[higher_class, slice_index, port])
            meter_id = MeterKind.CLASS_LIMIT.get_meter_id(index)
            messages.append(encode_meter(MeterCommand.MODIFY, meter_id, meter_kbps))
        return b"".join(messages)

    def _find_exceeded_policers(self, sample: CounterSample, policer_kbps: FloatArray) -> BoolArray:
        previous, self._sample = self._sample or sample, sample
        passed_kbit = RATE_TOLERANCE * policer_kbps * (sample.time_s - previous.time_s)
        excess_kbit = self._excess_kbit + (sample.load - previous.load) / 125 - passed_kbit
        max_kbit = MIN_BURST_KBIT + MAX_EXCESS_S * policer_kbps
        self._excess_kbit = np.clip(excess_kbit, 0, max_kbit)
        return self._excess_kbit > MIN_EXCESS_FRACTION * max_kbit

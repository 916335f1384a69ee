"""Makes a slice's policer drop its lowest class first. No I/O.

A meter cannot prefer a class. So while a slice exceeds its policer, a meter in front of that holds
each lower class to what the higher ones leave. The policer alone guarantees the share.
"""

import numpy as np

from geltrun.drivers.ovs.counters import CounterHistory
from geltrun.drivers.ovs.openflow import MeterCommand
from geltrun.drivers.ovs.pipeline import MAX_RATE_KBPS, MeterKind, encode_meter, get_queue_index
from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT

MARGIN = 0.1  # of the higher classes' load; it keeps tokens in the policer's bucket
# Of the policer's rate. A change refills the meter's bucket, so it must not follow noise.
MIN_DECREASE, MIN_INCREASE = 0.02, 0.1


class ClassLimits:
    def __init__(self) -> None:
        self._rate_kbps: FloatArray = np.zeros(0)  # [lower class, slice, outgoing arc], as written

    def encode_changes(self, history: CounterHistory, policer_kbps: FloatArray) -> bytes:
        """``policer_kbps`` is ``[slice, outgoing arc]``. The first call writes every meter."""
        higher_kbps = history.compute_class_loads().cumsum(axis=0)
        rate_kbps = np.maximum(policer_kbps - (1 + MARGIN) * higher_kbps, 1.0)
        is_limited = history.find_policed_queues(policer_kbps) & (higher_kbps > 0)
        rate_kbps = np.where(is_limited, rate_kbps, MAX_RATE_KBPS)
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

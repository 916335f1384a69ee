"""Marks the values of a router's state that its data plane has not measured."""

import math
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.limits import MAX_RATE_GBPS
from geltrun.model.messages import RouterState
from geltrun.router.admission_meter import AdmissionMeter, AssumedAdmissions
from geltrun.router.counter_refreshes import RefreshTracker

COUNTER_FIELDS = "offered_byte_count", "admitted_byte_count", "sent_byte_count"


class StateReader:
    def __init__(
        self,
        get_state: Callable[[], RouterState],
        get_control_state: Callable[[], RouterState],
        is_emulated: bool,
        measures_deliveries: bool = False,
    ) -> None:
        self._get_state = get_state
        self._get_control_state = get_control_state
        self._measures_deliveries = is_emulated or measures_deliveries
        # The emulator admits exactly what its policies permit.
        self._admissions = None if is_emulated else AdmissionMeter()
        self._assumed_admissions = AssumedAdmissions()
        self._refreshes = {name: RefreshTracker() for name in COUNTER_FIELDS}

    def read_measurements(self) -> RouterState:
        """A link reading that is no rate is NaN. So is ``delivered_gbps`` until a driver reports
        some, since it need not measure that.
        """
        state = self._get_state()
        delivered_gbps = float(_mask_invalid_rates(np.array(state.delivered_gbps)))
        self._measures_deliveries |= delivered_gbps > 0
        admitted_gbps = self._admissions.measure_rates(state) if self._admissions else None
        if self._admissions and admitted_gbps is None and not state.admitted_byte_count.any():
            state = replace(state, admitted_byte_count=self._assumed_admissions.count_bytes(state))
        times_s = {
            name: refreshes.update(getattr(state, name), state.time_s)
            for name, refreshes in self._refreshes.items()
        }
        return replace(
            state,
            capacity_gbps=_mask_invalid_rates(state.capacity_gbps),
            slice_load_gbps=_mask_invalid_rates(state.slice_load_gbps),
            policer_drop_gbps=_mask_invalid_rates(state.policer_drop_gbps),
            delivered_gbps=delivered_gbps if self._measures_deliveries else math.nan,
            admitted_gbps=admitted_gbps,
            counted_at_s={name: t for name, t in times_s.items() if (t < state.time_s).any()},
        )

    def read_state(self) -> RouterState:
        """As ``read_measurements``, but the link state supplies a missing capacity."""
        state = self.read_measurements()
        if (is_missing := np.isnan(state.capacity_gbps)).any():
            known_gbps = self._get_control_state().capacity_gbps
            return replace(
                state, capacity_gbps=np.where(is_missing, known_gbps, state.capacity_gbps)
            )
        return state

    def read_available_state(self, needs_rates: bool = False) -> RouterState:
        """As ``read_state``. While that fails, return the control state with the error."""
        try:
            return check_offered_rates(self.read_state()) if needs_rates else self.read_state()
        except Exception as error:  # noqa: BLE001 (log_driver_readings reports it)
            return replace(self._get_control_state(), data_plane_error=repr(error))


def check_offered_rates(state: RouterState) -> RouterState:
    """Raise ``ValueError`` if they are unknown. The counters are valid nevertheless."""
    if len(invalid_gbps := state.offered_gbps[~np.isfinite(state.offered_gbps)]):
        raise ValueError(f"the offered rates are unknown: offered_gbps contains {invalid_gbps[0]}")
    return state


def _mask_invalid_rates(rate_gbps: FloatArray) -> FloatArray:
    return np.where((rate_gbps >= 0) & (rate_gbps < MAX_RATE_GBPS), rate_gbps, np.nan)

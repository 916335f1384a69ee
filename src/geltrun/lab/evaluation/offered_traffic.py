"""The rows of a cycle by ingress router.

They are split where traffic moved between routers, or a router was offered other traffic than the
scenario's.
"""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache

import numpy as np

from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.replay import CycleTraffic
from geltrun.model.arrays import FloatArray
from geltrun.model.events import OfferedRatesChanged
from geltrun.model.ingress import IngressPairs, compute_ingress_fractions
from geltrun.model.settings import SAMPLE_INTERVAL_S
from geltrun.model.traffic import Demands, Pairs
from geltrun.ops.history.driver_traffic import select_rates
from geltrun.ops.history.ingress import list_vacated_periods
from geltrun.ops.history.interruptions import is_in_gaps
from geltrun.ops.history.stale_traffic import StaleTraffic
from geltrun.storage.run_directory import RunDirectory


class OfferedTrafficReader:
    """Reads ``cycles`` in order, and holds one reading of each driver."""

    def __init__(
        self,
        directory: RunDirectory,
        context: RunContext,
        cycles: range,
        stale_traffic: list[StaleTraffic],
        pairs: IngressPairs,
    ) -> None:
        since_s = context.settings.get_cycle_start(cycles.start)
        self._site_count = context.network.topology.site_count
        self._topology, self._pairs, self._ingress = (
            context.network.topology,
            pairs,
            context.ingress,
        )
        self._stale_traffic = stale_traffic
        self._drivers = {
            router: _Driver(
                context.read_router_events(directory, router, OfferedRatesChanged, since_s)
            )
            for router in context.driver_periods
        }
        self._driver_periods = context.driver_periods
        self._vacated_periods = {
            router: list_vacated_periods(context.ingress, context.faults, router)
            for router in context.driver_periods
        }
        self._previous_row: Demands | None = None

    def split_rows(self, traffic: CycleTraffic) -> CycleTraffic:
        """``traffic`` is between sites. A driver's reading in mid-second applies to that second."""
        start_s, end_s = traffic.period_s
        stale = [s for s in self._stale_traffic if s.start_s < end_s and start_s < s.end_s]
        previous_row = self._previous_row or self._split_row(traffic.previous_row, start_s - 1e-3)
        self._previous_row = None
        if not (stale or self._drivers or self._ingress):
            return CycleTraffic(traffic.cycle, traffic.boundary_s, traffic.rows, previous_row)
        times_s = {*traffic.boundary_s, *(at_s for s in stale for at_s in (s.start_s, s.end_s))}
        if self._ingress:
            times_s.update(self._ingress.list_move_times(start_s, end_s))
        if self._drivers:
            steps = range(
                math.ceil(start_s / SAMPLE_INTERVAL_S), int(end_s / SAMPLE_INTERVAL_S) + 1
            )
            times_s.update(step * SAMPLE_INTERVAL_S for step in steps)
            for period in itertools.chain(*self._driver_periods.values()):
                times_s.update((period.since_s, period.time_s))
        # Of each row: the scenario's row, and the readings of the drivers.
        inputs: list[tuple[Demands, dict[int, FloatArray]]] = []
        boundary_s: list[float] = []
        last_row = previous_row
        for time_s in sorted(each for each in times_s if start_s <= each < end_s):
            site_row, readings = traffic.rows[traffic.find_row(time_s)], self._read_drivers(time_s)
            row = self._build_row(site_row, readings, time_s, stale)
            if time_s in traffic.boundary_s or (row.rate_gbps != last_row.rate_gbps).any():
                boundary_s.append(time_s)
                inputs.append((site_row, readings))
                self._previous_row = last_row = row
        rows = _LazyRows(len(inputs), lambda i: self._build_row(*inputs[i], boundary_s[i], stale))
        unoffered_gbps = self._average_unoffered_traffic(traffic, [*boundary_s, end_s])
        return CycleTraffic(traffic.cycle, [*boundary_s, end_s], rows, previous_row, unoffered_gbps)

    def _split_row(self, row: Demands, time_s: float) -> Demands:
        if not self._ingress:
            return row
        fraction = self._ingress.get_fractions(time_s)
        return self._pairs.build_demands(self._pairs.split_rates(row.rate_gbps, fraction))

    def _average_unoffered_traffic(
        self, traffic: CycleTraffic, boundary_s: list[float]
    ) -> FloatArray | float:
        """The traffic of a site without a router in service counts equally for its routers."""
        topology, gigabits = self._topology, np.zeros(len(self._pairs.source))
        for start_s, end_s in itertools.pairwise(boundary_s) if self._ingress else ():
            assert self._ingress
            has_router = topology.find_sites_with(self._ingress.get_state(start_s))
            if not has_router.all():
                fraction = compute_ingress_fractions(topology, ~has_router[topology.router_site])
                rate_gbps = traffic.rows[traffic.find_row(start_s)].rate_gbps
                gigabits += self._pairs.split_rates(rate_gbps, fraction) * (end_s - start_s)
        return gigabits / (boundary_s[-1] - boundary_s[0])

    def _read_drivers(self, time_s: float) -> dict[int, FloatArray]:
        sampled_at_s = (time_s // SAMPLE_INTERVAL_S + 0.5) * SAMPLE_INTERVAL_S
        return {
            router: offered_gbps * (not is_in_gaps(time_s, self._vacated_periods[router]))
            for router, driver in self._drivers.items()
            if (offered_gbps := driver.read_rates(sampled_at_s)) is not None
            and is_in_gaps(time_s, self._driver_periods[router])
        }

    def _build_row(
        self,
        row: Demands,
        readings: dict[int, FloatArray],
        time_s: float,
        stale: list[StaleTraffic],
    ) -> Demands:
        row = self._split_row(row, time_s)
        rate_gbps = row.rate_gbps.copy()
        for each in stale:
            if each.start_s <= time_s < each.end_s:
                own = _find_site_pairs(row, each.site)
                fraction = self._ingress.get_fractions(time_s)[each.site] if self._ingress else 1.0
                rate_gbps[own] = each.rate_gbps[self._pairs.site_pair[own]] * fraction
        for router, offered_gbps in readings.items():
            own = _find_site_pairs(row, router)
            rate_gbps[own] = select_rates(offered_gbps, row.select_pairs(own), self._site_count)
        return row.build_demands(rate_gbps)


class _LazyRows(Sequence[Demands]):
    """Holds one row. While a region returns, a cycle has hundreds of several megabytes each."""

    def __init__(self, row_count: int, build_row: Callable[[int], Demands]) -> None:
        self._indexes, self._build_row = range(row_count), lru_cache(maxsize=1)(build_row)

    def __len__(self) -> int:
        return len(self._indexes)

    def __getitem__(self, index: int) -> Demands:  # type: ignore[override]  # no slices
        return self._build_row(self._indexes[index])


class _Driver:
    def __init__(self, readings: Iterator[OfferedRatesChanged]) -> None:
        self._readings, self._next_reading = readings, next(readings, None)
        self._offered_gbps: FloatArray | None = None

    def read_rates(self, time_s: float) -> FloatArray | None:
        """Return the last reading until ``time_s``, which must not decrease between calls."""
        while (reading := self._next_reading) and reading.time_s <= time_s:
            self._offered_gbps = reading.offered_gbps
            self._next_reading = next(self._readings, None)
        return self._offered_gbps


def _find_site_pairs(pairs: Pairs, router: int) -> slice:
    return slice(*pairs.source.searchsorted(np.array([router, router + 1], pairs.source.dtype)))

"""One direction of a bundle over time: each slice's share and load."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import lru_cache

from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Snapshot

MAX_SAMPLE_COUNT = 48
MAX_SAMPLES_PER_CYCLE = 4


@dataclass(frozen=True)
class LinkSample:
    """A value that no router reported is NaN."""

    time: str
    cycle: float
    capacity_gbps: float
    utilization: float
    share: list[float]  # [slice]
    load_gbps: list[float]  # [slice], before the policer


def sample_link(snapshots: Iterable[Snapshot], arc: int) -> list[LinkSample]:
    """A snapshot from before a migration added ``arc`` has no sample."""
    return [
        LinkSample(
            snapshot.calendar.format_time(snapshot.time_s),
            snapshot.settings.to_cycles(snapshot.time_s),
            float(snapshot.in_service_gbps[arc]),
            float(snapshot.utilization[arc]),
            snapshot.share[:, arc].tolist(),
            snapshot.slice_load_gbps[:, arc].tolist(),
        )
        for snapshot in snapshots
        if arc < snapshot.topology.arc_count
    ]


def read_link_history(recording: Recording, arc: int, until_s: float) -> list[LinkSample]:
    """Return evenly spaced samples that end at ``until_s``. Other arcs then need no reading.

    A sample is read near the end of its interval. Its ``cycle`` is the start, as in the report.
    """
    row_count = recording.scenario.rows_per_cycle if recording.scenario else MAX_SAMPLES_PER_CYCLE
    samples_per_cycle = min(row_count, MAX_SAMPLES_PER_CYCLE)
    step_s = recording.settings.cycle_s / samples_per_cycle
    snapshots = _read_link_snapshots(recording, until_s, step_s)
    return [
        replace(sample, cycle=math.floor(sample.cycle * samples_per_cycle) / samples_per_cycle)
        for sample in sample_link(snapshots, arc)
    ]


@lru_cache(maxsize=1)
def _read_link_snapshots(recording: Recording, until_s: float, step_s: float) -> list[Snapshot]:
    settings = recording.settings
    times_s = [until_s - step_s * index for index in reversed(range(MAX_SAMPLE_COUNT))]
    times_s = [time_s for time_s in times_s if time_s >= settings.epoch_s]
    snapshots = recording.read_snapshots(times_s, has_routers=False)
    return [each for each in snapshots if not each.unrecorded_routers]

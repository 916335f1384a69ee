"""Move a supervisor's records to the clock of its nodes.

A supervisor keeps the wall clock on which it started. Its nodes start on the same clock and log how
they corrected it.
"""

import statistics
from collections.abc import Iterator

import msgspec

from geltrun.model.events import ControllerStarted, Event, NodesStarted, RouterStarted
from geltrun.ops.history.node_logs import NodeLog, NodeLogs

MAX_LOAD_TIME_S = 120.0  # from a supervisor's start to that of a node


def correct_supervisor_times(log: NodeLog, logs: NodeLogs) -> Iterator[Event]:
    step_s = 0.0
    for event in log.events:
        if isinstance(event, NodesStarted):
            node_logs = (logs.by_writer[name] for name in event.nodes if name in logs.by_writer)
            steps_s = [_find_start_correction(each, event.time_s) for each in node_logs]
            step_s = statistics.median_low([s for s in steps_s if s is not None] or [0.0])
        yield msgspec.structs.replace(event, time_s=event.time_s + step_s)


def _find_start_correction(log: NodeLog, since_s: float) -> float | None:
    """Return that of the node's first start after ``since_s`` on the wall clock, if it started."""
    steps_s = {  # by the uncorrected time
        event.time_s: step_s
        for event, step_s in log.clock_corrections.items()
        if isinstance(event, RouterStarted | ControllerStarted)
    }
    corrected_s = {time_s + step_s for time_s, step_s in steps_s.items()}
    steps_s |= {e.time_s: 0.0 for e, _ in log.list_processes() if e.time_s not in corrected_s}
    times_s = [time_s for time_s in steps_s if since_s <= time_s < since_s + MAX_LOAD_TIME_S]
    return steps_s[min(times_s)] if times_s else None

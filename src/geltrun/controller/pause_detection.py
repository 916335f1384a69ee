"""Logs each time that a controller's process was stopped, which no supervisor need have seen."""

import asyncio
import time

from geltrun.clock import node_clock
from geltrun.model.events import EventSink, TimerDelayed

POLL_INTERVAL_S = 0.25
MIN_PAUSE_S = 1.0
MAX_PAUSED_CPU_FRACTION = 0.1  # a process that uses more is busy, which excuses no late plan


async def log_pauses(log: EventSink) -> None:
    while True:
        due_at_s, cpu_s = _read_uptime() + POLL_INTERVAL_S, time.process_time()
        await asyncio.sleep(POLL_INTERVAL_S)
        delay_s = _read_uptime() - due_at_s
        # It may have computed for the whole interval before the pause.
        busy_s = time.process_time() - cpu_s - POLL_INTERVAL_S
        if delay_s >= MIN_PAUSE_S and busy_s < MAX_PAUSED_CPU_FRACTION * delay_s:
            now_s = node_clock.read_time()
            log(TimerDelayed(now_s, now_s - delay_s))


def _read_uptime() -> float:
    """This clock includes a suspend, and no step of the node clock."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)

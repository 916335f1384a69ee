"""Logs each time that a controller's process was stopped, which no supervisor need have seen."""

import asyncio
import threading
import time
from collections.abc import Callable

from geltrun.clock import node_clock
from geltrun.model.events import EventSink, TimerDelayed

POLL_INTERVAL_S = 0.25
MIN_PAUSE_S = 1.0
MAX_PAUSED_CPU_FRACTION = 0.1  # a process that uses more is busy, which excuses no late plan


async def log_pauses(log: EventSink) -> None:
    """A thread detects them, because a call that blocks the event loop is no pause."""

    def log_pause(start_s: float) -> None:
        now_s = node_clock.read_time()
        log(TimerDelayed(now_s, now_s - (_read_uptime() - start_s)))

    loop, stop = asyncio.get_running_loop(), threading.Event()
    arguments = stop, lambda start_s: loop.call_soon_threadsafe(log_pause, start_s)
    threading.Thread(target=detect_pauses, args=arguments, daemon=True).start()
    try:
        await loop.create_future()
    finally:
        stop.set()


def detect_pauses(stop: threading.Event, report_pause: Callable[[float], object]) -> None:
    """Pass the uptime at the start of each pause to ``report_pause``, until ``stop`` is set."""
    now_s, cpu_s = _read_uptime(), time.process_time()
    while not stop.wait(POLL_INTERVAL_S):
        due_at_s, previous_cpu_s = now_s + POLL_INTERVAL_S, cpu_s
        now_s, cpu_s = _read_uptime(), time.process_time()
        # It may have computed for the whole interval before the pause.
        delay_s, busy_s = now_s - due_at_s, cpu_s - previous_cpu_s - POLL_INTERVAL_S
        if delay_s >= MIN_PAUSE_S and busy_s < MAX_PAUSED_CPU_FRACTION * delay_s:
            report_pause(due_at_s)


def _read_uptime() -> float:
    """This clock includes a suspend, and no step of the node clock."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)

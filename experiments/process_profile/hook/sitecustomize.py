"""Samples the stack of each Python process's main thread, on that thread's CPU clock.

A line of ``PID.samples`` is ``S ID FRAME...``, which defines a stack from its innermost frame
outwards, or ``TIME_S THREAD_CPU_S ID``.
"""

import ctypes
import os
import signal
import struct
import threading
import time

SAMPLE_INTERVAL_NS = 4_000_000
FLUSH_INTERVAL_S = 1.0
SIGEV_THREAD_ID = 4
PR_SET_NAME = 15

libc = ctypes.CDLL(None)


def start_sampling() -> None:
    path = f"{os.environ['GELTRUN_PROFILE_DIRECTORY']}/{os.getpid()}.samples"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    stack_ids, lines, flushed_at_s = {}, [], 0.0

    def record_sample(_signal_number, frame) -> None:
        nonlocal flushed_at_s
        codes = []
        while frame:
            codes.append(frame.f_code)
            frame = frame.f_back
        if (key := tuple(map(id, codes))) not in stack_ids:
            stack_ids[key] = len(stack_ids), codes  # The references keep the IDs unique.
            frames = " ".join(f"{c.co_filename}:{c.co_qualname}".replace(" ", "_") for c in codes)
            lines.append(f"S {stack_ids[key][0]} {frames}\n")
        lines.append(f"{(now_s := time.time())} {time.thread_time()} {stack_ids[key][0]}\n")
        if now_s > flushed_at_s + FLUSH_INTERVAL_S:
            flushed_at_s, content = now_s, "".join(lines)
            lines.clear()
            os.write(descriptor, content.encode())

    signal.signal(signal.SIGPROF, record_sample)
    signal.siginterrupt(signal.SIGPROF, False)
    timer = ctypes.c_void_p()
    event = struct.pack("qiii", 0, signal.SIGPROF, SIGEV_THREAD_ID, threading.get_native_id())
    libc.timer_create(time.CLOCK_THREAD_CPUTIME_ID, event.ljust(64, b"\0"), ctypes.byref(timer))
    intervals = struct.pack("4q", 0, SAMPLE_INTERVAL_NS, 0, SAMPLE_INTERVAL_NS)
    libc.timer_settime(timer, 0, intervals, None)
    import atexit

    atexit.register(libc.timer_delete, timer)


def run_named_thread(thread, bootstrap=threading.Thread._bootstrap_inner) -> None:
    libc.prctl(PR_SET_NAME, thread.name.encode()[:15])
    bootstrap(thread)


threading.Thread._bootstrap_inner = run_named_thread
if os.environ.get("GELTRUN_PROFILE_STACKS"):
    start_sampling()
    os.register_at_fork(
        after_in_child=lambda: (
            threading.current_thread() is threading.main_thread() and start_sampling()
        )
    )

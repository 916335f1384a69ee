"""Counts the messages that routers receive, and samples the nodes' stacks, in any release.

Python imports this module in each process of a cluster, because PYTHONPATH names its directory.
FAULT_COSTS_COUNTERS names a file of int64 counters [process ID % SLOT_COUNT, kind].
FAULT_COSTS_SPANS names a file that gets a line for each call of TIMED_METHODS: its kind, the
process ID, its start, and its wall and CPU seconds.
FAULT_COSTS_SAVE_DELAY_S delays each save of a store, as a slow disk would.
If FAULT_COSTS_PROFILE names a directory, each forked node appends its samples to a file there.
If FAULT_COSTS_JOBS names a directory, each solver appends its pickled jobs to a file there.
"""

import functools
import importlib.machinery
import mmap
import os
import pickle
import signal
import sys
import time

SLOT_COUNT = 4096
MESSAGE_KINDS = {
    "receive_link_state": 0,
    "respond_to_synchronization": 0,
    "receive_share_message": 1,
    "process_request": 2,
}
KIND_NAMES = "link_state", "share", "request"
PROFILE_INTERVAL_S = 0.004
TIMED_METHODS = {  # by module: the class, its method and the span's kind
    "geltrun.storage.store": ("SqliteStore", "save", "save"),
    "geltrun.controller.planning_job": ("PlanningJob", "run", "plan"),
    "geltrun.te.shares.bidder": ("SliceBidder", "_solve_network", "bid"),
}
RECORDED_METHODS = {"plan": "run", "bid": "compute_bid"}  # by the span's kind
RECORDED_FIELDS = [
    "inputs",
    "trigger",
    "triggered_at_s",
    "estimate",
    "capacity_gbps",
    "available_share",
    "sites",
]


def wrap_with_counter(method, counters: memoryview, kind: int):
    @functools.wraps(method)
    def count_call(*arguments, **keywords):
        counters[os.getpid() % SLOT_COUNT * len(KIND_NAMES) + kind] += 1
        return method(*arguments, **keywords)

    return count_call


class CountingLoader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module) -> None:
        super().exec_module(module)
        descriptor = os.open(os.environ["FAULT_COSTS_COUNTERS"], os.O_RDWR)
        counters = memoryview(mmap.mmap(descriptor, 0)).cast("q")
        os.close(descriptor)
        for name, kind in MESSAGE_KINDS.items():
            if method := getattr(module.RouterRuntime, name, None):
                setattr(module.RouterRuntime, name, wrap_with_counter(method, counters, kind))


def wrap_with_recorder(method, kind: str):
    """``method`` is ``PlanningJob.run`` or ``SliceBidder.compute_bid``."""

    @functools.wraps(method)
    def record_job(self, *arguments, **keywords):
        if kind == "plan":
            slice_index = int(self.budgeted_network.router_slice[self.sites[:1]].sum())
            job = {name: getattr(self, name) for name in RECORDED_FIELDS}
        else:
            slice_index, job = self.config.slice_index, arguments[0]._replace(config=None)
            rate_gbps = job.traffic.rate_gbps.astype("float32")  # Squares of float16 are exact.
            job = job._replace(traffic=job.traffic._replace(rate_gbps=rate_gbps))
        path = f"{os.environ['FAULT_COSTS_JOBS']}/{kind}-{slice_index}-{os.getpid()}"
        if kind == "plan" or job.time_s:  # The job that loads the kernels has the time 0.
            with open(path, "ab") as file:  # noqa: PTH123
                pickle.dump((time.time(), job), file, pickle.HIGHEST_PROTOCOL)
        return method(self, *arguments, **keywords)

    return record_job


class TimingLoader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module) -> None:
        super().exec_module(module)
        class_name, method_name, kind = TIMED_METHODS[module.__name__]
        owner = getattr(module, class_name, None)
        if not (method := getattr(owner, method_name, None)):
            return
        delay_s = float(os.environ.get("FAULT_COSTS_SAVE_DELAY_S", 0)) * (kind == "save")

        @functools.wraps(method)
        def time_call(*arguments, **keywords):
            start_s, start_cpu_s = time.time(), time.thread_time()
            if delay_s:
                time.sleep(delay_s)
            result = method(*arguments, **keywords)
            wall_s, cpu_s = time.time() - start_s, time.thread_time() - start_cpu_s
            with open(os.environ["FAULT_COSTS_SPANS"], "a") as file:  # noqa: PTH123
                file.write(f"{kind} {os.getpid()} {start_s:.4f} {wall_s:.5f} {cpu_s:.5f}\n")
            return result

        setattr(owner, method_name, time_call)
        if "FAULT_COSTS_JOBS" in os.environ and (name := RECORDED_METHODS.get(kind)):
            setattr(owner, name, wrap_with_recorder(getattr(owner, name), kind))


class RuntimeFinder:
    @staticmethod
    def find_spec(name: str, path, target=None):
        if name != "geltrun.router.runtime" and name not in TIMED_METHODS:
            return None
        specification = importlib.machinery.PathFinder.find_spec(name, path)
        loader_class = TimingLoader if name in TIMED_METHODS else CountingLoader
        specification.loader = loader_class(name, specification.origin)
        return specification


def start_profiler() -> None:
    """Each line has the time, the main thread's CPU seconds since the last line, and its stack."""
    path = f"{os.environ['FAULT_COSTS_PROFILE']}/{os.getpid()}"
    descriptor, last_cpu_s = os.open(path, os.O_WRONLY | os.O_CREAT), time.thread_time()

    def write_sample(_, frame) -> None:
        nonlocal last_cpu_s
        cpu_s, names = time.thread_time() - last_cpu_s, []
        last_cpu_s += cpu_s
        while frame:
            code, frame = frame.f_code, frame.f_back
            names.append(f"{code.co_filename.rpartition('/geltrun/')[2][-40:]}:{code.co_name}")
        os.write(descriptor, f"{time.time():.3f}\t{cpu_s:.5f}\t{';'.join(names)}\n".encode())
        last_cpu_s = time.thread_time()

    signal.signal(signal.SIGPROF, write_sample)
    signal.siginterrupt(signal.SIGPROF, False)
    signal.setitimer(signal.ITIMER_PROF, PROFILE_INTERVAL_S, PROFILE_INTERVAL_S)


if __name__ == "sitecustomize":
    sys.meta_path.insert(0, RuntimeFinder)
    if "FAULT_COSTS_PROFILE" in os.environ:
        os.register_at_fork(after_in_child=start_profiler)

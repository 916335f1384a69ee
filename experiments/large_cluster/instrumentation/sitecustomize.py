"""Records each change of a few variables of the nodes' cores, and their slow calls.

Python imports this module in each process of a cluster if PYTHONPATH names its directory. Each node
appends lines of time, name and value to NODE.trace in the directory LARGE_CLUSTER_TRACE.
A class, method or variable that a version lacks is omitted.
"""

import functools
import importlib.machinery
import os
import sys
import time

MIN_SLOW_CALL_S = 0.1
ENTRY_MODULE = "geltrun.node.entry"
CONTROLLER_VARIABLES = {
    "election": "self._election.state.name",
    "election_id": "self.election_id",
    "disconnected": "len(self.disconnected_routers)",
    "excluded": "len(self._excluded_routers)",
    "known_down_links": "len(self._scheduler.inputs.link_state.down_links)",
    "requests": "','.join(sorted(self._scheduler._requests))",
    "is_collecting": "self._now_s < self._scheduler._get_collection_end()",
    "is_installing": "self._scheduler._installing_since_s is not None",
    "is_pausing": "self._now_s < self._scheduler._idle_until_s",
    "is_restored": "self._restoration._restored_at_s > 0",
    "is_solving": "self._scheduler._job is not None and self._scheduler._result is None",
    "is_discarded": "self._scheduler._has_discarded_result",
    "share_sum": "round(float(self._scheduler._shares.share.sum()), -1)",
}
# By module: the class, the methods after which its variables are read, and those variables.
TRACED_CLASSES = {
    "geltrun.controller.core": (
        "Controller",
        ["advance", "start_planning", "finish_planning"],
        CONTROLLER_VARIABLES,
    ),
    "geltrun.controller.planning_job": ("PlanningJob", ["run"], {}),
    "geltrun.router.sequencer": ("Sequencer", ["advance"], {}),
    "geltrun.router.synchronization": (
        "Synchronizer",
        ["advance"],
        {
            "synchronization": "self.state.name",
            "own_down_links": "len(self.down_links)",
            "failed_links": "len(self._failed_links)",
            "held_links": "len(self.down_links.intersection(self._heal_checks._healed_at_s))",
            "damped_links": "len(self.damper.suppressed_links)",
            "is_returning": "self._heal_checks.is_returning",
            "known_down_links": "len(self.database.link_state.down_links)",
            "overload_ratio": "round(self.flooder.overload_ratio)",
        },
    ),
    "geltrun.router.shares.agent": (
        "ShareAgent",
        ["run_protocol"],
        {
            "is_on_floor": "bool((self._held.is_on_floor & self._view.is_reachable).any())",
            "relay": "self._relay_router",
            "cut": "self._view.cut and self._view.cut.cut_id",
            "confirmed_cut": "self._cuts.confirmed_id",
            "are_loans_revoked": "self._revocation.revoked_until_s > self._ran_at_s",
        },
    ),
    "geltrun.router.shares.relay": (
        "Relay",
        ["advance", "take_job", "receive_bid"],
        {
            "is_bidding": "self._is_solving",
            "unpublished_bids": "len(self._bidders)",
            "round_started_at_s": "round(self._rounds.members.started_at_s % 1000, 2)",
        },
    ),
}

trace_descriptor = None
last_values = {}


def write_line(name: str, value: object) -> None:
    if trace_descriptor is not None:
        os.write(trace_descriptor, f"{time.time():.3f}\t{name}\t{value}\n".encode())


def wrap_method(method, expressions: dict[str, str]):
    readers = {name: eval(f"lambda self: {text}") for name, text in expressions.items()}

    @functools.wraps(method)
    def trace_call(self, *arguments, **keywords):
        start_s, start_cpu_s = time.monotonic(), time.thread_time()
        result = method(self, *arguments, **keywords)
        if (wall_s := time.monotonic() - start_s) > MIN_SLOW_CALL_S:
            cpu_s = time.thread_time() - start_cpu_s
            write_line(method.__qualname__, f"{wall_s:.2f} wall {cpu_s:.2f} CPU")
        for name, read_variable in list(readers.items()):
            try:
                value = read_variable(self)
            except Exception:  # noqa: BLE001 (the trace must not stop a node)
                readers.pop(name, None)
                continue
            if name not in last_values or last_values[name] != value:
                last_values[name] = value
                write_line(name, value)
        return result

    return trace_call


def wrap_entry(run_node):
    @functools.wraps(run_node)
    def run_traced_node(options, *arguments, **keywords):
        global trace_descriptor
        path = f"{os.environ['LARGE_CLUSTER_TRACE']}/{options.node}.trace"
        trace_descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        write_line("forked", os.getpid())
        return run_node(options, *arguments, **keywords)

    return run_traced_node


class TracingLoader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module) -> None:
        super().exec_module(module)
        if module.__name__ == ENTRY_MODULE:
            module.run_node = wrap_entry(module.run_node)
            return
        class_name, method_names, expressions = TRACED_CLASSES[module.__name__]
        owner = getattr(module, class_name, None)
        for name in method_names:
            if method := getattr(owner, name, None):
                setattr(owner, name, wrap_method(method, expressions))


class TracingFinder:
    @staticmethod
    def find_spec(name: str, path, target=None):
        if name != ENTRY_MODULE and name not in TRACED_CLASSES:
            return None
        if specification := importlib.machinery.PathFinder.find_spec(name, path):
            specification.loader = TracingLoader(name, specification.origin)
        return specification


if __name__ == "sitecustomize":
    sys.meta_path.insert(0, TracingFinder)

"""What one caller can take of a node: calls, connections, bytes and CPU time.

The limits are the same for frames and for gRPC. See journal/caller-limits.md.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

import grpc

from geltrun.model.limits import MAX_MESSAGE_BYTES
from geltrun.model.node import Role
from geltrun.node.authentication import OBSERVER, OPERATOR
from geltrun.node.call_errors import RequestError
from geltrun.node.cpu_budget import CpuBudget
from geltrun.node.request_reader import RequestReader

# No caller may use up the calls of the others. Many programs can share a client's name.
MAX_CALLS_PER_NODE = 128
MAX_CALLS_PER_CLIENT = 1024
CPU_FRACTION = 0.25
# Parsing a request blocks the event loop, and no budget can interrupt it.
MAX_READ_REQUEST_BYTES = 2**20
MAX_HOST_COUNT = 4096  # whose budgets a node remembers


class Caller:
    def __init__(
        self, name: str, cpu_fraction: float, get_max_plan_bytes: Callable[[], int]
    ) -> None:
        self._get_max_plan_bytes = get_max_plan_bytes
        self.name = name  # empty for all callers without a valid identity
        self.call_count = 0
        self.budget = CpuBudget(cpu_fraction)
        self.error_budget = CpuBudget(cpu_fraction)  # Refusals delay none of its other calls.
        self.reader = RequestReader()

    def get_max_request_bytes(self, method: str) -> int:
        if self.name == OPERATOR or self.name.startswith((Role.ROUTER, Role.REPLAYER)):
            return MAX_MESSAGE_BYTES
        is_plan = self.name.startswith(Role.CONTROLLER) and method.endswith("/SendRequest")
        plan_bytes = min(self._get_max_plan_bytes(), MAX_MESSAGE_BYTES) if is_plan else 0
        return max(plan_bytes, MAX_READ_REQUEST_BYTES)


class CallerLimits:
    def __init__(
        self,
        identify_caller: Callable[[Any], str],
        cpu_fraction: float,
        get_max_plan_bytes: Callable[[], int] = lambda: 0,
    ) -> None:
        """``identify_caller`` takes a call."""
        self._identify_caller, self._cpu_fraction = identify_caller, cpu_fraction
        self._get_max_plan_bytes = get_max_plan_bytes
        self._callers: dict[str, Caller] = {}
        # For the handshakes of a host, which precede its callers' identities. The newest come
        # first, so that one program's backlog does not delay the others on its host.
        self.get_host_budget = lru_cache(MAX_HOST_COUNT)(
            lambda _: CpuBudget(cpu_fraction, serves_newest_first=True)
        )

    def get_caller(self, name: str) -> Caller:
        if name not in self._callers:
            self._callers[name] = Caller(name, self._cpu_fraction, self._get_max_plan_bytes)
        return self._callers[name]

    @contextmanager
    def open_call(self, call: Any) -> Iterator[Caller]:
        """A call counts from its header on, so also while it waits for its request or budget."""
        caller = self.get_caller(self._identify_caller(call))
        is_client = caller.name in (OBSERVER, OPERATOR)
        if caller.call_count >= (
            limit := MAX_CALLS_PER_CLIENT if is_client else MAX_CALLS_PER_NODE
        ):
            detail = f"{caller.name!r} has the maximum of {limit} open calls on this node"
            raise RequestError(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
        caller.call_count += 1
        try:
            yield caller
        finally:
            caller.call_count -= 1


class ConnectionTable:
    """The tasks that serve connections, by owner: a caller, or its host until the first call.

    An owner that exceeds ``max_count`` loses its least recently used connection.
    """

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._owners: dict[asyncio.Task[Any], str] = {}
        self._tasks = defaultdict[str, dict[asyncio.Task[Any], None]](dict)  # oldest first

    def record_use(self, task: asyncio.Task[Any], owner: str) -> None:
        self.remove_connection(task)
        self._owners[task], self._tasks[owner][task] = owner, None
        if len(tasks := self._tasks[owner]) > self._max_count:
            self.remove_connection(oldest_task := next(iter(tasks)))
            oldest_task.cancel()

    def remove_connection(self, task: asyncio.Task[Any]) -> None:
        if (owner := self._owners.pop(task, None)) is not None:
            del self._tasks[owner][task]
            if not self._tasks[owner]:
                del self._tasks[owner]

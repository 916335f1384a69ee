"""The responses of one Subscribe call (gNMI specification, section 3.5)."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Sequence

import grpc
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.model.messages import RouterState
from geltrun.node.call_errors import RequestError
from geltrun.protocols.gnmi.notifications import NotificationBuilder, check_encoding
from geltrun.protocols.gnmi.selection import BATCH_SIZE, ColumnSelection, select_paths
from geltrun.protocols.gnmi.tree import Column, Keys, Row, Scalar

# Also the interval at which the values of an ON_CHANGE subscription are compared.
MIN_SAMPLE_INTERVAL_S = 1.0
MIN_POLL_INTERVAL_S = 0.1
# A stream keeps the last value of each leaf, at 400 bytes, to find changes and deletions.
MAX_STREAMED_LEAF_COUNT = 8000

Responses = AsyncGenerator[gnmi_pb2.SubscribeResponse]


class _Sampler:
    """The schedule and the last values of one column of a STREAM subscription."""

    def __init__(
        self, selection: ColumnSelection, request: gnmi_pb2.Subscription, now_s: float
    ) -> None:
        is_sampled = request.mode == gnmi_pb2.SAMPLE
        sample_ns = request.sample_interval if is_sampled else 0
        self._sample_s = _convert_interval("sample_interval", sample_ns) or MIN_SAMPLE_INTERVAL_S
        heartbeat_s = _convert_interval("heartbeat_interval", request.heartbeat_interval)
        has_full_samples = is_sampled and not request.suppress_redundant
        self._heartbeat_s = self._sample_s if has_full_samples else heartbeat_s or math.inf
        self._sample_at_s = self._heartbeat_at_s = now_s
        self.selection = selection
        self.values: dict[Keys, Scalar] = {}

    def get_next_deadline(self) -> float:
        return min(self._sample_at_s, self._heartbeat_at_s)

    def start_sample(self, now_s: float) -> bool:
        """Schedule the next sample, and return whether this one includes unchanged values."""
        if self._sample_at_s <= now_s:
            self._sample_at_s = _advance_deadline(self._sample_at_s, self._sample_s, now_s)
        is_heartbeat = self._heartbeat_at_s <= now_s
        if is_heartbeat:
            self._heartbeat_at_s = _advance_deadline(self._heartbeat_at_s, self._heartbeat_s, now_s)
        return is_heartbeat


class Subscription:
    def __init__(
        self,
        columns: Sequence[Column],
        get_state: Callable[[], RouterState],
        request: gnmi_pb2.SubscriptionList,
        max_update_count: int = BATCH_SIZE,
    ) -> None:
        """Section 3.5.2.1 requires that ``max_update_count``, per notification, can be 1."""
        check_encoding(request.encoding)
        paths = [subscription.path for subscription in request.subscription]
        self._selections = select_paths(columns, request, paths)
        self._get_state = get_state
        self._request = request
        self._batch_size = min(max_update_count, BATCH_SIZE)

    def generate_responses(self, requests: AsyncIterator[gnmi_pb2.SubscribeRequest]) -> Responses:
        """``requests`` are those that follow the subscription list."""
        match self._request.mode:
            case gnmi_pb2.SubscriptionList.ONCE:
                return self._generate_snapshot()
            case gnmi_pb2.SubscriptionList.POLL:
                return self._serve_polls(requests)
            case gnmi_pb2.SubscriptionList.STREAM:
                return self._generate_stream(requests)
        detail = f"mode is {self._request.mode}; expected STREAM, ONCE or POLL"
        raise RequestError(grpc.StatusCode.INVALID_ARGUMENT, detail)

    async def _generate_snapshot(self, is_initial: bool = True) -> Responses:
        state = self._get_state()
        for selections in [] if is_initial and self._request.updates_only else self._selections:
            for selection in selections:
                async for rows in selection.read_batches(state, self._batch_size):
                    for time_s, group in selection.column.group_by_time(state, rows).items():
                        yield self._build_response(time_s, selection.column, group, [])
        yield gnmi_pb2.SubscribeResponse(sync_response=True)

    async def _serve_polls(self, requests: AsyncIterator[gnmi_pb2.SubscribeRequest]) -> Responses:
        async for response in self._generate_snapshot():
            yield response
        async for request in requests:
            if not request.HasField("poll"):
                detail = "a POLL subscription accepts only poll requests"
                raise RequestError(grpc.StatusCode.INVALID_ARGUMENT, detail)
            async for response in self._generate_snapshot(is_initial=False):
                yield response
            await asyncio.sleep(MIN_POLL_INTERVAL_S)

    async def _generate_stream(
        self, requests: AsyncIterator[gnmi_pb2.SubscribeRequest]
    ) -> Responses:
        samplers = [
            _Sampler(selection, request, time.monotonic())
            for request, each in zip(self._request.subscription, self._selections, strict=True)
            for selection in each
        ]
        async for response in self._take_samples(samplers):
            if not self._request.updates_only:
                yield response
        yield gnmi_pb2.SubscribeResponse(sync_response=True)
        next_request = asyncio.ensure_future(anext(requests, None))
        try:
            # A client may close its side of the call and keep reading.
            while not next_request.done() or next_request.result() is None:
                deadline_s = min(sampler.get_next_deadline() for sampler in samplers)
                await asyncio.sleep(min(deadline_s - time.monotonic(), MIN_SAMPLE_INTERVAL_S))
                async for response in self._take_samples(samplers):
                    yield response
        finally:
            next_request.cancel()
        detail = "a STREAM subscription accepts no further request"
        raise RequestError(grpc.StatusCode.INVALID_ARGUMENT, detail)

    async def _take_samples(self, samplers: list[_Sampler]) -> Responses:
        state, now_s = self._get_state(), time.monotonic()
        for sampler in (each for each in samplers if each.get_next_deadline() <= now_s):
            is_heartbeat, column = sampler.start_sample(now_s), sampler.selection.column
            if not column.is_available(state):
                continue  # Its leaves are unknown, and not deleted.
            previous, sampler.values = sampler.values, {}
            async for rows in sampler.selection.read_batches(state, self._batch_size):
                sampler.values.update(rows)
                if sum(len(each.values) for each in samplers) > MAX_STREAMED_LEAF_COUNT:
                    detail = f"the stream has over {MAX_STREAMED_LEAF_COUNT} leaves; use mode POLL"
                    raise RequestError(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
                if changed := [
                    row for row in rows if is_heartbeat or previous.get(row[0]) != row[1]
                ]:
                    for time_s, group in column.group_by_time(state, changed).items():
                        yield self._build_response(time_s, column, group, [])
            deleted = [keys for keys in previous if keys not in sampler.values]
            for start in range(0, len(deleted), self._batch_size):
                yield self._build_response(
                    state.time_s, column, [], deleted[start : start + self._batch_size]
                )

    def _build_response(
        self, time_s: float, column: Column, rows: list[Row], deleted_keys: list[Keys]
    ) -> gnmi_pb2.SubscribeResponse:
        response = gnmi_pb2.SubscribeResponse()
        builder = NotificationBuilder(response.update, self._request, time_s)
        builder.add_leaves(column, rows)
        builder.add_deletes(column, deleted_keys)
        return response


def _convert_interval(name: str, interval_ns: int) -> float:
    if 0 < interval_ns < MIN_SAMPLE_INTERVAL_S * 1e9:
        detail = f"{name} is {interval_ns} ns; the minimum is {MIN_SAMPLE_INTERVAL_S:g} s"
        raise RequestError(grpc.StatusCode.INVALID_ARGUMENT, detail)
    return interval_ns / 1e9


def _advance_deadline(deadline_s: float, interval_s: float, now_s: float) -> float:
    """Return the next multiple of ``interval_s`` after ``now_s``, skipping missed samples."""
    return deadline_s + interval_s * (1 + (now_s - deadline_s) // interval_s)

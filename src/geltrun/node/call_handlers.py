"""Runs a method within its caller's limits, and turns a bad request into the status of its call.

gRPC decodes outside the handler, where an error becomes status UNKNOWN and a logged traceback.
"""

import inspect
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, asynccontextmanager, suppress
from typing import Any

import grpc
from google.protobuf.message import DecodeError

from geltrun.model.errors import InputError
from geltrun.node.call_errors import RequestError
from geltrun.node.caller_limits import Caller, CallerLimits
from geltrun.node.frames.connection import FrameSizeError


class FrameReceiver(ABC):
    """A method with a stream of requests that can also be called with frames.

    These streams carry hellos, link state and grants, so they never wait for a CPU budget.
    """

    @abstractmethod
    async def serve_frames(self, call: Any) -> None: ...


class LimitInterceptor(grpc.aio.ServerInterceptor):
    """Moves each method's deserializer into its handler, which can set the status."""

    def __init__(self, limits: CallerLimits) -> None:
        self._limits = limits

    async def intercept_service(
        self,
        continuation: Callable[[grpc.HandlerCallDetails], Awaitable[Any]],
        handler_call_details: grpc.HandlerCallDetails,
    ) -> Any:
        handler = await continuation(handler_call_details)
        return handler and wrap_handler(handler, handler_call_details.method, self._limits)


@asynccontextmanager
async def _open_call(call: Any, limits: CallerLimits) -> AsyncIterator[Caller]:
    try:
        with limits.open_call(call) as caller:
            yield caller
    except RequestError as error:
        await call.abort(error.code, str(error))
    except FrameSizeError as error:
        await call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, str(error))
    except (DecodeError, InputError) as error:
        await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))


def wrap_handler(handler: Any, path: str, limits: CallerLimits) -> Any:
    """A unary request is served as a stream of one, since gRPC would read it unasked."""
    is_streaming = handler.request_streaming, handler.response_streaming
    cardinality = "_".join("stream" if each else "unary" for each in is_streaming)
    method = getattr(handler, cardinality)

    async def decode_request(call: Any, caller: Caller) -> Any:
        if handler.request_streaming:
            return decode_stream(call, caller)
        try:
            return decode_message(await caller.reader.read_request(call), caller)
        except EOFError:
            raise InputError("the call has no request; expected one") from None

    def decode_message(content: Any, caller: Caller) -> Any:
        if content is grpc.aio.EOF:
            raise EOFError
        if len(content) > (max_bytes := caller.get_max_request_bytes(path)):
            detail = f"the request has {len(content)} bytes; the maximum is {max_bytes}"
            del content  # The error's traceback would retain it until a garbage collection.
            raise RequestError(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
        return handler.request_deserializer(content)

    async def decode_stream(call: Any, caller: Caller) -> AsyncIterator[Any]:
        # A loop variable, here or in gRPC's iterator, would retain each message until the next.
        with suppress(EOFError):
            while True:
                yield decode_message(await call.read(), caller)

    async def call_method(call: Any, caller: Caller) -> Any:
        return await method(await decode_request(call, caller), call)

    async def return_response(_: object, call: Any) -> Any:
        async with _open_call(call, limits) as caller:
            if isinstance(method, FrameReceiver):
                return await call_method(call, caller)
            return await caller.budget.run_steps(call_method(call, caller))

    async def yield_responses(_: object, call: Any) -> AsyncIterator[Any]:
        async with _open_call(call, limits) as caller:
            run_steps = caller.budget.run_steps
            responses = method(await run_steps(decode_request(call, caller)), call)
            async with aclosing(responses):
                while (response := await run_steps(anext(responses, None))) is not None:
                    yield response

    response_cardinality = "stream" if handler.response_streaming else "unary"
    return getattr(grpc, f"stream_{response_cardinality}_rpc_method_handler")(
        yield_responses if inspect.isasyncgenfunction(method) else return_response,
        response_serializer=handler.response_serializer,
    )

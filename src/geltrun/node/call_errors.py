"""Turns the errors that a method raises for a bad request into the status of its call.

gRPC decodes outside the handler, where an error becomes status UNKNOWN and a logged traceback.
"""

import inspect
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, asynccontextmanager, suppress
from typing import Any

import grpc
from google.protobuf.message import DecodeError

from geltrun.model.errors import InputError, shorten_message

ReadRequest = Callable[[Any], Awaitable[Any]]


class RequestError(Exception):
    """Ends a call with ``code``."""

    def __init__(self, code: grpc.StatusCode, detail: str) -> None:
        super().__init__(shorten_message(detail))
        self.code = code


class ErrorInterceptor(grpc.aio.ServerInterceptor):
    """Moves each method's deserializer into its handler, which can set the status."""

    def __init__(self, read_request: ReadRequest) -> None:
        self._read_request = read_request

    async def intercept_service(
        self,
        continuation: Callable[[grpc.HandlerCallDetails], Awaitable[Any]],
        handler_call_details: grpc.HandlerCallDetails,
    ) -> Any:
        handler = await continuation(handler_call_details)
        return handler and wrap_handler(handler, self._read_request)


@asynccontextmanager
async def _abort_on_error(call: Any) -> AsyncIterator[None]:
    try:
        yield
    except RequestError as error:
        await call.abort(error.code, str(error))
    except (DecodeError, InputError) as error:
        await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))


def wrap_handler(handler: Any, read_request: ReadRequest) -> Any:
    """A unary request is served as a stream of one, since gRPC would read it unasked."""
    is_streaming = handler.request_streaming, handler.response_streaming
    cardinality = "_".join("stream" if each else "unary" for each in is_streaming)
    method = getattr(handler, cardinality)

    async def decode_request(call: Any) -> Any:
        if handler.request_streaming:
            return decode_stream(call)
        try:
            return decode_message(await read_request(call))
        except EOFError:
            raise InputError("the call has no request; expected one") from None

    def decode_message(content: Any) -> Any:
        if content is grpc.aio.EOF:
            raise EOFError
        return handler.request_deserializer(content)

    async def decode_stream(call: Any) -> AsyncIterator[Any]:
        # A loop variable, here or in gRPC's iterator, would retain each message until the next.
        with suppress(EOFError):
            while True:
                yield decode_message(await call.read())

    async def return_response(_: object, call: Any) -> Any:
        async with _abort_on_error(call):
            return await method(await decode_request(call), call)

    async def yield_responses(_: object, call: Any) -> AsyncIterator[Any]:
        async with _abort_on_error(call):
            responses = method(await decode_request(call), call)
            async with aclosing(responses):
                async for response in responses:
                    yield response

    response_cardinality = "stream" if handler.response_streaming else "unary"
    return getattr(grpc, f"stream_{response_cardinality}_rpc_method_handler")(
        yield_responses if inspect.isasyncgenfunction(method) else return_response,
        response_serializer=handler.response_serializer,
    )

"""Respond with INVALID_ARGUMENT to a request that is not a protobuf message, or is invalid.

gRPC decodes outside the handler, where an error becomes status UNKNOWN and a logged traceback.
"""

import inspect
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, suppress
from typing import Any

import grpc
from google.protobuf.message import DecodeError

from geltrun.model.errors import InputError


class DecodingInterceptor(grpc.aio.ServerInterceptor):
    """Moves each method's deserializer into its handler, which can set the status."""

    async def intercept_service(
        self,
        continuation: Callable[[grpc.HandlerCallDetails], Awaitable[Any]],
        handler_call_details: grpc.HandlerCallDetails,
    ) -> Any:
        handler = await continuation(handler_call_details)
        return handler and _wrap_handler(handler)


def _wrap_handler(handler: Any) -> Any:
    is_streaming = handler.request_streaming, handler.response_streaming
    cardinality = "_".join("stream" if each else "unary" for each in is_streaming)
    method = getattr(handler, cardinality)

    def decode_request(request: Any, call: Any) -> Any:
        return decode_stream(call) if handler.request_streaming else decode_message(request)

    def decode_message(content: Any) -> Any:
        if content is grpc.aio.EOF:
            raise EOFError
        return handler.request_deserializer(content)

    async def decode_stream(call: Any) -> AsyncIterator[Any]:
        # A loop variable, here or in gRPC's iterator, would retain each message until the next.
        with suppress(EOFError):
            while True:
                yield decode_message(await call.read())

    async def return_response(request: Any, call: Any) -> Any:
        try:
            return await method(decode_request(request, call), call)
        except (DecodeError, InputError) as error:
            await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))

    async def yield_responses(request: Any, call: Any) -> AsyncIterator[Any]:
        try:
            async with aclosing(method(decode_request(request, call), call)) as responses:
                async for response in responses:
                    yield response
        except (DecodeError, InputError) as error:
            await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))

    return getattr(grpc, f"{cardinality}_rpc_method_handler")(
        yield_responses if inspect.isasyncgenfunction(method) else return_response,
        response_serializer=handler.response_serializer,
    )

import grpc
import pytest

from geltrun.controller.service import _is_router_reply


@pytest.mark.parametrize(
    ("code", "expected"), [("UNKNOWN", True), ("UNAVAILABLE", False), ("DEADLINE_EXCEEDED", False)]
)
def test_only_an_error_of_the_router_itself_shows_that_it_is_reachable(code, expected):
    error = grpc.aio.AioRpcError(grpc.StatusCode[code], grpc.aio.Metadata(), grpc.aio.Metadata())
    assert _is_router_reply(error) is expected

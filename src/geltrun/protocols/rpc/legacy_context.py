"""Exchanges the causal context with nodes of version 0.2, which read no metadata.

Without it, the emulated links of a partly upgraded slice count old and new flows together.
"""

import numpy as np

from geltrun.model.flows import CONTEXT_ENTRY
from geltrun.protocols.rpc.generated.control_pb2 import RouterRequest, RouterStatus
from geltrun.protocols.rpc.generated.forwarding_pb2 import LegacyRequestContext, LegacyStatusContext


def write_request_context(request: RouterRequest, token: bytes) -> None:
    context = LegacyRequestContext(flow_generations=_decode_token(token))
    request.MergeFromString(context.SerializeToString())


def read_request_context(request: RouterRequest) -> bytes:
    context = LegacyRequestContext.FromString(request.SerializeToString())
    return _encode_token(dict(context.flow_generations))


def write_status_context(status: RouterStatus, token: bytes) -> None:
    context = LegacyStatusContext(flow_generation=_decode_token(token).get(status.site))
    status.MergeFromString(context.SerializeToString())


def read_status_context(status: RouterStatus) -> bytes:
    generation = LegacyStatusContext.FromString(status.SerializeToString()).flow_generation
    return _encode_token({status.site: generation} if generation else {})


def _encode_token(generations: dict[int, int]) -> bytes:
    entries = [entry for entry in generations.items() if entry[0] >= 0]
    return np.array(entries, CONTEXT_ENTRY).tobytes()


def _decode_token(token: bytes) -> dict[int, int]:
    """Omit the entries that are no site's, since another data plane's token has another format."""
    entries = np.frombuffer(token, CONTEXT_ENTRY, len(token) // CONTEXT_ENTRY.itemsize)
    return dict(entries[entries["site"] < 2**31].tolist())

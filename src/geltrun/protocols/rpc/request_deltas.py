"""Omits from a request and its reply what the other end already holds.

A rollout's second plan has the policies of the first, and a reply's status has mostly the link
advertisements of the previous one. Each end restores the whole value, so the cores see no deltas.
A node of version 0.5.0 sets no cursor, and so is sent everything.
"""

import secrets
from dataclasses import replace

from geltrun.model.errors import InputError
from geltrun.model.messages import LinkAdvertisement, RouterReply, RouterRequest
from geltrun.model.plan import Plan
from geltrun.protocols.rpc.control_messages import (
    decode_reply,
    decode_request,
    encode_reply,
    encode_request,
)
from geltrun.protocols.rpc.generated import control_pb2


class ClientState:
    """What a caller knows that one router holds, as of one reply. It is never mutated."""

    def __init__(
        self,
        cursor: int = 0,
        advertisements: dict[int, LinkAdvertisement] | None = None,
        plan: Plan | None = None,
    ) -> None:
        self._cursor = cursor
        self._advertisements = advertisements or {}  # by origin, up to the cursor
        self._plan = plan  # the last acknowledged one

    def encode_request(self, request: RouterRequest) -> control_pb2.RouterRequest:
        base = self._plan
        has_base = (
            isinstance(request, Plan)
            and base is not None
            and base.routing.policies is request.routing.policies
            and (base.election_id, base.boot_nonce) == (request.election_id, request.boot_nonce)
        )
        message = encode_request(request, has_policies=not has_base)
        message.cursor = self._cursor
        message.base_version = base.version if base and has_base else 0
        return message

    def decode_reply(
        self, request: RouterRequest, message: control_pb2.RouterReply
    ) -> tuple[RouterReply, "ClientState"]:
        """Also return the state after the reply. This object must have encoded ``request``."""
        reply = decode_reply(message)
        if not message.cursor:
            return reply, ClientState()
        entries, advertisements = [], dict(self._advertisements if message.is_delta else {})
        for entry in reply.status.advertisements:
            if isinstance(entry, LinkAdvertisement):
                advertisements[entry.origin] = entry
            else:
                entries.append(entry)
        status = replace(reply.status, advertisements=(*advertisements.values(), *entries))
        plan = request if isinstance(request, Plan) and not reply.refusal else self._plan
        return replace(reply, status=status), ClientState(message.cursor, advertisements, plan)


class ServerState:
    """A router's end, for all callers."""

    def __init__(self) -> None:
        # The cursors of an earlier process are outside this one's range.
        self._first_cursor = self._cursor = secrets.randbits(62) + 1
        self._entries: dict[int, tuple[LinkAdvertisement, int]] = {}  # by origin, with its cursor
        self._plan: Plan | None = None  # the last acknowledged one

    def decode_request(self, message: control_pb2.RouterRequest) -> RouterRequest:
        if not message.base_version:
            return decode_request(message)
        base, key = self._plan, (message.plan.election_id, message.base_version)
        if base is None or (base.election_id, base.version) != key:
            raise InputError(f"(election ID, base_version) {key} is not the last plan's")
        return decode_request(message, base.routing.policies)

    def encode_reply(
        self, request: RouterRequest, reply: RouterReply, cursor: int
    ) -> control_pb2.RouterReply:
        """``cursor`` is the request's. A router never deletes a link advertisement."""
        if isinstance(request, Plan) and not reply.refusal:
            self._plan = request
        is_delta = self._first_cursor <= cursor <= self._cursor
        # A held reply can be older than the last one, so the entries are those of this status.
        entries, previous, self._entries = [], self._entries, {}
        for entry in reply.status.advertisements:
            if isinstance(entry, LinkAdvertisement):
                known = previous.get(entry.origin)
                if known is None or known[0] is not entry:
                    self._cursor += 1
                    known = entry, self._cursor
                self._entries[entry.origin] = known
                if is_delta and known[1] <= cursor:
                    continue
            entries.append(entry)
        status = replace(reply.status, advertisements=tuple(entries))
        message = encode_reply(replace(reply, status=status))
        message.cursor, message.is_delta = self._cursor, is_delta
        return message

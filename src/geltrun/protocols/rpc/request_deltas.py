"""Omits from a request and its reply what the other end already holds.

A rollout's second plan has the policies of the first, and a reply's status has mostly the link
advertisements of the previous one. Each end restores the whole value, so the cores see no deltas.
A node of version 0.5.0 sets no cursor, and so is sent everything.
"""

import secrets
from dataclasses import replace
from itertools import takewhile

from geltrun.model.errors import InputError
from geltrun.model.link_state import select_changed_entries
from geltrun.model.messages import Advertisement, LinkAdvertisement, RouterReply, RouterRequest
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
        self._entries: tuple[Advertisement, ...] = ()  # of the last reply
        # Those by ``id``. Each link advertisement follows its cursor, and these ascend.
        self._link_entries: dict[int, tuple[int, LinkAdvertisement]] = {}
        self._other_entries: dict[int, Advertisement] = {}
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
        self._follow_entries(entries := reply.status.advertisements)
        if is_delta:
            added = takewhile(lambda each: each[0] > cursor, reversed(self._link_entries.values()))
            entries = *reversed([entry for _, entry in added]), *self._other_entries.values()
        status = replace(reply.status, advertisements=entries)
        message = encode_reply(replace(reply, status=status))
        message.cursor, message.is_delta = self._cursor, is_delta
        return message

    def _follow_entries(self, entries: tuple[Advertisement, ...]) -> None:
        """Give each changed link advertisement a new cursor, also an older one of a held reply."""
        previous, self._entries = self._entries, entries
        changed = {id(entry): entry for entry in select_changed_entries(entries, previous)}
        for entry_id in map(id, select_changed_entries(previous, entries)):
            if changed.pop(entry_id, None) is None:  # Otherwise only its index has changed.
                self._link_entries.pop(entry_id, None)
                self._other_entries.pop(entry_id, None)
        for entry_id, entry in changed.items():
            if isinstance(entry, LinkAdvertisement):
                self._cursor += 1
                self._link_entries[entry_id] = self._cursor, entry
            else:
                self._other_entries[entry_id] = entry

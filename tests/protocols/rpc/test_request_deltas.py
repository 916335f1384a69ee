"""A request and its reply arrive whole, although each omits what the other end holds."""

import random
from dataclasses import replace

import pytest

from geltrun.model.codec import encode_value
from geltrun.model.errors import InputError
from geltrun.model.messages import (
    Fence,
    Generation,
    LinkAdvertisement,
    Refusal,
    RouterReply,
    RouterStatus,
)
from geltrun.model.plan import NO_ALLOWANCE, ForwardingKind, Routing
from geltrun.protocols.rpc.control_messages import decode_reply, encode_reply
from geltrun.protocols.rpc.request_deltas import ClientState, ServerState
from tests.protocols.rpc.test_messages import PLAN, POLICIES

POLL = Fence("id", 1, 0, 0)
SECOND_PLAN = replace(PLAN, version=PLAN.version + 1, routing=Routing(POLICIES, NO_ALLOWANCE))


def build_reply(advertisements=(), refusal=None):
    status = RouterStatus(0, "id", 5, 6, 7, ForwardingKind.PLAN, 1.0, 2.0, tuple(advertisements))
    return RouterReply(6, 7, status, refusal)


def exchange_messages(client, server, request, reply):
    """Return the reply as received, the client's next state, and the reply's message."""
    message = client.encode_request(request)
    received = server.decode_request(message)
    assert encode_value(received) == encode_value(request)
    response = server.encode_reply(received, reply, message.cursor)
    return *client.decode_reply(request, response), response


@pytest.mark.parametrize(("refusal", "has_policies"), [(None, False), (Refusal.STALE, True)])
def test_a_plan_omits_the_policies_of_an_acknowledged_one(refusal, has_policies):
    server = ServerState()
    _, client, _ = exchange_messages(ClientState(), server, PLAN, build_reply(refusal=refusal))
    assert client.encode_request(SECOND_PLAN).plan.HasField("policies") == has_policies
    exchange_messages(client, server, SECOND_PLAN, build_reply())


def test_only_the_plan_of_a_handover_has_a_settled_allowance_in_its_digest():
    plan = replace(PLAN, settled_allowance=PLAN.routing.allowance)
    exchange_messages(ClientState(), ServerState(), plan, build_reply())
    assert [b"settled_allowance" in encode_value(each) for each in (PLAN, plan)] == [False, True]


def test_a_router_of_version_0_5_0_is_sent_whole_plans():
    _, client = ClientState().decode_reply(PLAN, encode_reply(build_reply()))
    assert client.encode_request(SECOND_PLAN).plan.HasField("policies")


def test_a_router_refuses_a_delta_against_another_plan():
    server = ServerState()
    _, client, _ = exchange_messages(ClientState(), server, PLAN, build_reply())
    exchange_messages(ClientState(), server, replace(PLAN, election_id=1), build_reply())
    for receiver in server, ServerState():
        with pytest.raises(InputError, match="base_version"):
            receiver.decode_request(client.encode_request(SECOND_PLAN))


def test_a_reply_omits_the_link_advertisements_of_the_previous_one():
    server, entries = ServerState(), [LinkAdvertisement(origin, 1, ()) for origin in range(9)]
    _, client, _ = exchange_messages(ClientState(), server, POLL, build_reply(entries))
    entries[3:4] = LinkAdvertisement(3, 2, (4,)), Generation(1, 9, 9.0)
    reply, _, message = exchange_messages(client, server, POLL, build_reply(entries))
    assert set(reply.status.advertisements) == set(entries)
    assert len(message.status.advertisements) == 1


@pytest.mark.parametrize("seed", range(20))
def test_no_advertisement_is_lost_among_late_replies_several_callers_and_restarts(seed):
    generator, clients, server, snapshots = (
        random.Random(seed),
        [ClientState()],
        ServerState(),
        [{}],
    )
    for sequence in range(200):
        origin = generator.randrange(30)
        snapshots.append(snapshots[-1] | {origin: LinkAdvertisement(origin, sequence, ())})
        if generator.random() < 0.03:
            server, snapshots = ServerState(), [{}]
        entries = generator.choice(snapshots[-3:]).values()
        client = generator.choice(clients[-4:])
        reply, client, _ = exchange_messages(client, server, POLL, build_reply(entries))
        clients.append(client)
        assert (
            set(entries)
            <= set(reply.status.advertisements)
            <= {entry for snapshot in snapshots for entry in snapshot.values()}
        )


def test_versions_that_two_routers_report_in_turn_are_decoded_once():
    messages = [encode_reply(build_reply([LinkAdvertisement(9, each, (4,))])) for each in (1, 2)]
    entries = [decode_reply(each).status.advertisements[0] for each in 3 * messages]
    assert [each.sequence for each in entries] == 3 * [1, 2]
    assert entries[2] is entries[4]
    assert entries[3] is entries[5]

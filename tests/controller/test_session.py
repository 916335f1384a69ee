"""The timeout of a request to one router."""

from types import SimpleNamespace

from geltrun.controller.session import RESPONSE_TIMEOUT_S, RouterSession, Stamp
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import ClusterSettings

FENCE = SimpleNamespace(generation=None)
STATUS = SimpleNamespace(kind=ForwardingKind.PLAN, abstains=False, clock_s=0.0)


def test_each_outage_of_a_cycle_has_the_same_timeout():
    session = RouterSession(ClusterSettings())
    for sent_at_s in 10, 100:
        session.open_request(FENCE, Stamp(1, sent_at_s))
        session.poll_request(sent_at_s + RESPONSE_TIMEOUT_S - 1)
        assert not session.is_unresponsive
        session.poll_request(sent_at_s + RESPONSE_TIMEOUT_S)
        assert session.is_unresponsive
        session.close_acknowledged(STATUS, sent_at_s + RESPONSE_TIMEOUT_S)


def test_one_timely_reply_restores_the_timeout_of_a_slow_router():
    session = RouterSession(ClusterSettings())
    for sent_at_s, replied_at_s in (0, 50), (50, 100), (100, 101):
        session.open_request(FENCE, Stamp(1, sent_at_s))
        session.poll_request(replied_at_s)
        session.close_acknowledged(STATUS, replied_at_s)
    session.open_request(FENCE, Stamp(1, 110))
    session.poll_request(110 + RESPONSE_TIMEOUT_S)
    assert session.is_unresponsive

import math
from unittest.mock import Mock

from geltrun.model.messages import LinkStateUpdate
from geltrun.router.witnesses import Witnesses

NEIGHBOURS = list(range(1, 8))


def hold_reply(witnesses, sequence, now_s):
    witnesses.sequence, send_reply = sequence, Mock()
    witnesses.hold_reply(send_reply, 0.25, now_s)
    return send_reply


def list_asked_neighbours(witnesses, now_s):
    witnesses.release_replies(NEIGHBOURS, now_s)
    witnesses.take_receivers(NEIGHBOURS)
    return list(filter(witnesses.needs_confirmation, NEIGHBOURS))


def test_silent_witnesses_are_joined_by_two_more_and_then_by_all():
    hold_reply(witnesses := Witnesses(), 5, 0.0)
    asked = [list_asked_neighbours(witnesses, now_s) for now_s in (0.0, 0.25, 0.4, 0.5)]
    assert asked == [[1, 2], [1, 2, 3, 4], [1, 2, 3, 4], NEIGHBOURS]
    assert witnesses.get_next_deadline() == math.inf


def test_a_series_of_writes_does_not_delay_the_request_to_all():
    hold_reply(witnesses := Witnesses(), 5, 0.0)
    list_asked_neighbours(witnesses, 0.25)
    hold_reply(witnesses, 6, 0.3)
    assert list_asked_neighbours(witnesses, 0.5) == NEIGHBOURS


def test_only_the_second_confirmation_releases_a_reply():
    send_reply, results = hold_reply(witnesses := Witnesses(), 5, 0.0), []
    for neighbour, sequence in (1, 5), (2, 4), (3, 5):
        witnesses.record_update(neighbour, LinkStateUpdate(witnessed_sequence=sequence))
        results.append(witnesses.can_release_reply(NEIGHBOURS))
    assert results == [False, False, True]
    witnesses.release_replies(NEIGHBOURS, 0.1)
    send_reply.assert_called_once()
    assert not witnesses.can_release_reply(NEIGHBOURS)

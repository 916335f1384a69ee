"""Bugs in one slice's relay, as changes of its messages. None may hurt another slice."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from geltrun.model.arrays import FloatArray
from geltrun.model.shares import (
    Envelope,
    Records,
    RelayReport,
    RelayUpdate,
    ShareMessage,
    SliceClaims,
)

# Takes the messages of one step of the relay, and returns those that it sends instead.
RelayBug = Callable[[list[Envelope]], list[Envelope]]


def change_messages(message_type: type, change_message: Callable[..., ShareMessage]) -> RelayBug:
    return lambda envelopes: [
        (receiver, change_message(message) if isinstance(message, message_type) else message)
        for receiver, message in envelopes
    ]


def drop_messages(message_type: type) -> RelayBug:
    return lambda envelopes: [each for each in envelopes if not isinstance(each[1], message_type)]


def rotate_reports(envelopes: list[Envelope]) -> list[Envelope]:
    reports = [message for _, message in envelopes if isinstance(message, RelayReport)]
    rotated = iter(reports[1:] + reports[:1])
    return change_messages(RelayReport, lambda each: replace(each, grants=next(rotated).grants))(
        envelopes
    )


def raise_shares(records: Records) -> Records:
    return replace(records, share_units=records.share_units | 0x8000)


def forge_acknowledgments(update: RelayUpdate) -> RelayUpdate:
    records, now_s = update.acknowledgments, update.sent_at_s
    time_s = np.zeros_like(records.time_s) + now_s + np.array([0, 0, 40, 0])[:, None, None]
    forged = replace(records, time_s=time_s, share_units=0 * records.share_units)
    return replace(update, acknowledgments=forged)


def change_array(
    name: str, change_value: Callable[[SliceClaims, FloatArray], FloatArray]
) -> RelayBug:
    """``change_value`` takes and returns the square of the field ``name`` of ``SliceClaims``."""

    def change_claims(claims: SliceClaims) -> SliceClaims:
        value = change_value(claims, getattr(claims, name).astype(float) ** 2)
        return replace(claims, **{name: np.sqrt(value).clip(max=6e4).astype(np.float16)})

    return change_messages(SliceClaims, change_claims)


def randomize_values(claims: SliceClaims, value: FloatArray) -> FloatArray:
    return value * np.random.default_rng(abs(int(1e3 * claims.sent_at_s))).uniform(
        0, 3, value.shape
    )


def scale_rates_by_receiver(envelopes: list[Envelope]) -> list[Envelope]:
    def scale_rates(receiver: int, claims: SliceClaims) -> SliceClaims:
        return replace(claims, rate_root=claims.rate_root * np.float16(receiver % 4 / 2))

    return [
        (receiver, scale_rates(receiver, message) if isinstance(message, SliceClaims) else message)
        for receiver, message in envelopes
    ]


def overflow_claims(update: RelayUpdate) -> RelayUpdate:
    claim = None if update.claim is None else np.full_like(update.claim, 3e38)
    return replace(update, claim=claim)


RELAY_BUGS: dict[str, RelayBug] = {
    "sends no reports": drop_messages(RelayReport),
    "sends no updates": drop_messages(RelayUpdate),
    "sends no claims": drop_messages(SliceClaims),
    "forwards another slice's grants": rotate_reports,
    "raises grants": change_messages(
        RelayReport, lambda each: replace(each, grants=raise_shares(each.grants))
    ),
    "forges others' acknowledgments": change_messages(RelayUpdate, forge_acknowledgments),
    "withholds claims from its owners": change_messages(
        RelayUpdate, lambda each: replace(each, claim=None)
    ),
    "claims nothing, but retains all": change_array("bid_root", lambda _, bid: 0 * bid),
    "claims at random": change_array("bid_root", randomize_values),
    "claims a constant load": change_array("bid_root", lambda _, bid: np.full_like(bid, 1.5)),
    "requests bids in every message": change_messages(
        SliceClaims, lambda each: replace(each, requested_at_s=each.sent_at_s)
    ),
    "sends readings of 0": change_array("rate_root", lambda _, rate: 0 * rate),
    "sends random readings": change_array("rate_root", randomize_values),
    "sends three times its readings": change_array("rate_root", lambda _, rate: 3 * rate),
    "sends readings that overflow": change_array("rate_root", lambda _, rate: rate + 1e12),
    "sends readings of other pairs": change_array("rate_root", lambda _, rate: rate[:, ::-1, ::-1]),
    "sends each relay other readings": scale_rates_by_receiver,
    "sends claims that overflow": change_messages(RelayUpdate, overflow_claims),
}

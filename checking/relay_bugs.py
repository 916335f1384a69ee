"""Bugs in one slice's relay, as changes of its messages. None may hurt another slice."""

import random
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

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


def randomize_claims(claims: SliceClaims) -> SliceClaims:
    factor = np.random.default_rng(claims.round_index).uniform(0, 3, claims.load_root.shape)
    return replace(claims, load_root=(claims.load_root * factor).clip(max=6e4).astype(np.float16))


def skip_rounds(claims: SliceClaims) -> SliceClaims:
    index = claims.round_index + random.Random(claims.round_index).randint(2, 50)
    price = np.zeros(claims.load_root.shape[1], np.float32)
    return replace(claims, round_index=index, price=price, publication_rounds=(index + 90,))


def claim_constant_load(claims: SliceClaims) -> SliceClaims:
    """150 Gbps exceeds a link of 100 Gbps at any price, but by too little to be implausible."""
    return replace(claims, load_root=np.full_like(claims.load_root, np.sqrt(150)))


def send_random_prices(claims: SliceClaims) -> SliceClaims:
    """In most rounds no correct relay sends prices, so these are the only ones."""
    price = np.random.default_rng(0).uniform(0, 600, claims.load_root.shape[1])
    return replace(claims, price=price.astype(np.float32))


def prolong_rounds(claims: SliceClaims) -> SliceClaims:
    index = claims.round_index
    load_root = claims.load_root * (1 + index % 2)
    return replace(claims, load_root=load_root, publication_rounds=(index + 100,))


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
    "claims nothing, but retains all": change_messages(
        SliceClaims, lambda each: replace(each, load_root=0 * each.load_root)
    ),
    "claims at random": change_messages(SliceClaims, randomize_claims),
    "sends high prices": change_messages(
        SliceClaims, lambda each: replace(each, price=each.price + 200)
    ),
    "skips rounds": change_messages(SliceClaims, skip_rounds),
    "claims a constant load": change_messages(SliceClaims, claim_constant_load),
    "sends random prices in every round": change_messages(SliceClaims, send_random_prices),
    "keeps the rounds from ending": change_messages(SliceClaims, prolong_rounds),
    "sends claims that overflow": change_messages(RelayUpdate, overflow_claims),
}

"""A stream sends each large array once, and only its nonzero elements."""

import msgspec
import numpy as np
import pytest

from geltrun.model.codec import encode_value
from geltrun.model.errors import InputError
from geltrun.model.shares import SliceClaims
from geltrun.protocols.rpc.share_codec import ShareDecoder, ShareEncoder


def build_claims(rate_seed, bid_seed):
    rate_root = np.random.default_rng(rate_seed).uniform(-3, 1, (1, 31, 1000)).clip(min=0)
    bid_root = np.random.default_rng(bid_seed).uniform(0.1, 1, (2, 10_000))
    return SliceClaims(1, 0.0, rate_root.astype(np.float16), bid_root.astype(np.float16), 0.0)


def test_a_stream_omits_repeated_arrays_and_zeros():
    encoder, decoder = ShareEncoder(), ShareDecoder()
    for seeds, expected_kb in ((1, 1), 59), ((2, 1), 19), ((2, 2), 40), ((2, 2), 0), ((1, 1), 59):
        content = encoder.encode_message(claims := build_claims(*seeds))
        assert len(content) / 1000 == pytest.approx(expected_kb, abs=1)
        assert encode_value(decoder.decode_message(content)) == encode_value(claims)


def test_no_reference_resolves_to_an_array_that_a_malformed_message_may_have_replaced():
    encoder, decoder = ShareEncoder(), ShareDecoder()
    first, second, third = (encoder.encode_message(build_claims(1, seed)) for seed in (1, 2, 2))
    decoder.decode_message(first)
    for content in second[:-100], third:
        with pytest.raises(InputError, match="malformed"):
            decoder.decode_message(content)


@pytest.mark.parametrize(
    "fields",
    [
        ["<f2", [1, 1]],
        ["|O", [1, 1], bytes(8)],
        ["<f2", [10**6, 10**6], bytes(2), b"\x80"],
        ["<f2", [1, 8], bytes(4), b"\x80"],
        ["<f2", "shape", bytes(2), b"\x80"],
        [],
        7,
    ],
)
def test_a_malformed_array_is_refused(fields):
    message = msgspec.msgpack.decode(encode_value(build_claims(1, 1))) | {"bid_root": fields}
    with pytest.raises(InputError, match="malformed"):
        ShareDecoder().decode_message(msgspec.msgpack.encode(message))

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.classes import LatencyBound
from geltrun.model.codec import compute_digest, decode_value, encode_value
from geltrun.model.errors import InputError
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.traffic import Demands, DemandView, split_pair_keys
from geltrun.protocols.rpc.telemetry_messages import decode_telemetry, encode_telemetry

DEMANDS = Demands(
    np.array([0, 0, 1], np.int32),
    np.array([1, 1, 0], np.int32),
    np.array([1.0, 2.0, 4.0]),
    np.array([0, 2, 1], np.int8),
)
POLICIES = PolicyTable.from_flows(
    np.array([1, 1], np.int32),
    PathSet.from_lists([[[0]], [[0]]]),
    np.array([8.0, 16.0]),
    np.array([0, 1], np.int8),
)


def test_values_without_classes_keep_their_released_digests():
    assert compute_digest(NO_POLICIES) == "c3078aee7c8c11cf"
    demands = Demands(DEMANDS.source[1:], DEMANDS.target[1:], DEMANDS.rate_gbps[1:])
    assert compute_digest(demands) == "7ccf88e60e3a537e"
    assert not decode_value(encode_value(demands), Demands).has_classes


@pytest.mark.parametrize("value", [DEMANDS, POLICIES])
def test_classes_survive_storage(value):
    decoded = decode_value(encode_value(value), type(value))
    assert decoded.traffic_class.tolist() == value.traffic_class.tolist()


def test_telemetry_carries_classes_and_refuses_unknown_ones():
    message = encode_telemetry(DemandView(0, DEMANDS))
    assert decode_telemetry(message, 2).demands.pair_class.tolist() == [0, 2, 1]
    message.traffic_class = bytes([0, 3, 1])
    with pytest.raises(InputError, match="traffic_class holds 3"):
        decode_telemetry(message, 2)


def test_a_pair_is_identified_by_its_sites_and_its_class():
    assert [part.tolist() for part in split_pair_keys(DEMANDS.pair_keys)] == [
        [0, 0, 1], [1, 1, 0], [0, 2, 1]
    ]  # fmt: skip
    assert DEMANDS.merge_classes().rate_gbps.tolist() == [3, 4]
    assert DEMANDS.find_pairs_in(DEMANDS.merge_classes()).tolist() == [-1, -1, 1]
    assert DEMANDS.to_dense(2)[0].tolist() == [[0, 1], [0, 0], [0, 2]]


def test_policies_and_rates_need_not_both_have_classes():
    offered_gbps = DEMANDS.to_dense(2)[0]
    assert POLICIES.select_rates(offered_gbps).tolist() == [1, 0]
    assert POLICIES.select_rates(offered_gbps.sum(axis=0)).tolist() == [0, 3]
    assert replace(NO_POLICIES, endpoint=np.array([1])).select_rates(offered_gbps).tolist() == [3]


@pytest.mark.parametrize("arguments", [(0.9, 5), (np.nan, 5), (1.2, -1), (1.2, np.inf)])
def test_an_impossible_latency_bound_is_refused(arguments):
    with pytest.raises(InputError, match="latency_"):
        LatencyBound(*arguments)

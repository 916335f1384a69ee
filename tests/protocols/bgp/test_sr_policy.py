from ipaddress import IPv4Address

import numpy as np

from geltrun.model.limits import MAX_LINK_COUNT
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.model.segments import FIRST_ADJACENCY_LABEL
from geltrun.protocols.bgp.sr_policy import build_attributes, decode_nlri, encode_policies


def test_a_policy_has_the_layout_of_rfc_9830():
    """GoBGP's parser ignores flags, reserved bytes and the low 12 bits of a label entry."""
    paths = PathSet.from_lists([[[0, 3], [1]]])
    table = PolicyTable(np.int32([2]), np.ones(1), paths, np.uint32([7, 0]))
    [(nlri, segment_lists)] = encode_policies(5, table).items()
    *_, local_pref, route_target, tunnel = build_attributes(
        IPv4Address("10.0.0.6"), segment_lists, 2
    )
    assert local_pref == bytes.fromhex("40 05 04 00000066")
    assert nlri == bytes.fromhex("60 00000005 00000064 0a000003")
    assert route_target == bytes.fromhex("c0 10 08 01 02 0a000006 0000")
    assert tunnel == bytes.fromhex(
        "d0 17 0028"  # optional, transitive, extended length
        "000f 0024"  # SR Policy
        "0c 06 00 00 000000c8"  # Preference
        "80 0019 00"  # Segment List
        "09 06 00 00 00000007"  # Weight
        "01 06 00 00 186a00ff"  # type A: label 100000, TC 0, S 0, TTL 255
        "01 06 00 00 186a30ff"
    )


def test_each_class_of_an_endpoint_is_a_policy_of_its_own_color():
    paths = PathSet.from_lists([[[0]], [[0]], [[1]]])
    table = PolicyTable.from_flows(np.int32([2, 2, 2]), paths, np.ones(3), np.int8([0, 1, 2]))
    nlris = encode_policies(5, table)
    assert list(map(decode_nlri, nlris)) == [(5, 200), (5, 100), (5, 50)]


def test_every_adjacency_label_is_unreserved_and_has_20_bits():
    assert 16 <= FIRST_ADJACENCY_LABEL <= 2**20 - 2 * MAX_LINK_COUNT

"""A headend's policies in the wire format of BGP SR Policy (RFC 9830), for SR-MPLS over IPv4."""

import logging
import struct
from collections.abc import Iterable, Iterator, Set
from ipaddress import IPv4Address

import numpy as np

from geltrun.model.plan import PolicyTable
from geltrun.model.segments import DERIVED_IDENTIFIERS, NO_LABEL, Identifiers

AFI_IPV4 = 1
SAFI_SR_POLICY = 73
# Above the default of 100, so that a safe plan configured on the router is the fallback.
PREFERENCE = 200
# An UPDATE has at most 4,096 bytes (RFC 4271, section 4). Its header and other content take 97,
# which leaves 99 for an IPv6 next hop and the attributes of route reflectors.
MAX_SEGMENT_LIST_BYTES = 3900

_NLRI = struct.Struct("!BII4s")  # length in bits, distinguisher, color, endpoint
# Attributes are flags, type, length and value. GoBGP replaces next hop 0.0.0.0 with its address.
_ORIGIN_IGP = bytes([0x40, 1, 1, 0])
_NEXT_HOP_SELF = bytes([0x40, 3, 4, 0, 0, 0, 0])
_LOCAL_PREF_HEADER, _DEFAULT_LOCAL_PREF = bytes([0x40, 5, 4]), 100
_ROUTE_TARGET_HEADER = bytes([0xC0, 16, 8, 0x01, 0x02])
_TUNNEL_ENCAPSULATION_HEADER = bytes([0xD0, 23])
_EXTENDED_LENGTH = 0x10  # an attribute's flag
_SR_POLICY_TUNNEL_TYPE = 15
# Sub-TLVs are type, length, flags, a reserved byte and a 32-bit value.
_PREFERENCE_SUB_TLV = struct.pack("!BB2xI", 12, 6, PREFERENCE)
_BINDING_SID_HEADER = 0x0D_06_00_00
_DROP_UPON_INVALID = 0x40_00  # the I-flag in that header (RFC 9830, section 2.4.2)
_WEIGHT_HEADER = 0x09_06_00_00
_TYPE_A_SEGMENT_HEADER = 0x01_06_00_00
_SEGMENT_LIST_TYPE = 128
_LABEL_SHIFT = 12
_RECEIVER_CHOSEN_TTL = 255

logger = logging.getLogger(__name__)


def encode_policies(
    headend: int,
    policies: PolicyTable,
    identifiers: Identifiers = DERIVED_IDENTIFIERS,
    restricted_keys: Set[tuple[int, int]] = frozenset(),
) -> dict[bytes, bytes]:
    """Return the encoded binding SID and segment lists of each policy, by NLRI.

    A segment list of weight 0 is invalid (RFC 9256, section 5.1), so backup paths are omitted, as
    is a policy that has no other. A policy too large for an UPDATE is omitted, never truncated.
    So is a policy with an arc that has no SID.

    The (endpoint, class) of ``restricted_keys`` must not follow the IGP. They ask for
    Drop-Upon-Invalid, and have no segment list instead of being omitted. That needs a binding SID:
    GoBGP 3.10 crashes when it lists a route that has the flag without one.
    """
    content, byte_offset = _encode_segment_lists(policies, identifiers)
    paths, encoded = policies.paths, {}
    unlabelled_paths = paths.hop_path[identifiers.get_labels(paths.arc) == NO_LABEL]
    unlabelled = set(paths.path_demand[unlabelled_paths[policies.weight[unlabelled_paths] > 0]])
    segment_lists = dict.fromkeys(restricted_keys, b"")
    keys = zip(policies.endpoint.tolist(), policies.policy_class.tolist(), strict=True)
    for policy, key in enumerate(keys):
        if byte_offset[policy + 1] - byte_offset[policy] > MAX_SEGMENT_LIST_BYTES:
            logger.error("the policy of router-%d to site %d exceeds an UPDATE", headend, key[0])
        elif policy in unlabelled:
            logger.error("the policy of router-%d to site %d lacks a SID", headend, key[0])
        else:
            segment_lists[key] = content[byte_offset[policy] : byte_offset[policy + 1]]
    for (endpoint, policy_class), sub_tlvs in segment_lists.items():
        flags = _DROP_UPON_INVALID * ((endpoint, policy_class) in restricted_keys)
        label = identifiers.binding_sids.get((headend, endpoint, policy_class))
        if label and (sub_tlvs or flags):
            sub_tlvs = (
                struct.pack("!II", _BINDING_SID_HEADER | flags, label << _LABEL_SHIFT) + sub_tlvs
            )
        if sub_tlvs:
            # The distinguisher keeps different headends' policies to one endpoint apart.
            color, address = identifiers.colors[policy_class], identifiers.get_address(endpoint)
            encoded[_NLRI.pack(96, headend, color, address.packed)] = sub_tlvs
    return encoded


def build_attributes(
    headend: IPv4Address, segment_lists: bytes, election_round: int
) -> tuple[bytes, ...]:
    """Return a policy's path attributes. The route target names the router that installs it."""
    local_pref = min(_DEFAULT_LOCAL_PREF + election_round, 2**32 - 1).to_bytes(4)
    route_target = _ROUTE_TARGET_HEADER + headend.packed + bytes(2)
    sub_tlvs = _PREFERENCE_SUB_TLV + segment_lists
    lengths = struct.pack("!HHH", len(sub_tlvs) + 4, _SR_POLICY_TUNNEL_TYPE, len(sub_tlvs))
    tunnel = _TUNNEL_ENCAPSULATION_HEADER + lengths + sub_tlvs
    return _ORIGIN_IGP, _NEXT_HOP_SELF, _LOCAL_PREF_HEADER + local_pref, route_target, tunnel


def decode_nlri(nlri: bytes) -> tuple[int, int]:
    """Return the headend and the color of an NLRI from ``encode_policies``."""
    _, distinguisher, color, _ = _NLRI.unpack_from(nlri)
    return distinguisher, color


def decode_segment_lists(attributes: Iterable[bytes]) -> list[list[int]]:
    """Return the labels of each segment list in the path attributes of one policy."""
    segment_lists = []
    for attribute in attributes:
        if attribute[1] == _TUNNEL_ENCAPSULATION_HEADER[1]:
            # The attribute's header has 3 or 4 bytes, and that of its tunnel 4.
            sub_tlvs = attribute[7 + bool(attribute[0] & _EXTENDED_LENGTH) :]
            segment_lists += [
                [
                    int.from_bytes(segment[2:]) >> _LABEL_SHIFT
                    for segment_type, segment in _split_sub_tlvs(value[1:])
                    if segment_type == _TYPE_A_SEGMENT_HEADER >> 24
                ]
                for value_type, value in _split_sub_tlvs(sub_tlvs)
                if value_type == _SEGMENT_LIST_TYPE
            ]
    return segment_lists


def _split_sub_tlvs(content: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield each type and value. From type 128 on, a length has 2 bytes (RFC 9012, section 2)."""
    offset = 0
    while offset < len(content):
        start = offset + 2 + (content[offset] >= 128)
        end = start + int.from_bytes(content[offset + 1 : start])
        yield content[offset], content[start:end]
        offset = end


def _encode_segment_lists(
    policies: PolicyTable, identifiers: Identifiers
) -> tuple[bytes, list[int]]:
    """Return all Segment List sub-TLVs, and the byte offset of each policy's first one."""
    paths = policies.paths.select_paths(policies.weight > 0)
    # A list is 3 words of 32 bits (its header and the Weight sub-TLV), then 2 words per segment.
    list_offset = 3 * np.arange(paths.path_count + 1) + 2 * paths.path_offset
    segment_offset = 3 * (paths.hop_path + 1) + 2 * np.arange(len(paths.arc))
    label = identifiers.get_labels(paths.arc)
    words = np.zeros(list_offset[-1], ">u4")
    words[list_offset[:-1]] = _SEGMENT_LIST_TYPE << 24 | (4 * np.diff(list_offset) - 3) << 8
    words[list_offset[:-1] + 1] = _WEIGHT_HEADER
    words[list_offset[:-1] + 2] = policies.weight[policies.weight > 0]
    words[segment_offset] = _TYPE_A_SEGMENT_HEADER
    words[segment_offset + 1] = label << _LABEL_SHIFT | _RECEIVER_CHOSEN_TTL
    return words.tobytes(), (4 * list_offset[paths.demand_offset]).tolist()

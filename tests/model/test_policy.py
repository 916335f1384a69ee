"""The resolution of the operator's policy to arcs and pairs."""

from dataclasses import replace

import numpy as np

from geltrun.model.classes import NO_CLASSES, TrafficClass
from geltrun.model.codec import decode_value, encode_value
from geltrun.model.deployment import Network
from geltrun.model.policy import (
    CeilingRule,
    ExclusionRule,
    LatencyRule,
    OperatorPolicy,
    SitePairs,
)
from tests.topologies import build_topology

# A ring of four sites. Links 0 and 4 form bundle 0.
TOPOLOGY = replace(
    build_topology([(0, 1, 10, 1), (1, 2, 10, 1), (2, 3, 10, 1), (3, 0, 10, 1), (1, 0, 10, 1)]),
    link_tags={"subsea": (4,), "leased": (2,)},
    site_tags={"untrusted": (2,)},
)


def list_excluded_arcs(policy, source, target, traffic_class=None):
    excluded = policy.compute_excluded_arcs(TOPOLOGY)
    classes = NO_CLASSES if traffic_class is None else np.array([traffic_class])
    (group,) = excluded.get_groups(source, np.array([target]), classes)
    return np.flatnonzero(excluded.is_excluded[group]).tolist()


def test_a_link_ceiling_overrides_the_network_ceiling_for_its_bundle():
    rules = (
        CeilingRule(0.7),
        CeilingRule(0.9, tags=("subsea",)),
        CeilingRule(0.95, is_hard=True),
        CeilingRule(0.5, is_hard=True, links=("3",)),
    )
    ceilings = OperatorPolicy(rules).compute_ceilings(TOPOLOGY)
    assert ceilings.soft.tolist() == [0.9, 0.9, 0.7, 0.7, 0.7, 0.7, 0.5, 0.5]
    assert ceilings.hard.tolist() == [0.95] * 6 + [0.5] * 2


def test_exclusions_of_several_rules_accumulate_by_class_and_pair():
    rules = (
        ExclusionRule(("subsea",), (TrafficClass.INTERACTIVE, TrafficClass.DEFAULT)),
        ExclusionRule(("leased",), pairs=SitePairs(("s0",), ("s1",))),
    )
    policy = OperatorPolicy(exclusions=rules)
    assert list_excluded_arcs(policy, 0, 2) == [0, 1]
    assert list_excluded_arcs(policy, 0, 2, TrafficClass.BULK) == []
    assert list_excluded_arcs(policy, 1, 0, TrafficClass.BULK) == [4, 5]
    assert list_excluded_arcs(policy, 0, 1, TrafficClass.INTERACTIVE) == [0, 1, 4, 5]


def test_a_tagged_site_is_excluded_only_for_transit():
    policy = OperatorPolicy(exclusions=(ExclusionRule(("untrusted",)),))
    assert list_excluded_arcs(policy, 1, 3) == TOPOLOGY.find_outgoing_arcs(2).tolist()
    assert list_excluded_arcs(policy, 2, 0) == []


def test_the_lowest_latency_rule_of_a_pair_applies_in_both_directions():
    rules = (LatencyRule(30, SitePairs(("s0",))), LatencyRule(20, SitePairs(("s1",), ("s0",))))
    bound_ms = OperatorPolicy(latency_bounds=rules).compute_pair_latency_bounds(TOPOLOGY)
    assert bound_ms[[0, 1, 3, 1], [1, 0, 0, 2]].tolist() == [20, 20, 30, np.inf]


def test_a_network_encodes_its_policy_only_if_it_has_one():
    network = Network(build_topology([(0, 1, 10, 1)]), 1, np.zeros(2, np.int32), 4, 4)
    assert b"operator_policy" not in encode_value(network)
    assert b"tags" not in encode_value(network)
    policy = OperatorPolicy((CeilingRule(0.7),), (ExclusionRule(("subsea",)),))
    network = replace(network, operator_policy=policy)
    assert decode_value(encode_value(network), Network).operator_policy == policy

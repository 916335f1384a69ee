"""Predictions on a ring of four sites, in which site 0 sends to site 2 by way of site 1."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.errors import InputError
from geltrun.model.link_state import LinkState
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Allowance, PolicyTable, Routing
from geltrun.model.policy import CeilingRule, ExclusionRule, OperatorPolicy
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.operations.circuits import replace_topology, set_capacity
from geltrun.ops.operations.impact import (
    ClusterModel,
    Headend,
    Loss,
    Reaction,
    check_connectivity,
    find_connected_pairs,
)
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.topologies import build_topology

RING = build_topology([(site, (site + 1) % 4, 100, 1) for site in range(4)])
CLASS_GBPS = np.array([1.0, 9.0, 30.0])
CLASSES = np.arange(3, dtype=np.int8)
ENDPOINTS = np.full(3, 2, np.int32)
ROUTING = Routing(
    PolicyTable.from_flows(ENDPOINTS, PathSet.from_lists([[[0, 2]]] * 3), CLASS_GBPS, CLASSES),
    Allowance.from_dense(np.ones(RING.arc_count)),
)


@pytest.fixture(scope="module")
def deployment():
    history = TrafficSeries(0 * ENDPOINTS, ENDPOINTS, CLASS_GBPS[None], 0.0, 300.0, CLASSES)
    provisioned = provision_deployment(RING, history, ProvisionSettings(slice_count=1))
    return replace(provisioned, safe_routings=(ROUTING, *provisioned.safe_routings[1:]))


def build_model(deployment, reaction):
    headend = Headend(np.outer(CLASS_GBPS, [0, 0, 1, 0]), reaction, ROUTING)
    return ClusterModel(deployment, ClusterSettings(), LinkState(), {0: headend})


@pytest.mark.parametrize(
    ("reaction", "links", "sites", "expected_gbps"),
    [
        (Reaction.NEW_PLAN, [0], [], [0, 0]),
        (Reaction.NEW_PLAN, [], [1], [0, 0]),
        (Reaction.FROZEN_PLAN, [0], [], [40, 1]),
        (Reaction.FROZEN_PLAN, [], [1], [0, 0]),
        (Reaction.SAFE_PLAN, [0], [], [40, 1]),
        (Reaction.SAFE_PLAN, [], [1], [40, 1]),
        (Reaction.SAFE_PLAN, [2], [0, 2, 3], [0, 0]),
    ],
)
def test_only_a_new_plan_has_new_paths(deployment, reaction, links, sites, expected_gbps):
    before = build_model(deployment, reaction)
    loss = Loss.from_models([(before, before.add_drains(links, sites))])
    assert [loss.total_gbps, loss.interactive_gbps] == pytest.approx(expected_gbps)


@pytest.mark.parametrize("reaction", [Reaction.NEW_PLAN, Reaction.SAFE_PLAN])
def test_without_classes_each_class_loses_the_same_fraction(deployment, reaction):
    history = TrafficSeries(0 * ENDPOINTS[:1], ENDPOINTS[:1], np.array([[40.0]]), 0.0, 300.0)
    target = provision_deployment(RING, history, ProvisionSettings(slice_count=1))
    before, after = build_model(deployment, reaction), build_model(target, reaction)
    assert Loss.from_models([(before, after)]) == Loss(40.0, 0.0, 0.0)
    target = replace_topology(target, set_capacity(set_capacity(RING, "0", 10.0), "3", 10.0))
    loss = Loss.from_models([(before, build_model(target, reaction))])
    assert loss.total_gbps == pytest.approx(20, rel=0.1)  # A safe plan leaves some capacity unused.
    assert loss.interactive_gbps == pytest.approx(loss.total_gbps / 40)


@pytest.mark.parametrize(
    ("policy", "expected_gbps"),
    [
        (OperatorPolicy((CeilingRule(0.25, is_hard=True, tags=("first",)),)), 15),
        (OperatorPolicy(exclusions=(ExclusionRule(("first",)),)), 40),
    ],
)
def test_a_frozen_plan_obeys_the_policy_of_the_target(deployment, policy, expected_gbps):
    topology = replace(RING, link_tags={"first": (0,)})
    network = replace(deployment.network, topology=topology, operator_policy=policy)
    empty_routings = (Routing(NO_POLICIES, NO_ALLOWANCE),) * 4
    target = replace(deployment, network=network, safe_routings=empty_routings)
    before = build_model(deployment, Reaction.FROZEN_PLAN)
    before = replace(before, headends={0: replace(before.headends[0], network=deployment.network)})
    loss = Loss.from_models([(before, replace(before, deployment=target))])
    assert loss.total_gbps == pytest.approx(expected_gbps, rel=0.01)


def test_any_interactive_loss_or_over_one_percent_needs_force():
    Loss(1000.0, 10.0, 0.0).check_limits()
    with pytest.raises(InputError, match=r"1\.01% of all traffic"):
        Loss(1000.0, 10.1, 0.0).check_limits()
    with pytest.raises(InputError, match=r"0\.01 Gbps of interactive"):
        Loss(1000.0, 0.01, 0.01).check_limits()


def test_a_drain_may_not_break_a_ring_of_one_way_links(deployment):
    ring = RING.replace_capacity(np.tile([100.0, 0.0], (4, 1)))
    assert find_connected_pairs(ring, NO_CONSTRAINTS).all()
    assert np.argwhere(
        ~find_connected_pairs(ring, PathConstraints(None, frozenset([1])))
    ).tolist() == [[0, 2], [0, 3], [3, 2]]
    deployment = replace(deployment, network=replace(deployment.network, topology=ring))
    before = build_model(deployment, Reaction.NEW_PLAN)
    with pytest.raises(InputError, match="'s0' from 3 sites, and 6 pairs"):
        check_connectivity(before, before.add_drains([0], []))

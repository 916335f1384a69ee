"""The check of a freeze beside a drain that the slice's plans have yet to follow."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from geltrun.cli import change_preview
from geltrun.model.errors import InputError
from geltrun.model.intent import IntentKind
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.ops.operations.drain import find_pending_change
from tests.ops.operations.test_guard import (  # noqa: F401
    OFFERED_GBPS,
    TOPOLOGY,
    Cluster,
    deployment,
)


@pytest.fixture
def cluster(deployment):  # noqa: F811
    """Link 3 is drained, and the plan of site 3 has no other path."""
    cluster, paths = Cluster(deployment), PathSet.from_lists([[[TOPOLOGY.find_arc("s3", "s0")]]])
    cluster.policies[3] = PolicyTable.from_flows(np.int32([0]), paths, np.full(1, OFFERED_GBPS[3]))
    cluster.write_flag(IntentKind.LINK_DRAIN, 3)
    for site, state in cluster.states.items():
        cluster.states[site] = replace(state, avoided_links=frozenset([] if site == 3 else [3]))
    return cluster


def check_freeze(cluster, monkeypatch):
    states = cluster.states
    inputs = cluster.deployments, [cluster.build_router_state(site) for site in states], {0}
    monkeypatch.setattr(change_preview, "_fetch_inputs", AsyncMock(return_value=inputs))
    client = SimpleNamespace(settings=cluster.settings, start_states=states)
    if pending := find_pending_change(cluster.deployments["old"].network, 0, states, states):
        asyncio.run(change_preview.check_freeze(client, 0, pending, states))


def mark_missed_refusal(reason):
    raises = pytest.RaisesExc(pytest.fail.Exception, match="DID NOT RAISE")
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


PROPOSAL_BUG = mark_missed_refusal("a freeze passes if the changes exceed a limit without it too")


@pytest.mark.parametrize("proposed_links", [(), pytest.param((5, 6), marks=PROPOSAL_BUG)])
def test_freeze_is_refused_beside_the_proposal_of_a_killed_command(
    cluster, monkeypatch, proposed_links
):
    for link in proposed_links:
        cluster.write_flag(IntentKind.LINK_PROPOSAL, link)
    with pytest.raises(InputError, match="no plans yet"):
        check_freeze(cluster, monkeypatch)

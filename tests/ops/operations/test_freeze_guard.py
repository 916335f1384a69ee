"""``freeze`` beside other commands, on the scripted states of ``test_guard``."""

import asyncio
from argparse import Namespace
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from geltrun.cli import change_preview, freeze_command
from geltrun.model.errors import InputError
from geltrun.model.intent import IntentKind, Version
from geltrun.model.migration import LoadedDeployments
from geltrun.ops.operations.commands import collect_intent
from geltrun.ops.operations.guard import Change
from tests.ops.operations import test_guard
from tests.ops.operations.test_guard import TOPOLOGY, build_policies

cluster, deployment = test_guard.cluster, test_guard.deployment


@pytest.fixture
def run_freeze(cluster, monkeypatch):
    """The plan of site 1 has only link 0."""

    def run_command(run_concurrent_command=lambda: None, force=False):
        async def fetch_quorum():
            run_concurrent_command()
            return client.start_states

        network = cluster.deployments["old"].network
        client = SimpleNamespace(
            catalog=SimpleNamespace(read_active_network=lambda: network, get_directory=str),
            settings=cluster.settings,
            start_states=cluster.states,
            version=Version(2),
            timeout_s=60,
            fetch_quorum=fetch_quorum,
            run_command=AsyncMock(side_effect=cluster.run_command),
            fetch_controller_states=AsyncMock(return_value={}),
            fetch_router_states=AsyncMock(
                side_effect=lambda sites: list(map(cluster.build_router_state, sites))
            ),
        )
        monkeypatch.setattr(freeze_command, "open_client", lambda _: nullcontext(client))
        asyncio.run(freeze_command.run_command(Namespace(command="freeze", slice=0, force=force)))
        assert collect_intent(cluster.states).frozen_slices == {0}

    cluster.policies[1] = build_policies(TOPOLOGY.find_arc("s1", "s0"))
    monkeypatch.setattr(change_preview, "read_deployment", cluster.deployments.get)
    return run_command


def propose_removal(cluster, links):
    cluster.write_proposal(Change(frozenset(links)))


def record_drain(cluster, links):
    for link in links:
        cluster.write_flag(IntentKind.LINK_DRAIN, link)


def commit_retirement(cluster, links):
    change = cluster.build_migration(TOPOLOGY.fail_links(links))
    cluster.load_target(change, LoadedDeployments("new", "old"))
    cluster.update_states(has_foreign_lease=True)


REMOVALS = [propose_removal, record_drain, commit_retirement]


@pytest.mark.parametrize("remove_links", REMOVALS)
def test_freeze_is_refused_while_a_change_needs_new_plans(cluster, run_freeze, remove_links):
    remove_links(cluster, [0])
    previous_states = cluster.states
    with pytest.raises(InputError, match="cut off site"):
        run_freeze()
    assert cluster.states == previous_states
    run_freeze(force=True)


@pytest.mark.parametrize("remove_links", REMOVALS)
def test_freeze_is_withdrawn_if_a_change_precedes_its_write(cluster, run_freeze, remove_links):
    with pytest.raises(InputError, match="cut off site"):
        run_freeze(lambda: remove_links(cluster, [0]))
    assert not collect_intent(cluster.states).frozen_slices


@pytest.mark.parametrize("remove_links", REMOVALS)
@pytest.mark.parametrize("links", [[1], [3, 4]], ids=["harmless", "forced"])
def test_freeze_is_accepted_if_it_does_not_cause_the_loss(cluster, run_freeze, remove_links, links):
    remove_links(cluster, links)
    run_freeze()

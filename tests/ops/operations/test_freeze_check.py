"""``freeze`` beside a change that its slice has yet to follow, on the states of ``test_guard``."""

from itertools import pairwise
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from geltrun.model.errors import InputError
from geltrun.model.intent import TURN_KEY, IntentKind, Version
from geltrun.model.messages import ControllerState
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, PolicyTable, Routing
from geltrun.ops.operations import circuits, drain, intent_commands, preview, runner
from geltrun.ops.operations.commands import collect_intent, collect_records
from tests.ops.operations import test_guard
from tests.ops.operations.test_guard import TOPOLOGY, build_policies

cluster, deployment = test_guard.cluster, test_guard.deployment
CONTROLLER_STATES = {NodeId(Role.CONTROLLER, 0): ControllerState(False, "", "old")}


@pytest.fixture
def run_freeze(cluster, monkeypatch):
    """The plan of site 1 has only link 0. ``run_other_command`` follows each read of a check."""

    def run_command(run_other_command=lambda: None, force=False):
        def fetch_router_states(sites):
            states = list(map(cluster.build_router_state, sites))
            run_other_command()
            return states

        network = cluster.deployments["old"].network
        client = SimpleNamespace(
            catalog=SimpleNamespace(read_active_network=lambda: network, get_directory=str),
            settings=cluster.settings,
            start_states=cluster.states,
            version=Version(2),
            timeout_s=60,
            turn_copy_count=0,
            report_message=print,
            aclose=AsyncMock(),
            fetch_quorum=AsyncMock(side_effect=lambda: cluster.states),
            run_command=AsyncMock(side_effect=cluster.run_command),
            fetch_controller_states=AsyncMock(return_value=CONTROLLER_STATES),
            fetch_router_states=AsyncMock(side_effect=fetch_router_states),
            fetch_frozen_routings=AsyncMock(return_value=cluster.controller_plans),
            probe_routers=AsyncMock(side_effect=lambda _, sites: sites),
        )
        monkeypatch.setattr(runner, "OperatorClient", lambda *_: client)
        intent_commands.freeze_slice("cluster", 0, force=force)
        assert collect_intent(cluster.states).frozen_slices == {0}

    cluster.policies[1] = build_policies(TOPOLOGY.find_arc("s1", "s0"))
    monkeypatch.setattr(preview, "read_deployment", cluster.deployments.get)
    monkeypatch.setattr(drain, "_poll_freeze", AsyncMock(return_value={True}))
    return run_command


def record_drain(cluster, links):
    for link in links:
        cluster.write_flag(IntentKind.LINK_DRAIN, link)


def commit_retirement(cluster, links):
    change = cluster.build_migration(TOPOLOGY.fail_links(links))
    cluster.load_target(change, LoadedDeployments("new", "old"))
    cluster.update_states(has_foreign_lease=True)


REMOVALS = [record_drain, commit_retirement]


@pytest.mark.parametrize("remove_links", REMOVALS)
@pytest.mark.parametrize("forced_links", [[], [5, 6]])
def test_freeze_is_refused_while_a_change_needs_new_plans(
    cluster, run_freeze, remove_links, forced_links
):
    remove_links(cluster, [0, *forced_links])
    previous_records = collect_records(cluster.states)
    with pytest.raises(InputError, match=r"no plans yet .* cut off site"):
        run_freeze()
    records = collect_records(cluster.states)
    assert not records.pop(TURN_KEY).is_set
    assert records == previous_records
    run_freeze(force=True)


@pytest.mark.parametrize("proposed_links", [(), (5, 6)])
def test_freeze_is_refused_beside_the_proposal_of_a_killed_command(
    cluster, run_freeze, proposed_links
):
    """A command of version 0.5.0 has left those records."""
    record_drain(cluster, [0])
    for link in proposed_links:
        cluster.write_flag(IntentKind.LINK_PROPOSAL, link)
    with pytest.raises(InputError, match="no plans yet"):
        run_freeze()


def test_freeze_is_refused_if_a_forced_drain_overtakes_its_check(cluster, run_freeze):
    record_drain(cluster, [1])
    with pytest.raises(InputError, match="cut off site"):
        run_freeze(lambda: record_drain(cluster, [0]))
    assert not collect_intent(cluster.states).frozen_slices


@pytest.mark.parametrize("remove_links", REMOVALS)
@pytest.mark.parametrize("links", [[1], [3, 4]], ids=["harmless", "forced"])
def test_freeze_is_accepted_if_it_does_not_cause_the_loss(cluster, run_freeze, remove_links, links):
    remove_links(cluster, links)
    run_freeze()


def test_freeze_is_checked_with_the_plan_of_a_stopped_router(cluster, run_freeze):
    def set_paths(*site_lists):
        arcs = [[topology.find_arc(*hop) for hop in pairwise(sites)] for sites in site_lists]
        paths, allowance = PathSet.from_lists([arcs]), np.ones(topology.arc_count)
        policies = PolicyTable.from_flows(np.int32([0]), paths, np.full(2, 50.0))
        cluster.controller_plans[3] = Routing(policies, Allowance.from_dense(allowance))

    topology = circuits.set_capacity(TOPOLOGY, "4", 50)
    topology = circuits.add_circuit(topology, "X-7", ["s3", "s2"], 1, 400)
    cluster.deployments["old"] = circuits.replace_topology(cluster.deployments["old"], topology)
    record_drain(cluster, [3])
    cluster.update_states(avoided_links=frozenset([3]))
    del cluster.states[3]
    cluster.fail_links(3, 4, 7)
    with pytest.raises(InputError, match="the frozen plan of router-3 is unknown"):
        run_freeze()
    set_paths(["s3", "s0"], ["s3", "s1", "s0"])
    with pytest.raises(InputError, match=r"no plans yet .* this would lose 2\d\."):
        run_freeze()
    set_paths(["s3", "s2", "s0"], ["s3", "s1", "s0"])
    run_freeze()


def test_freeze_needs_no_plan_of_a_stopped_router_without_a_drain(cluster, run_freeze):
    del cluster.states[3]
    cluster.fail_links(3, 4)
    run_freeze()


def test_freeze_is_checked_without_any_drained_link(cluster, run_freeze):
    cluster.fail_links(0)
    with pytest.raises(InputError, match=r"no plans yet .* cut off site"):
        run_freeze()


def test_freeze_needs_a_majority_only_if_it_may_overtake_a_drain(cluster, run_freeze):
    del cluster.states[2], cluster.states[3], cluster.states[4]
    states = cluster.states
    record_drain(cluster, [1])
    with pytest.raises(InputError, match="2 routers respond; expected at least 3"):
        run_freeze()
    cluster.states = states
    run_freeze()

"""``migrate`` and ``circuit`` beside other commands and faulty controllers."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock, patch

import numpy as np
import pytest

from checking.contended_network import build_contended_network
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import Intent, OperationalState, Version, select_latest
from geltrun.model.migration import LoadedDeployments, Step
from geltrun.model.node import NodeId, Role
from geltrun.ops.operations.circuit_commands import CircuitEdit, _select_deployments
from geltrun.ops.operations.circuits import add_circuit, replace_topology, set_capacity
from geltrun.ops.operations.commands import collect_intent
from geltrun.ops.operations.drain import write_drains
from geltrun.ops.operations.migrate import Migration, find_lagging_nodes, has_later_change
from geltrun.ops.operations.migration_commands import (
    _check_parallel_drains,
    _check_renamed_drains,
    _review_reversals,
    _StepRequest,
)
from geltrun.storage.deployment import write_deployment
from geltrun.storage.selection import DeploymentCatalog
from tests.scripted_routers import ScriptedRouters
from tests.topologies import build_topology

OLD_ID, NEW_ID = "0" * 16, "1" * 16
OLD = replace(build_contended_network(2, is_saturated=True)[1], deployment_id=OLD_ID)
NEW = replace(OLD, deployment_id=NEW_ID)
CONTROLLERS = [
    NodeId(Role.CONTROLLER, 0),
    NodeId(Role.CONTROLLER, 1),
    NodeId(Role.CONTROLLER, 1, 1),
]


class FakeClient:
    """Its routers store and apply every write at once."""

    def __init__(self, directory):
        write_deployment(OLD, directory)
        self.catalog, self.version = DeploymentCatalog(directory), Version()
        state = OperationalState(LoadedDeployments(OLD_ID), False, frozenset(), frozenset())
        self.states = dict.fromkeys(range(OLD.network.topology.site_count), state)
        self.unplanned_slices, self.full_nodes = (), ()
        self.restarting_nodes, self.supplied_files = set(), set()
        self.cluster_id, self.has_logged = "cluster", False
        self.unplanned_field = "has_foreign_lease"
        self.later_steps = []  # of other commands, which run while one waits for plans

    async def apply_steps(self, *steps, check=None, is_forced=False):
        for step in steps:
            self.start_states = dict(self.states)
            migration = Migration(self, OLD_ID, NEW, is_forced)
            await migration.apply_step(step, (), repeat_check=check)
        return migration

    async def run_command(self, command, is_logged=True):
        replies = None
        try:
            while True:
                writes = command.send(replies).writes
                self.has_logged |= is_logged and any(each.records for each in writes.values())
                sites = writes.keys() & self.states
                replies = {site: self._apply_write(site, writes[site]) for site in sites}
                is_waiting = replies and all(each.has_foreign_lease for each in replies.values())
                if is_waiting and self.later_steps:
                    self.unplanned_slices = ()
                    await self.apply_steps(*self.later_steps)
        except StopIteration as stop:
            return stop.value

    def list_controllers(self):
        return CONTROLLERS

    async def fetch_controller_states(self):
        return dict.fromkeys(CONTROLLERS)

    async def send_deployment(self, node, deployment_id, *_):
        if node in self.full_nodes:
            raise RunError("no space left on device")
        if node in self.restarting_nodes:
            self.restarting_nodes.remove(node)
            return False
        self.supplied_files.add((node, deployment_id))
        return True

    def _apply_write(self, site, write):
        required_files = NodeId(Role.ROUTER, site), write.required_deployment_id
        if write.required_deployment_id and required_files not in self.supplied_files:
            raise InputError(f"router-{site} refused: no valid manifest.json")
        state, slice_index = self.states[site], OLD.network.router_slice[site]
        records = tuple(select_latest(state.records + write.records).values())
        selections = Intent.from_records(records).selections
        selection = selections[slice_index] if selections else state.selection
        is_unplanned = selection.active_id == NEW_ID and slice_index in self.unplanned_slices
        self.states[site] = replace(
            state, records=records, selection=selection, **{self.unplanned_field: is_unplanned}
        )
        return self.states[site]


@pytest.fixture
def client(tmp_path):
    return FakeClient(tmp_path / "deployment")


@pytest.mark.parametrize("unplanned_field", ["has_foreign_lease", "lacks_plan"])
def test_commit_fails_until_the_last_slice_has_new_plans(client, unplanned_field):
    client.unplanned_slices, client.unplanned_field = [1], unplanned_field
    for _ in range(2):
        with pytest.raises(RunError, match="slice 1 is committed, but"):
            asyncio.run(client.apply_steps(Step.PREPARE, Step.COMMIT))


def test_check_is_repeated_before_the_commit_of_each_slice(client):
    check = AsyncMock(side_effect=[None, InputError("refused")])
    with pytest.raises(InputError, match="stays open before slice 1: refused"):
        asyncio.run(client.apply_steps(Step.PREPARE, Step.COMMIT, check=check))
    assert [each.active_id for each in collect_intent(client.states).selections] == [NEW_ID, OLD_ID]


def test_superseded_command_caches_the_latest_selection(client):
    client.unplanned_slices, client.later_steps = [0], [Step.COMMIT, Step.FINISH]
    with pytest.raises(RunError, match="slice 0 is committed, but"):
        asyncio.run(client.apply_steps(Step.PREPARE, Step.COMMIT))
    assert client.catalog.read_selection(NodeId(Role.ROUTER, 0)) == LoadedDeployments(NEW_ID)


def test_controller_with_a_full_disk_is_skipped(client):
    client.full_nodes = CONTROLLERS[-1:]
    assert asyncio.run(client.apply_steps(*Step)).skipped_nodes == CONTROLLERS[-1:]
    assert {state.selection for state in client.states.values()} == {LoadedDeployments(NEW_ID)}


def test_commit_is_refused_if_no_controller_of_a_slice_can_store_the_deployment(client):
    client.full_nodes = CONTROLLERS[1:]
    with pytest.raises(InputError, match=r"no controller of slice 1 can store.*no space left"):
        asyncio.run(client.apply_steps(Step.PREPARE, Step.COMMIT))
    assert {state.selection.active_id for state in client.states.values()} == {OLD_ID}
    asyncio.run(client.apply_steps(Step.PREPARE, is_forced=True))
    asyncio.run(client.apply_steps(Step.COMMIT))
    assert {state.selection.active_id for state in client.states.values()} == {NEW_ID}


def test_circuit_change_prepares_nothing_if_a_slice_would_lose_its_controller(client):
    client.full_nodes, client.start_states = CONTROLLERS[:1], dict(client.states)
    with pytest.raises(InputError, match="no controller of slice 0 can store"):
        asyncio.run(Migration(client, OLD_ID, NEW).apply_all_steps(None))
    assert {state.selection for state in client.states.values()} == {LoadedDeployments(OLD_ID)}
    assert not client.has_logged


def test_refused_commit_is_not_logged_and_a_repeated_step_is(client):
    asyncio.run(client.apply_steps(Step.PREPARE))
    client.has_logged = False
    with pytest.raises(InputError, match="refused"):
        asyncio.run(
            client.apply_steps(Step.COMMIT, check=AsyncMock(side_effect=InputError("refused")))
        )
    assert not client.has_logged
    asyncio.run(client.apply_steps(Step.PREPARE))
    assert client.has_logged


@pytest.mark.parametrize("is_named", [True, False])
def test_command_is_overtaken_only_for_the_circuits_of_a_later_one(client, is_named):
    """The later command names link 1 and leaves it as it is, or is a migration that resizes it."""
    resized = replace_topology(NEW, set_capacity(NEW.network.topology, "1", 7.0))
    client.start_states, client.version = dict(client.states), Version(2000)
    target, named_links = (OLD, [1]) if is_named else (resized, [])
    asyncio.run(Migration(client, OLD_ID, target, named_links=named_links).apply_all_steps(None))
    for start_ms, expected_links in (1000, ["1"]), (2000, []), (3000, []):
        client.version = Version(start_ms)
        assert [e for e in "012" if has_later_change(client, client.states, e)] == expected_links
    # A command that has read the record at its start is the later one, whatever its clock.
    client.start_states, client.version = client.states, Version(1000)
    assert not has_later_change(client, client.states, "1")


def test_router_that_restarts_during_the_transfer_gets_the_files_afterwards(client):
    client.restarting_nodes = {NodeId(Role.ROUTER, 1)}
    assert asyncio.run(client.apply_steps(Step.PREPARE)).skipped_nodes == []
    assert all(state.selection.is_prepared for state in client.states.values())


def test_going_back_needs_the_links_of_an_unresponsive_added_router_down(client):
    network, site = OLD.network, len(client.states)
    links = [
        *zip(network.topology.link_source, network.topology.link_target, strict=True),
        (0, site),
    ]
    topology = build_topology([(*ends, 100, 1) for ends in links])
    topology = replace(topology, site_names=(*network.topology.site_names, "added"))
    network = replace(network, topology=topology, site_slice=np.append(network.router_slice, 0))
    selection = LoadedDeployments(NEW_ID, OLD_ID, is_prepared=True)
    client.start_states = client.states = {
        each: replace(state, selection=selection) for each, state in client.states.items()
    }
    client.states[0] = replace(client.states[0], live_neighbours=frozenset([site]))
    with patch("geltrun.ops.operations.migrate.read_network", return_value=network):
        migration = Migration(client, NEW_ID, OLD)
    with pytest.raises(RunError, match=f"router-{site} does not respond, but its links"):
        asyncio.run(migration.apply_step(Step.COMMIT, ()))
    client.states[0] = replace(client.states[0], live_neighbours=frozenset())
    asyncio.run(migration.apply_step(Step.COMMIT, ()))
    assert {state.selection.active_id for state in client.states.values()} == {OLD_ID}


def test_status_finds_routers_that_disagree_without_a_record(client):
    states = client.states | {1: replace(client.states[1], selection=LoadedDeployments(NEW_ID))}
    assert find_lagging_nodes(OLD.network, states, {}) == {NodeId(Role.ROUTER, 1): OLD_ID}


def test_drain_of_one_of_two_resized_links_without_ids_is_ambiguous():
    def build_network(*capacities_gbps):
        links = [(0, 1, gbps, 1) for gbps in capacities_gbps]
        return replace(OLD.network, topology=build_topology(links))

    routers, source = ScriptedRouters(3, OLD_ID), build_network(400, 100)
    routers.run_command(write_drains(routers.states, source.topology, [0], (), Version(1)))
    _check_parallel_drains(routers.states, source, build_network(800, 100))
    with pytest.raises(InputError, match="no circuit IDs to tell them apart"):
        _check_parallel_drains(routers.states, source, build_network(100, 800))


def test_drained_circuit_is_not_replaced_by_an_equal_one_without_the_drain():
    def build_network(*links):
        return replace(OLD.network, topology=build_topology([(*each, 1) for each in links]))

    routers, source = ScriptedRouters(3, OLD_ID), build_network((0, 1, 400), (1, 2, 400))
    routers.run_command(write_drains(routers.states, source.topology, [0], (), Version(1)))
    for links in (
        [(0, 1, 0), (1, 2, 400), (0, 1, 800)],
        [(0, 1, 400), (1, 2, 0), (1, 2, 400)],
        [(0, 1, 400), (1, 2, 400), (0, 1, 400)],
    ):
        _check_renamed_drains(routers.states, source, build_network(*links))
    renamed = build_network((0, 1, 0), (1, 2, 400), (1, 0, 400))
    with pytest.raises(InputError, match="replaced by the equal"):
        _check_renamed_drains(routers.states, source, renamed)


def test_target_of_an_unknown_base_reverses_no_change_back_to_the_first_value(client, tmp_path):
    """Link 1 was resized by ``resized``, and has its first capacity again."""
    resized = replace_topology(NEW, set_capacity(NEW.network.topology, "1", 7.0))
    write_deployment(resized, client.catalog.get_directory(resized.deployment_id))
    client.fetch_network = AsyncMock(return_value=None)

    def review_target(link, capacity_gbps):
        target = replace_topology(NEW, set_capacity(NEW.network.topology, link, capacity_gbps))
        target, directory = replace(target, deployment_id="3" * 16), tmp_path / "target"
        write_deployment(target, directory, base_id="2" * 16)
        request = _StepRequest(Step.PREPARE, directory, [], is_forced=False)
        asyncio.run(_review_reversals(client, request, client.states, OLD.network, target))

    review_target("0", 7.0)
    review_target("1", 8.0)
    with pytest.raises(InputError, match="lacks the last change of"):
        review_target("1", 7.0)


@pytest.mark.parametrize("circuit_id", ["X-1 ", "Zu\u0308rich-1"])
def test_circuit_id_that_no_export_could_match_is_refused(circuit_id):
    with pytest.raises(InputError, match="as a circuit list spells it"):
        add_circuit(build_topology([(0, 1, 100, 1)]), circuit_id, ["s0", "s1"], 1, 100)


def test_circuit_command_resumes_only_its_own_migration():
    def resize_link(deployment, link):
        return replace_topology(deployment, set_capacity(deployment.network.topology, link, 7.0))

    arguments = CircuitEdit("resize", "0", capacity_gbps=7.0, reverse_capacity_gbps=None)
    resized = resize_link(OLD, "0")
    assert _select_deployments(arguments, [resized, OLD]) == (OLD, resized)
    for other in resize_link(resized, "1"), replace(resized, share=resized.share / 2):
        with pytest.raises(InputError, match="a migration is open"):
            _select_deployments(arguments, [OLD, other])

"""Migrate a running cluster: send the nodes their files, and apply steps under a ballot."""

import asyncio
import statistics
from collections.abc import Awaitable, Callable, Collection, Mapping
from functools import partial
from itertools import compress

from geltrun.model.deployment import Deployment, Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import (
    DEPLOYMENT_KEY,
    Intent,
    IntentKey,
    compute_name_key,
    select_latest,
)
from geltrun.model.messages import ControllerState
from geltrun.model.migration import LoadedDeployments, Step, check_compatible
from geltrun.model.network_changes import find_changes
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import Inventory
from geltrun.ops.operations.ballot import (
    Ballot,
    apply_migration_step,
    check_step,
    complete_migration,
)
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import (
    Command,
    States,
    collect_intent,
    collect_records,
    format_routers,
    raise_version,
    read_states,
    write_flags,
)
from geltrun.ops.operations.drain import (
    end_inherited_drains,
    enforce_member_drains,
    find_returning_drains,
)
from geltrun.storage.deployment import read_network

Check = Callable[[], Awaitable[None]]  # raises ``InputError`` to refuse a commit


def list_loaded_ids(states: States) -> list[str]:
    """Return the ID of the cluster's deployment, or the two IDs of its open migration."""
    selections = collect_intent(states).selections or [each.selection for each in states.values()]
    return sorted({name for each in selections for name in each.deployment_ids})


def find_migrated_routers(states: States, source: Deployment, target: Deployment) -> frozenset[int]:
    return frozenset(
        router
        for index, selection in enumerate(collect_intent(states).selections)
        if selection.active_id == target.deployment_id
        for router in source.network.find_slice_routers(index)
    )


def find_lagging_nodes(
    network: Network, states: States, controllers: Mapping[NodeId, ControllerState]
) -> dict[NodeId, str]:
    """Return the nodes that have not applied the last step, with their slice's deployment ID."""
    lagging_nodes = {}
    prevalent = statistics.mode(state.selection for state in states.values())
    selections = collect_intent(states).selections or (prevalent,) * network.slice_count
    for index, selection in enumerate(selections):
        for router in states.keys() & network.find_slice_routers(index):
            if states[router].selection != selection:
                lagging_nodes[NodeId(Role.ROUTER, router)] = selection.active_id
        for node, state in controllers.items():
            if node.index == index and state.deployment_id != selection.active_id:
                lagging_nodes[node] = selection.active_id
    return lagging_nodes


def has_later_change(client: OperatorClient, states: States, link_name: str) -> bool:
    """Return whether a command that started after this one has set or changed the circuit."""
    key = _compute_circuit_key(link_name)
    record, version = collect_records(states).get(key), client.version
    own_version = raise_version(client.start_states, version, [key])
    return record is not None and record.version > own_version


def _compute_circuit_key(link_name: str) -> IntentKey:
    return compute_name_key("Circuit", link_name)


class Migration:
    def __init__(
        self,
        client: OperatorClient,
        source_id: str,
        target: Deployment,
        is_forced: bool = False,
        start_states: States | None = None,
        named_links: Collection[int] = (),
    ) -> None:
        """The ballot supersedes those of ``start_states``; by default, of the command's start.

        No earlier command may change ``named_links`` afterwards, even if this one leaves them.
        """
        self._named_links = named_links
        self._client = client
        self._start_states = start_states or client.start_states
        self._is_forced = is_forced
        self._is_force_inherited = False  # from the ``prepare`` of an earlier command
        self._source_id = source_id
        self._source = source = read_network(client.catalog.get_directory(source_id))
        self._target = target
        check_compatible(source, target.network)
        self._common_slices, self._all_slices = sorted(  # by router
            [source.site_slice.tolist(), target.network.router_slice.tolist()], key=len
        )
        self._added_routers = range(source.topology.router_count, len(self._all_slices))
        self._ballot = Ballot(self._common_slices)
        self.skipped_nodes: list[NodeId] = []  # may lack the target's files
        self._transfer_errors: dict[NodeId, str] = {}  # of controllers

    async def apply_step(
        self,
        step: Step,
        slices: Collection[int],
        inventory: Inventory | None = None,
        repeat_check: Check | None = None,
    ) -> None:
        """Apply ``step`` to ``slices``, or to all if it is empty.

        ``inventory`` has the addresses of the routers that the target adds.
        """
        if unknown_slices := set(slices).difference(range(self._source.slice_count)):
            raise InputError(
                f"slice is {max(unknown_slices)!r}; expected 0 to {self._source.slice_count - 1}"
            )
        # A slice that gains a site plans only once that router has started, so it is the last.
        added_slices = [self._all_slices[router] for router in self._added_routers]
        slices = slices or sorted(range(self._source.slice_count), key=added_slices.count)
        controlled_slices = await self._acquire_ballot(step, slices, inventory)
        ids, selections = (self._source_id, self._target.deployment_id), self._ballot.selections
        if step is Step.COMMIT:
            await self._commit_slices(slices, controlled_slices, repeat_check)
        elif step is Step.PREPARE:
            await self._reassign_drains()
        await self._run_steps(
            apply_migration_step(
                self._ballot, step, *ids, slices, controlled_slices, added_slices, self._is_forced
            )
        )
        await self._enforce_member_drains()
        await self._log_repetition(selections)

    async def apply_all_steps(self, repeat_check: Check | None) -> None:
        """If ``repeat_check`` raises ``InputError`` before the first commit, undo the prepare."""
        controlled_slices = await self._acquire_ballot(Step.PREPARE)
        ballot, ids = self._ballot, (self._source_id, self._target.deployment_id)
        slices, selections = range(self._source.slice_count), ballot.selections
        self._check_controllers(slices, controlled_slices)
        await self._reassign_drains()
        await self._run_steps(
            apply_migration_step(ballot, Step.PREPARE, *ids, (), is_forced=self._is_forced)
        )
        try:
            await self._commit_slices(slices, controlled_slices, repeat_check)
        except InputError:
            if not self._list_committed_slices():
                await self._run_steps(apply_migration_step(ballot, Step.FINISH, *ids[::-1], ()))
            raise
        await self._run_steps(complete_migration(ballot, *ids, controlled_slices))
        await self._enforce_member_drains()
        await self._log_repetition(selections)

    def report_skipped_nodes(self) -> None:
        self._client.result.unresponsive_nodes = list(map(str, self.skipped_nodes))
        for node in self._transfer_errors.keys() & self.skipped_nodes:
            self._client.report_message(
                f"{node} cannot store the deployment, and plans nothing after the commit until it "
                f"can: {self._transfer_errors[node]}"
            )
        if names := [str(e) for e in self.skipped_nodes if e not in self._transfer_errors]:
            self._client.report_message(
                f"No response from {', '.join(names)}. "
                "A node fetches the deployment's files when it returns."
            )

    async def _commit_slices(
        self, slices: Collection[int], controlled_slices: Collection[int], check: Check | None
    ) -> None:
        """The wait for earlier slices' plans can be long, so the checks follow each one."""
        ballot, ids = self._ballot, (self._source_id, self._target.deployment_id)
        self._check_controllers(slices, controlled_slices)
        for index in slices:
            if index in (committed_slices := self._list_committed_slices()):
                continue
            awaited_slices = [each for each in committed_slices if each in controlled_slices]
            await self._run_steps(ballot.wait_for_new_plans(awaited_slices))
            await self._client.run_command(ballot.read_states())
            try:
                await self._check_removals(Step.COMMIT, [index])
                if check:
                    await check()
            except InputError as error:
                context = f"the migration stays open before slice {index}: "
                raise InputError(f"{context if committed_slices else ''}{error}") from error
            await self._reassign_drains()
            await self._run_steps(apply_migration_step(ballot, Step.COMMIT, *ids, [index]))

    def _check_controllers(
        self, slices: Collection[int], controlled_slices: Collection[int]
    ) -> None:
        """The prediction counts on every slice with a responding controller to get new plans."""
        if self._is_forced or self._is_force_inherited:
            return
        settled_slices = {*controlled_slices, *self._list_committed_slices()}
        for node, error in sorted(self._transfer_errors.items()):
            if node.index in slices and node.index not in settled_slices:
                raise InputError(
                    f"no controller of slice {node.index} can store deployment "
                    f"{self._target.deployment_id}, so the commit would leave it on its safe "
                    f"plans ({error}); repair {node}, or pass --force to do it anyway"
                )

    async def _reassign_drains(self) -> None:
        """A forced drain takes no turn, so each commit repeats this for those that came since."""
        client, topologies = self._client, (self._source.topology, self._target.network.topology)
        states, target = self._ballot.states, self._target.network.topology
        drains = find_returning_drains(states, *topologies)
        await client.run_command(end_inherited_drains(states, *topologies, client.version))
        names = [target.describe_link(link) for link in sorted(drains.drained_links)]
        names += [f"router {target.router_names[e]!r}" for e in sorted(drains.drained_sites)]
        for name in names:
            client.report_message(f"A drain that is in force also covers {name}.")
        await self._enforce_member_drains(bool(drains.drained_links))

    async def _enforce_member_drains(self, has_new_drains: bool = False) -> None:
        """The target can add a drained link to a bundle, or a member to a drained link's bundle."""
        states, target = self._ballot.states, self._target
        if has_new_drains or collect_intent(states).drained_links:
            networks = {self._source_id: self._source, target.deployment_id: target.network}
            await self._client.run_command(enforce_member_drains(states, networks), is_logged=False)

    async def _record_circuit_order(self) -> None:
        """Write this command's version for each circuit that it sets (see ``has_later_change``)."""
        client, networks = self._client, (self._source, self._target.network)
        changes = (e for e in find_changes(*networks) if e.owner == "link" and e.name != "latency")
        links = {*self._named_links, *(each.owner_index for each in changes)}
        keys = {
            _compute_circuit_key(each.topology.get_link_name(link))
            for each in networks
            for link in links
            if link < each.topology.link_count
        }
        if keys:
            command = write_flags(client.start_states, sorted(keys), False, client.version)
            await client.run_command(command, is_logged=False)

    async def _log_repetition(self, selections: tuple[LoadedDeployments, ...]) -> None:
        """Routers log a command with its first step. One without any writes the last again."""
        if selections == self._ballot.selections:
            await self._client.run_command(self._ballot.write_step(selections))

    def _list_committed_slices(self) -> list[int]:
        selections = enumerate(self._ballot.selections)
        return [index for index, each in selections if each.active_id == self._target.deployment_id]

    async def _run_steps(self, command: Command[None]) -> None:
        try:
            await self._client.run_command(command)
        finally:
            await self._write_selections()

    async def _acquire_ballot(
        self, step: Step, slices: Collection[int] = (), inventory: Inventory | None = None
    ) -> list[int]:
        """Send the nodes their files first. Return the slices whose controllers have them."""
        client, ballot, target_id = self._client, self._ballot, self._target.deployment_id
        check_command = partial(check_step, step, self._source_id, target_id, ballot)
        await client.run_command(ballot.read_states())
        # The step is checked again under the ballot. A refusal here disturbs no other command.
        check_command()
        await self._check_removals(step, slices)
        added_routers = self._store_added_routers(inventory)
        if step is Step.FINISH and self._added_routers:  # Their routers have started by now.
            ballot = self._ballot = Ballot(self._all_slices)
            await client.run_command(ballot.read_states())
        client.catalog.add_target(self._target)
        controllers = await client.fetch_controller_states()
        supplied_nodes = await self._supply_nodes(controllers, added_routers, check_command)
        routers = (NodeId(Role.ROUTER, router) for router in range(len(self._common_slices)))
        self.skipped_nodes = sorted({*client.list_controllers(), *routers} - supplied_nodes)
        self._is_force_inherited = step is Step.COMMIT and ballot.is_forced
        await self._record_circuit_order()
        return sorted({node.index for node in controllers.keys() - self.skipped_nodes})

    async def _supply_nodes(
        self,
        controllers: Collection[NodeId],
        added_routers: Inventory | None,
        check_command: Callable[[], None],
    ) -> set[NodeId]:
        """Send the files and acquire the ballot. Return the nodes that have the files."""

        async def send_missing_files() -> set[NodeId]:
            routers = (NodeId(Role.ROUTER, router) for router in ballot.states)
            nodes = list({*controllers, *routers} - supplied_nodes)
            results = await asyncio.gather(*(self._send_files(e, added_routers) for e in nodes))
            return set(compress(nodes, results))

        client, ballot, target_id = self._client, self._ballot, self._target.deployment_id
        supplied_nodes: set[NodeId] = set()
        supplied_nodes |= await send_missing_files()
        while True:
            try:
                await client.run_command(
                    ballot.acquire(client.version, target_id, self._start_states, check_command),
                    is_logged=False,
                )
                return supplied_nodes
            except InputError:  # A router refuses the ballot if it was down during the transfer.
                await client.run_command(ballot.read_states())
                if not (returned_nodes := await send_missing_files()):
                    raise
                supplied_nodes |= returned_nodes

    def _store_added_routers(self, inventory: Inventory | None) -> Inventory | None:
        """Copy the added routers' entries to the cluster's inventory, and return them."""
        entries, target_id = {}, self._target.deployment_id
        for router in self._added_routers:
            node = NodeId(Role.ROUTER, router)
            known_entry = self._client.inventory.entries.get(str(node))
            if inventory:
                entry = entries[str(node)] = inventory.get_entry(node)
                self._check_unused_address(node, entry.address)
                is_committed = (
                    self._ballot.selections[self._all_slices[router]].active_id == target_id
                )
                if is_committed and known_entry and known_entry.address != entry.address:
                    raise InputError(
                        f"{node} is committed with the address {known_entry.address}, not "
                        f"{entry.address}; go back to deployment {self._source_id} first"
                    )
            elif not known_entry:
                raise InputError(
                    f"deployment {target_id} adds {node}, which is not in the inventory; "
                    "pass --inventory FILE"
                )
        if not entries:
            return None
        self._client.extend_inventory(Inventory(entries))
        return Inventory(entries)

    def _check_unused_address(self, node: NodeId, address: str) -> None:
        for name, entry in self._client.inventory.entries.items():
            owner = NodeId.from_name(name)
            is_deployed = owner.role is not Role.ROUTER or owner.index < len(self._common_slices)
            if is_deployed and entry.address == address:
                router_name = self._target.network.topology.router_names[node.index]
                raise InputError(
                    f"the inventory gives {node} the address {address}, which is that of {owner}; "
                    f"{node} is {router_name!r}, since added routers follow the deployed ones"
                )

    async def _send_files(self, node: NodeId, added_routers: Inventory | None) -> bool:
        """Return False if ``node`` is down, or is a controller that cannot store them."""
        send_deployment = partial(self._client.send_deployment, node)
        is_added = node.role is Role.ROUTER and node.index in self._added_routers
        try:
            has_target = await send_deployment(self._target.deployment_id, added_routers)
            has_files = has_target and (is_added or await send_deployment(self._source_id))
            failure = f"{node} did not respond to the transfer"
        except (InputError, RunError) as error:
            if node.role is Role.ROUTER:
                raise
            has_files, failure = False, str(error)
        if node.role is Role.CONTROLLER and not has_files:
            self._transfer_errors[node] = failure
        return has_files

    async def _check_removals(self, step: Step, slices: Collection[int]) -> None:
        source, target = self._source.topology, self._target.network.topology
        if step is not Step.COMMIT:
            return
        frozen_slices = [
            index
            for index in collect_intent(self._ballot.states).frozen_slices.intersection(slices)
            if self._ballot.selections[index].active_id == self._source_id
        ]
        if frozen_slices and target.arc_count < source.arc_count:
            raise InputError(
                f"the frozen plan of slice {min(frozen_slices)} may use links that deployment "
                f"{self._target.deployment_id} lacks; unfreeze it first"
            )
        if removed_routers := frozenset(range(target.router_count, source.router_count)):
            await self._client.run_command(self._check_stopped(removed_routers))

    def _check_stopped(self, removed_routers: frozenset[int]) -> Command[None]:
        """A router that does not respond may still forward, until its neighbours find it down."""

        def find_pending_routers(states: States) -> Collection[int]:
            routers = [
                router for router, each in states.items() if each.live_neighbours & removed_routers
            ]
            return routers if removed_routers.isdisjoint(states) else ()

        states = yield from read_states(
            {*self._ballot.states, *removed_routers}, find_pending_routers
        )
        advice = f"is not in deployment {self._target.deployment_id}; stop it first"
        if running_routers := removed_routers.intersection(states):
            raise InputError(f"router-{min(running_routers)} {advice}")
        if routers := find_pending_routers(states):
            live_router = min(states[min(routers)].live_neighbours & removed_routers)
            raise RunError(
                f"router-{live_router} does not respond, but its links to "
                f"{format_routers(routers)} "
                f"are up. It {advice}"
            )

    async def _write_selections(self) -> None:
        """A replacement machine starts from a copy of this directory.

        The records are read again, since a later command may have taken over.
        """
        states = await self._client.run_command(read_states(self._ballot.states.keys()))
        all_states = *states.values(), *self._ballot.states.values()
        records = select_latest(record for state in all_states for record in state.records)
        intent = Intent.from_records(records.values())
        self._client.catalog.write_step(self._client.cluster_id, records[DEPLOYMENT_KEY])
        for selection in intent.selections:
            self._client.catalog.record_commit(selection.active_id)
        for router, slice_index in enumerate(self._all_slices):
            node = NodeId(Role.ROUTER, router)
            self._client.catalog.write_selection(node, intent.selections[slice_index])

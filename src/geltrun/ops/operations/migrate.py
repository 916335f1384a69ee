"""Migrate a running cluster: send the nodes their files, and apply steps under a ballot."""

import asyncio
import logging
import statistics
from collections.abc import Collection, Mapping
from functools import partial

from geltrun.model.deployment import Deployment, Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import Intent
from geltrun.model.messages import ControllerState
from geltrun.model.migration import Step, check_compatible
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import Inventory
from geltrun.ops.operations.ballot import (
    Ballot,
    apply_migration_step,
    check_step,
    complete_migration,
)
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import Command, States, collect_intent, read_states
from geltrun.ops.operations.drain import end_inherited_drains
from geltrun.storage.deployment import read_network, write_deployment

logger = logging.getLogger(__name__)


def list_loaded_ids(states: States) -> list[str]:
    """Return the ID of the cluster's deployment, or the two IDs of its open migration."""
    selections = collect_intent(states).selections or [each.selection for each in states.values()]
    return sorted({name for each in selections for name in each.deployment_ids})


def find_lagging_nodes(
    network: Network, states: States, controllers: Mapping[NodeId, ControllerState]
) -> dict[NodeId, str]:
    """Return the nodes that have not applied the last step, with their slice's deployment ID."""
    lagging_nodes = {}
    prevalent = statistics.mode(state.selection for state in states.values())
    selections = collect_intent(states).selections or (prevalent,) * network.slice_count
    for index, selection in enumerate(selections):
        for site in states.keys() & network.find_slice_sites(index):
            if states[site].selection != selection:
                lagging_nodes[NodeId(Role.ROUTER, site)] = selection.active_id
        for node, state in controllers.items():  # A controller of 0.3.0 reports no deployment.
            if node.index == index and state.deployment_id not in ("", selection.active_id):
                lagging_nodes[node] = selection.active_id
    return lagging_nodes


class Migration:
    def __init__(self, client: OperatorClient, source_id: str, target: Deployment) -> None:
        self._client = client
        self._source_id = source_id
        self._source = source = read_network(client.catalog.get_directory(source_id))
        self._target = target
        check_compatible(source, target.network)
        self._common_slices, self._all_slices = sorted(  # by site
            [source.site_slice.tolist(), target.network.site_slice.tolist()], key=len
        )
        self._added_sites = range(source.topology.site_count, len(self._all_slices))
        self._ballot = Ballot(self._common_slices)
        self.skipped_nodes: list[NodeId] = []  # may lack the target's files

    async def apply_step(
        self, step: Step, slices: Collection[int], inventory: Inventory | None = None
    ) -> None:
        """Apply ``step`` to ``slices``, or to all if it is empty.

        ``inventory`` has the addresses of the routers that the target adds.
        """
        if max(slices, default=0) >= self._source.slice_count:
            raise InputError(
                f"slice is {max(slices)}; expected 0 to {self._source.slice_count - 1}"
            )
        # A slice that gains a site plans only once that router has started, so it is the last.
        added_slices = [self._all_slices[site] for site in self._added_sites]
        slices = slices or sorted(range(self._source.slice_count), key=added_slices.count)
        controlled_slices = await self._acquire_ballot(step, slices, inventory)
        ids = self._source_id, self._target.deployment_id
        await self._run_steps(
            apply_migration_step(self._ballot, step, *ids, slices, controlled_slices, added_slices)
        )

    async def apply_all_steps(self) -> None:
        controlled_slices = await self._acquire_ballot(Step.PREPARE)
        ids = self._source_id, self._target.deployment_id
        await self._run_steps(complete_migration(self._ballot, *ids, controlled_slices))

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
        await client.run_command(
            ballot.announce_version(client.version, client.start_states, check_command)
        )
        await client.run_command(ballot.read_states())
        # The step is checked again under the ballot. A refusal here disturbs no other command.
        check_command()
        await self._check_removals(step, slices)
        added_routers = self._store_added_routers(inventory)
        if step is Step.FINISH and self._added_sites:  # Their routers have started by now.
            ballot = self._ballot = Ballot(self._all_slices)
            await client.run_command(ballot.read_states())
        if not client.catalog.get_directory(target_id).exists():
            write_deployment(self._target, client.catalog.get_directory(target_id))
        controllers = await client.fetch_controller_states()
        running_nodes = {*controllers, *(NodeId(Role.ROUTER, site) for site in ballot.states)}
        routers = (NodeId(Role.ROUTER, site) for site in range(len(self._common_slices)))
        self.skipped_nodes = sorted({*client.list_controllers(), *routers} - running_nodes)
        await asyncio.gather(*(self._send_files(node, added_routers) for node in running_nodes))
        await client.run_command(ballot.acquire(client.version, target_id, client.start_states))
        if target_id not in list_loaded_ids(ballot.states):
            topologies = self._source.topology, self._target.network.topology
            await client.run_command(
                end_inherited_drains(ballot.states, *topologies, client.version)
            )
        return sorted({node.index for node in controllers.keys() - self.skipped_nodes})

    def _store_added_routers(self, inventory: Inventory | None) -> Inventory | None:
        """Copy the added routers' entries to the cluster's inventory, and return them."""
        entries, target_id = {}, self._target.deployment_id
        for site in self._added_sites:
            node = NodeId(Role.ROUTER, site)
            known_entry = self._client.inventory.entries.get(str(node))
            if inventory:
                entry = entries[str(node)] = inventory.get_entry(node)
                is_committed = (
                    self._ballot.selections[self._all_slices[site]].active_id == target_id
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

    async def _send_files(self, node: NodeId, added_routers: Inventory | None) -> None:
        """A controller that cannot store them counts as one that is down."""
        try:
            await self._client.send_deployment(node, self._target.deployment_id, added_routers)
            if node.role is Role.CONTROLLER or node.index not in self._added_sites:
                await self._client.send_deployment(node, self._source_id)
        except (InputError, RunError) as error:
            if node.role is Role.ROUTER:
                raise
            logger.warning("%s", error)
            self.skipped_nodes.append(node)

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
        removed_sites = range(target.site_count, source.site_count)
        if states := await self._client.run_command(read_states(removed_sites)):
            raise InputError(
                f"router-{min(states)} is not in deployment {self._target.deployment_id}; "
                "stop it first"
            )

    async def _write_selections(self) -> None:
        """A replacement machine starts from a copy of this directory.

        The records are read again, since a later command may have taken over.
        """
        states = await self._client.run_command(read_states(self._ballot.states.keys()))
        all_states = *states.values(), *self._ballot.states.values()
        intent = Intent.from_records(record for state in all_states for record in state.records)
        for site, slice_index in enumerate(self._all_slices):
            node = NodeId(Role.ROUTER, site)
            self._client.catalog.write_selection(node, intent.selections[slice_index])

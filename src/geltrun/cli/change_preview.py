"""``--dry-run``, ``--force`` and the predicted loss of the commands that can remove capacity."""

import argparse
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass, replace

from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError, RunError
from geltrun.model.messages import RouterState
from geltrun.ops.operations.client import OperatorClient, create_version
from geltrun.ops.operations.commands import Proposal, States, collect_intent, format_routers
from geltrun.ops.operations.drain import PendingChange, add_name_checksums
from geltrun.ops.operations.guard import Change, Guard
from geltrun.ops.operations.impact import (
    Headend,
    Reaction,
    build_models,
    estimate_frozen_headend,
    get_largest_network,
)
from geltrun.ops.operations.migrate import find_migrated_sites, list_loaded_ids
from geltrun.storage.deployment import read_deployment

# Two commands on one link share its proposal, and either can withdraw it while the other computes
# a prediction. So a command that has had to repeat its check also writes its proposals again.
MAX_PROPOSAL_COUNT = 3
REACTION_WARNINGS = {
    Reaction.FROZEN_PLAN: "Slice {} is frozen: {} routers keep their paths, "
    "including those through a drained site.",
    Reaction.SAFE_PLAN: "Slice {} has no controller that plans for {} routers. "
    "They follow the change only on their safe plans.",
}


@dataclass(eq=False)
class Preview:
    """Call ``review_change``, and then apply the change inside ``exclude_conflicts``."""

    client: OperatorClient
    guard: Guard  # of the last check

    def review_change(self, arguments: argparse.Namespace) -> bool:
        """Return whether to apply the change. Raise ``InputError`` if it is refused.

        This writes no proposal, so a change that it refuses blocks no other command.
        """
        if arguments.dry_run or not arguments.force:
            self.print_prediction()
        if not arguments.force:
            with _suggest_force():
                self.guard.check_change()
        return not arguments.dry_run

    @asynccontextmanager
    async def exclude_conflicts(self, is_forced: bool) -> AsyncIterator[None]:
        """Hold the change's proposals, and check the state that is read after their write."""
        client, guard = self.client, self.guard
        states, proposal = guard.states, Proposal(guard.change.proposals)
        copy_count = guard.majority_count if guard.change.is_reduction and not is_forced else 0
        try:
            for _ in range(MAX_PROPOSAL_COUNT):
                command = proposal.write_records(states, create_version(), copy_count)
                states = await client.run_command(command)
                if is_forced or not await self._check_states(states):
                    break
            yield
        finally:
            # A proposal that stays set only makes later commands refuse more, until an undrain.
            with suppress(InputError, RunError):
                await client.run_command(proposal.withdraw_records(states))

    async def repeat_check(self) -> None:
        """The state can change during a prediction too, so it is read again after one."""
        for _ in range(MAX_PROPOSAL_COUNT * self.guard.change.is_reduction):
            if not await self._check_states(await self.client.fetch_quorum()):
                break

    async def _check_states(self, states: States) -> bool:
        """Check the change again if its inputs differ in ``states``. Return whether they do."""
        checked, deployments = self.guard, (each.deployment for each in self.guard.models.values())
        self.guard = await _fetch_guard(self.client, checked.change, states, deployments)
        if has_changed := self.guard.inputs != checked.inputs:
            with _suggest_force():
                self.guard.check_change()
        return has_changed

    def print_prediction(self) -> None:
        network, headends = self.guard.model.deployment.network, self.guard.headends
        for index in range(network.slice_count):
            sites = network.find_slice_sites(index)
            counts = Counter(headends[site].reaction for site in sites if site in headends)
            for reaction, warning in REACTION_WARNINGS.items():
                if counts[reaction]:
                    print(warning.format(index, f"{counts[reaction]} of its {len(sites)}"))
        silent_sites, forwarding_sites = self.guard.silent_sites, set(self.guard.model.headends)
        for silent_group, text in (
            (silent_sites - forwarding_sites, "is not counted"),
            (silent_sites & forwarding_sites, "is taken from the deployment's forecast"),
        ):
            if silent_group:
                print(f"No response from {format_routers(silent_group)}, whose traffic {text}.")
        print(f"Predicted loss: {self.guard.predict_loss()}.", flush=True)


async def fetch_preview(client: OperatorClient, change: Change, states: States) -> Preview:
    """``states`` is the result of ``client.fetch_quorum``."""
    return Preview(client, await _fetch_guard(client, change, states, change.migration or ()))


async def check_freeze(
    client: OperatorClient, slice_index: int, pending: PendingChange, states: States
) -> None:
    """Raise ``InputError`` if other commands' changes are within the limits only without it."""

    def check_slices(frozen_slices: frozenset[int]) -> None:
        slices = {*controlled_slices, slice_index}  # A commit restarts the controller.
        models = build_models(deployments, client.settings, routers, slices, frozen_slices)
        with _suggest_force():
            Guard(Change(), client.start_states, states, models).check_pending_change(pending)

    deployments, routers, controlled_slices = await _fetch_inputs(client, states, ())
    other_slices = collect_intent(states).frozen_slices - {slice_index}
    try:
        check_slices(other_slices | {slice_index})
    except InputError:
        try:
            check_slices(other_slices)
        except InputError:
            return
        raise


async def _fetch_inputs(
    client: OperatorClient, states: States, known_deployments: Iterable[Deployment]
) -> tuple[dict[str, Deployment], list[RouterState], set[int]]:
    """Return the deployments by ID, the routers' states, and the slices with a controller."""
    controlled_slices = {node.index for node in await client.fetch_controller_states()}
    routers = await client.fetch_router_states(states.keys())
    deployments = {each.deployment_id: each for each in known_deployments}
    loaded_ids = {*list_loaded_ids(client.start_states), *list_loaded_ids(states)}
    loaded_ids |= {router.status.deployment_id for router in routers}
    for each in loaded_ids - deployments.keys():
        deployments[each] = read_deployment(client.catalog.get_directory(each))
    return deployments, routers, controlled_slices


async def _fetch_frozen_headends(
    client: OperatorClient,
    states: States,
    deployments: dict[str, Deployment],
    routers: list[RouterState],
) -> dict[int, Headend | None]:
    """Return ``ClusterModel.frozen_headends``."""
    network = get_largest_network(deployments)
    slices = collect_intent(states).frozen_slices
    sites = {site for index in slices for site in network.find_slice_sites(index)}
    sites -= {router.status.site for router in routers}
    headends: dict[int, Headend | None] = dict.fromkeys(sites)
    for node, state in (await client.fetch_controller_states()).items() if sites else ():
        if state.is_frozen and (deployment := deployments.get(state.deployment_id)):
            for site, routing in (await client.fetch_frozen_routings(node, sites)).items():
                headends[site] = estimate_frozen_headend(deployment, site, routing, network)
    return headends


async def _fetch_guard(
    client: OperatorClient, change: Change, states: States, known_deployments: Iterable[Deployment]
) -> Guard:
    deployments, routers, controlled_slices = await _fetch_inputs(client, states, known_deployments)
    frozen_headends = await _fetch_frozen_headends(client, states, deployments, routers)
    models = build_models(deployments, client.settings, routers, controlled_slices)
    models = {name: each.add_frozen_headends(frozen_headends) for name, each in models.items()}
    if change.migration:
        topologies = (each.network.topology for each in change.migration)
        states = add_name_checksums(states, client.catalog, *topologies)
        change = replace(change, migrated_sites=find_migrated_sites(states, *change.migration))
    return Guard(change, client.start_states, states, models)


@contextmanager
def _suggest_force() -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise InputError(f"{error}; pass --force to do it anyway") from error

"""``--dry-run``, ``--force`` and the predicted loss of the commands that can remove capacity."""

import argparse
from collections import Counter
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import cached_property

from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import States, format_routers
from geltrun.ops.operations.drain import propose_removal
from geltrun.ops.operations.impact import ClusterModel, Loss, Reaction, check_connectivity

REACTION_WARNINGS = {
    Reaction.FROZEN_PLAN: "Slice {} is frozen: {} routers keep their paths, "
    "including those through a drained site.",
    Reaction.SAFE_PLAN: "Slice {} has no controller that plans for {} routers. "
    "They follow the change only on their safe plans.",
}


async def fetch_model(
    client: OperatorClient, states: States, deployment: Deployment
) -> ClusterModel:
    network = deployment.network
    controlled_slices = {node.index for node in await client.fetch_controller_states()}
    routers = await client.fetch_router_states(states.keys() & range(network.topology.site_count))
    return ClusterModel.from_states(deployment, client.settings, routers, controlled_slices)


@dataclass(frozen=True, eq=False)
class Preview:
    before: ClusterModel
    after: ClusterModel

    @cached_property
    def loss(self) -> Loss:
        return Loss.from_models(self.before, self.after)

    def review_change(self, arguments: argparse.Namespace) -> bool:
        """Return whether to apply the change. Raise ``InputError`` if it is refused."""
        if arguments.dry_run or not arguments.force:
            self.print_prediction()
        if not arguments.force:
            self._check_change()
        return not arguments.dry_run

    @asynccontextmanager
    async def exclude_conflicts(
        self,
        client: OperatorClient,
        states: States,
        links: Collection[int],
        sites: Collection[int],
        is_forced: bool,
    ) -> AsyncIterator[None]:
        """Repeat the checks with the links and sites that concurrent commands are removing."""
        topology, link_state = self.before.deployment.network.topology, self.before.link_state
        async with propose_removal(client, states, links, sites) as (other_links, other_sites):
            other_links &= set(range(topology.link_count)) - link_state.drained_links
            other_sites &= set(range(topology.site_count)) - link_state.drained_sites
            try:
                if (other_links or other_sites) and not is_forced:
                    before = self.before.add_drains(other_links, other_sites)
                    Preview(before, self.after.add_drains(other_links, other_sites))._check_change()
            except InputError as error:
                names = [f"link {topology.get_link_name(link)}" for link in sorted(other_links)]
                names += [f"site {topology.site_names[site]!r}" for site in sorted(other_sites)]
                raise InputError(
                    f"another command is removing {', '.join(names)} (if it was killed, `geltrun "
                    f"undrain` withdraws that); together with it, {error}"
                ) from error
            yield

    def print_prediction(self) -> None:
        network, headends = self.before.deployment.network, self.before.headends
        for index in range(network.slice_count):
            sites = network.find_slice_sites(index)
            counts = Counter(headends[site].reaction for site in sites if site in headends)
            for reaction, warning in REACTION_WARNINGS.items():
                if counts[reaction]:
                    print(warning.format(index, f"{counts[reaction]} of its {len(sites)}"))
        if silent_sites := range(network.topology.site_count) - headends.keys():
            print(f"No response from {format_routers(silent_sites)}, whose traffic is not counted.")
        print(f"Predicted loss: {self.loss}.", flush=True)

    def _check_change(self) -> None:
        try:
            check_connectivity(self.before, self.after)
            self.loss.check_limits()
        except InputError as error:
            raise InputError(f"{error}; pass --force to do it anyway") from error

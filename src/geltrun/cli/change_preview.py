"""``--dry-run``, ``--force`` and the predicted loss of the commands that can remove capacity."""

import argparse
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager
from dataclasses import dataclass

from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import States
from geltrun.ops.operations.drain import propose_removal
from geltrun.ops.operations.impact import Conditions, check_connectivity, format_loss


def add_preview_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dry-run", action="store_true", help="only print the predicted loss")
    parser.add_argument("--force", action="store_true", help="proceed even if a site is cut off")


@dataclass(frozen=True, eq=False)
class Preview:
    source: Deployment
    target: Deployment
    before: Conditions
    after: Conditions
    share_mode: ShareMode

    @classmethod
    async def fetch(
        cls,
        client: OperatorClient,
        states: States,
        source: Deployment,
        target: Deployment,
        drained_links: Collection[int] = (),
        drained_sites: Collection[int] = (),
    ) -> "Preview":
        topology = source.network.topology
        sites = [site for site in states if site < topology.site_count]
        before = Conditions.from_states(topology, await client.fetch_router_states(sites))
        after = before.add_drains(drained_links, drained_sites)
        is_dynamic = all(state.share_mode is ShareMode.DYNAMIC for state in states.values())
        mode = ShareMode.DYNAMIC if is_dynamic else ShareMode.STATIC
        return cls(source, target, before, after, mode)

    def review_change(self, arguments: argparse.Namespace) -> bool:
        """Return whether to apply the change. Raise ``InputError`` if it is refused."""
        if arguments.dry_run:
            self.print_loss()
        if not arguments.force:
            self._check_connectivity()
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
        """Refuse to remove ``links`` and ``sites`` if that and another command cut off a site."""
        topology = self.source.network.topology
        async with propose_removal(client, states, links, sites) as (other_links, other_sites):
            other_links &= set(range(topology.link_count)) - self.before.unusable_links
            other_sites &= set(range(topology.site_count)) - self.before.drained_sites
            try:
                if (other_links or other_sites) and not is_forced:
                    self._check_connectivity(other_links, other_sites)
            except InputError as error:
                names = [f"link {topology.get_link_name(link)}" for link in sorted(other_links)]
                names += [f"site {topology.site_names[site]!r}" for site in sorted(other_sites)]
                raise InputError(
                    f"another command is removing {', '.join(names)} (if it was killed, `geltrun "
                    f"undrain` withdraws that); together with it, {error}"
                ) from error
            yield

    def print_loss(self) -> None:
        before_gbps = self.before.predict_delivered_gbps(self.source, self.share_mode)
        after_gbps = self.after.predict_delivered_gbps(self.target, self.share_mode)
        print(format_loss(self.before.demands.rate_gbps.sum(), before_gbps, after_gbps), flush=True)

    def _check_connectivity(self, links: Collection[int] = (), sites: Collection[int] = ()) -> None:
        """``links`` and ``sites`` count as drained, both before and after the change."""
        source, target = self.source.network.topology, self.target.network.topology
        check_connectivity(
            source.site_names,
            self.before.add_drains(links, sites).find_connected_pairs(source),
            self.after.add_drains(links, sites).find_connected_pairs(target),
        )

"""Move traffic off links or a site, or let it return."""

import asyncio
import time
from collections.abc import Collection

from geltrun.model.errors import InputError, RunError
from geltrun.model.messages import Drain
from geltrun.model.topology import Topology
from geltrun.ops.operations.client import OperatorClient

POLL_INTERVAL_S = 0.2


async def set_drain(
    client: OperatorClient,
    topology: Topology,
    links: Collection[int],
    sites: Collection[int],
    is_drained: bool,
) -> None:
    """Record the drain at each site, and at both ends of each link."""
    site_links: dict[int, set[int]] = {site: set() for site in sites}
    for link in links:
        if link >= topology.link_count:
            raise InputError(f"link is {link}; expected 0 to {topology.link_count - 1}")
        for end in (topology.link_source[link], topology.link_target[link]):
            site_links.setdefault(int(end), set()).add(link)
    calls = [
        client.set_drain(site, Drain(frozenset(own_links), site in sites, is_drained))
        for site, own_links in site_links.items()
    ]
    await asyncio.gather(*calls)


async def wait_until_drained(
    client: OperatorClient, topology: Topology, links: Collection[int], sites: Collection[int]
) -> None:
    """Return once every headend avoids ``links`` and has no path through ``sites``."""
    deadline_s = time.monotonic() + client.timeout_s
    pending_sites = set(range(topology.site_count))
    while True:
        for site, state in (await client.fetch_states(pending_sites)).items():
            if state.avoided_links.issuperset(links) and state.transit_sites.isdisjoint(sites):
                pending_sites.remove(site)
        if not pending_sites:
            return
        if time.monotonic() > deadline_s:
            raise RunError(
                f"the drain is recorded, but after {client.timeout_s:g} s {len(pending_sites)} "
                f"routers, such as {topology.site_names[min(pending_sites)]!r}, have not rerouted: "
                "they or their controller are down, their slice is frozen, or no other path exists"
            )
        await asyncio.sleep(POLL_INTERVAL_S)

"""The identifiers of sites, routers, arcs and policies in gNMI and BGP (RFC 9256, section 2.1)."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from ipaddress import IPv4Address

import numpy as np

from geltrun.model.arrays import IntArray
from geltrun.model.topology import Topology

POLICY_COLORS = (200, 100, 50)  # by TrafficClass; a policy without a class has the default's
MAX_COLOR = 2**32 - 1
MIN_LABEL, MAX_LABEL = 16, 2**20 - 1  # RFC 3032 reserves the lower ones
NO_LABEL = 0  # of an arc that was added after the operator listed the SIDs
# A derived adjacency SID is this MPLS label plus the arc's index. The range lies above the
# customary SRGB, and ends below MAX_LABEL at MAX_LINK_COUNT.
FIRST_ADJACENCY_LABEL = 100_000
_FIRST_SITE_ADDRESS = IPv4Address("10.0.0.1")
_FIRST_ROUTER_ADDRESS = IPv4Address("10.128.0.1")


@dataclass(frozen=True, eq=False)
class Identifiers:
    """A field that is None is derived from the indexes."""

    colors: tuple[int, ...] = POLICY_COLORS
    addresses: tuple[IPv4Address, ...] | None = None  # [site]
    arc_label: IntArray | None = None  # [arc], int64
    # By (headend, endpoint, class).
    binding_sids: Mapping[tuple[int, int, int], int] = field(default_factory=dict)
    router_addresses: tuple[IPv4Address, ...] | None = None  # [router]; None for its site's

    def get_address(self, site: int) -> IPv4Address:
        """Return the site's address as a policy endpoint. All of its routers share it (anycast).

        A site that ``addresses`` lacks gets one in 0.0.0.0/8, which no router has.
        """
        if self.addresses is None:
            return _FIRST_SITE_ADDRESS + site
        return self.addresses[site] if site < len(self.addresses) else IPv4Address(site)

    def get_router_address(self, router: int) -> IPv4Address:
        """Return the router's BGP identifier; one in 0.0.0.0/8 for a router that has none."""
        if (addresses := self.router_addresses) is None:
            return self.get_address(router)
        return addresses[router] if router < len(addresses) else IPv4Address(router)

    def get_labels(self, arc: IntArray) -> IntArray:
        if self.arc_label is None:
            return FIRST_ADJACENCY_LABEL + arc.astype(np.int64)
        return self.arc_label[arc]


DERIVED_IDENTIFIERS = Identifiers()


def derive_identifiers(topology: Topology, first_topology: Topology) -> Identifiers:
    """No migration from ``first_topology`` changes the address of a router.

    If that has no routers.csv, a router with the index of its site keeps the site's address.
    """
    if not topology.has_routers:
        return DERIVED_IDENTIFIERS
    addresses = (
        _FIRST_SITE_ADDRESS + site
        if router == site and not first_topology.has_routers
        else _FIRST_ROUTER_ADDRESS + router
        for router, site in enumerate(topology.router_site.tolist())
    )
    return Identifiers(router_addresses=tuple(addresses))

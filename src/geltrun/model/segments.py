"""The identifiers of sites, arcs and policies in gNMI and BGP (RFC 9256, section 2.1)."""

from functools import cache
from ipaddress import IPv4Address

POLICY_COLORS = (200, 100, 50)  # by TrafficClass; a policy without a class has the default's
# An arc's adjacency SID is this MPLS label plus its index. The range lies above the reserved labels
# and the customary SRGB, and ends below 2**20 at MAX_LINK_COUNT.
FIRST_ADJACENCY_LABEL = 100_000
_FIRST_SITE_ADDRESS = IPv4Address("10.0.0.1")


@cache
def compute_site_address(site: int) -> IPv4Address:
    """Return the site's address as a policy endpoint, which is also its BGP identifier."""
    return _FIRST_SITE_ADDRESS + site

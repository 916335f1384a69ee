"""What the events ``share_outage`` and ``share_rogue`` do to a router's share messages."""

from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from geltrun.model.deployment import Network
from geltrun.model.scenario import FaultKind
from geltrun.model.shares import RelayUpdate, ShareMessage, SliceClaims

ROGUE_CLAIM = 10.0  # of each arc's capacity


def apply_share_faults(
    message: ShareMessage, router: int, faults: Collection[str], network: Network
) -> ShareMessage | None:
    """Return what becomes of a message to or from ``router``, whose slice has ``faults``."""
    if FaultKind.SHARE_OUTAGE in faults:
        return None
    if FaultKind.SHARE_ROGUE not in faults or message.sender != router:
        return message
    if isinstance(message, SliceClaims):
        bid_root = message.bid_root.copy()
        bid_root[:1] = bid_root[-1:] = np.sqrt(ROGUE_CLAIM)
        return replace(message, bid_root=bid_root)
    if isinstance(message, RelayUpdate) and message.claim is not None:
        claim = message.claim.copy()
        claim[0, network.router_slice[router]] = ROGUE_CLAIM
        return replace(message, claim=claim)
    return message

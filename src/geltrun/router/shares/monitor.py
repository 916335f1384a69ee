"""Log a headend's share mode and missing grants, for the metrics and the loss breakdown."""

import numpy as np

from geltrun.model.arrays import resize_with_zeros
from geltrun.model.events import EventSink, GrantsChanged
from geltrun.model.shares import ShareMode, decode_granted_share
from geltrun.router.migration import build_forwarding_config
from geltrun.router.shares.agent import ShareConditions
from geltrun.router.shares.grants import quantize_shares
from geltrun.router.shares.view import build_view
from geltrun.te.shares.settings import FLOOR_FRACTION


class GrantMonitor:
    def __init__(self, log: EventSink) -> None:
        self._log = log
        self._inputs: tuple[ShareConditions, bytes] | None = None
        self._logged_state: tuple[ShareMode, int] | None = None

    def log_changes(self, conditions: ShareConditions, granted_units: bytes, now_s: float) -> None:
        if (conditions, granted_units) == self._inputs:
            return
        self._inputs = conditions, granted_units
        state = conditions.mode, _count_ungranted_arcs(conditions, granted_units)
        if state != self._logged_state:
            self._logged_state = state
            self._log(GrantsChanged(now_s, *state))


def _count_ungranted_arcs(conditions: ShareConditions, granted_units: bytes) -> int:
    """An owner grants at least the floor, so a share of 0 with a positive floor is no grant."""
    config = conditions.config
    is_ungranted = decode_granted_share(granted_units, len(config.share)) == 0
    is_ungranted &= quantize_shares(FLOOR_FRACTION * config.share) > 0
    if not granted_units or not is_ungranted.any():
        return 0
    view = build_view(build_forwarding_config(config).network, conditions.link_state)
    is_reachable = view.find_reachable_sites(config.site)[view.network.topology.arc_tail]
    usable_gbps = resize_with_zeros(view.capacity_gbps * is_reachable, len(config.share))
    return int(np.count_nonzero(usable_gbps[is_ungranted]))

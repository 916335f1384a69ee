"""The members and the peer relays of one relay process, for ``router_memory``."""

import asyncio
import time
from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.deployment import Network
from geltrun.model.shares import (
    RECORD_TIME_COUNT,
    MemberReport,
    PackedArray,
    Records,
    RelayReport,
    ShareMessage,
    SliceClaims,
    quantize_shares,
)
from geltrun.node.context import NodeContext
from geltrun.protocols.rpc.share_streams import ShareTransport
from geltrun.router.shares.records import OwnerSet, RecordChecksum
from geltrun.router.shares.view import sort_relay_candidates

REPORT_INTERVAL_S = 0.25
LEASE_S = 30.0


def list_relays(network: Network) -> list[int]:
    sites = sort_relay_candidates(network)
    return sites[np.unique(network.router_slice[sites], return_index=True)[1]].tolist()


class RelayPeer:
    """Reports random grants and rates. A peer relay returns a permutation of the claims."""

    def __init__(
        self, context: NodeContext, network: Network, relay_site: int, class_count: int
    ) -> None:
        self._site, self._relay_router = context.node.index, relay_site
        self._network = network
        self._class_count = class_count
        self._generator = np.random.default_rng(self._site)
        self.service = ShareTransport(context, lambda: network)
        self.service.receive_message = self._receive_message
        self.bid_count = 0

    async def run_forever(self) -> None:
        async with self.service.tasks:
            while True:
                report = self._build_report(time.time())
                self.service.send_message(self._relay_router, report)
                await asyncio.sleep(REPORT_INTERVAL_S)

    def _receive_message(self, message: ShareMessage) -> None:
        if isinstance(message, SliceClaims):
            self.bid_count += bool(message.bid_root.size)
            class_count, _, site_count = message.rate_root.shape
            member_count = len(
                self._network.find_slice_routers(self._network.router_slice[self._site])
            )
            rate_root = self._generator.uniform(0, 2, (class_count, member_count, site_count))
            bid_root = np.roll(message.bid_root, self._site, axis=1)
            claims = SliceClaims(self._site, time.time(), np.float16(rate_root), bid_root, 0.0)
            self.service.send_message(self._relay_router, claims)

    def _build_report(self, now_s: float) -> MemberReport | RelayReport:
        network, site_count = self._network, self._network.topology.site_count
        own_slice, relay_slice = network.router_slice[[self._site, self._relay_router]]
        if own_slice != relay_slice:
            grants = self._draw_records(network.router_slice == own_slice, [relay_slice], now_s)
            records = self._draw_records(network.router_slice == relay_slice, [own_slice], now_s)
            return RelayReport(self._site, now_s, grants, records, is_urgent=True)
        is_owner = np.arange(network.topology.router_count) == self._site
        grants = self._draw_records(is_owner, range(network.slice_count), now_s)
        rate_gbps = self._generator.uniform(0, 5, (self._class_count, site_count))
        acknowledged_s = PackedArray.from_array(grants.time_s[1:3, 0].repeat(len(is_owner), axis=1))
        return MemberReport(self._site, now_s, rate_gbps, grants, acknowledged_s, True)

    def _draw_records(self, is_owner: BoolArray, slices: Sequence[int], now_s: float) -> Records:
        owners = OwnerSet.from_routers(self._network.topology, np.flatnonzero(is_owner))
        share = self._generator.random((len(slices), len(owners.arcs))) / self._network.slice_count
        time_s = np.full((RECORD_TIME_COUNT, len(slices), len(owners.sites)), now_s)
        time_s[2] += LEASE_S
        return RecordChecksum(owners, np.array(slices)).build_records(
            time_s, quantize_shares(share)
        )

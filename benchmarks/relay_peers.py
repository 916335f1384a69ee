"""The members and the peer relays of one relay process, for ``router_memory``."""

import asyncio
import math
import time

import msgspec
import numpy as np

from geltrun.model.deployment import Network
from geltrun.model.link_state import LinkState
from geltrun.model.shares import Grants, MemberReport, RelayReport, ShareMessage, SliceClaims
from geltrun.node.context import NodeContext
from geltrun.protocols.rpc.share_streams import ShareSender, ShareService
from geltrun.router.shares.grants import quantize_shares
from geltrun.router.shares.view import build_view

REPORT_INTERVAL_S = 0.25


def list_relays(network: Network) -> list[int]:
    view = build_view(network, LinkState())
    return [view.find_relay_candidates(0, index)[0] for index in range(network.slice_count)]


class RelayPeer:
    """Reports random grants and rates. A peer relay returns a permutation of the claims."""

    def __init__(
        self, context: NodeContext, network: Network, relay_site: int, class_count: int
    ) -> None:
        self._site, self._relay_site = context.node.index, relay_site
        self._network = network
        self._class_count = class_count
        self._generator = np.random.default_rng(self._site)
        self._sender = ShareSender(context)
        self._causal_context = b""
        self.service = ShareService(context, lambda: network, self._receive_message)
        self.round_index = 0

    async def run_forever(self) -> None:
        async with self._sender.tasks:
            while True:
                report = self._build_report(time.time())
                self._sender.send_message(self._relay_site, report, self._causal_context)
                await asyncio.sleep(REPORT_INTERVAL_S)

    def _receive_message(self, message: ShareMessage, causal_context: bytes) -> None:
        self._causal_context = causal_context or self._causal_context
        if isinstance(message, SliceClaims):
            self.round_index = message.round_index
            claim_root = np.roll(message.claim_root, self._site, axis=1)
            claims = msgspec.structs.replace(message, sender=self._site, claim_root=claim_root)
            self._sender.send_message(self._relay_site, claims, b"")

    def _build_report(self, now_s: float) -> MemberReport | RelayReport:
        network, topology = self._network, self._network.topology
        is_member = network.site_slice[self._site] == network.site_slice[self._relay_site]
        owner = np.array([self._site], np.int32)
        if not is_member:
            owner = np.array(network.find_slice_sites(network.site_slice[self._site]), np.int32)
        arc = np.flatnonzero(np.isin(topology.arc_tail, owner)).astype(np.int32)
        shape = network.slice_count if is_member else 1, len(arc)
        units = quantize_shares(self._generator.random(shape) / network.slice_count)
        grants = Grants(owner, np.full(len(owner), now_s), np.full(len(owner), now_s), arc, units)
        acknowledged_at_s = np.full(topology.site_count, now_s)
        if not is_member:
            return RelayReport(self._site, now_s, grants, acknowledged_at_s, -math.inf)
        rate_gbps = self._generator.uniform(0, 5, (self._class_count, topology.site_count))
        return MemberReport(self._site, now_s, rate_gbps, grants, acknowledged_at_s, -math.inf)

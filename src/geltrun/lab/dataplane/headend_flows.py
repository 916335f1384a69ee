"""A headend's own flows in the fluid data plane: their generation and their lease. No I/O."""

import math

import numpy as np

from geltrun.lab.dataplane.pacing import StepPacer
from geltrun.lab.dataplane.renewals import ROUND_MARGIN_S, RenewalTree, compute_round_time
from geltrun.model.arrays import FloatArray, IntArray, compute_row_lengths
from geltrun.model.classes import TrafficClass
from geltrun.model.flows import FLOW_HEADER, NO_FLOWS, Flows
from geltrun.model.limits import MAX_TIME_S
from geltrun.model.plan import NO_POLICIES, PolicyTable


class HeadendFlows:
    def __init__(self, router: int, pacer: StepPacer, renewals: RenewalTree, now_s: float) -> None:
        self.router, self._pacer, self._renewals = router, pacer, renewals
        # Starting from the clock keeps generations increasing across restarts and lost disks.
        self.generation = max(int(now_s * 1e6), 0)
        self.policies, self._path_flow_gbps = NO_POLICIES, NO_FLOWS.rate_gbps
        self._is_unsent = False
        self._resends_flows = True  # to renew their lease, instead of using the tree
        self._expires_at_s = math.inf
        self.promised_until_s = -math.inf  # the lease of this generation, as others have been told
        self._sent_until_s = math.inf  # likewise, of the flows that they hold
        self.renew_at_s = math.inf

    def set_flows(self, policies: PolicyTable, flow_gbps: FloatArray) -> bool:
        """Take the rate of each path, and return whether any flow has changed."""
        is_same = policies.paths is self.policies.paths
        is_same = is_same and flow_gbps.tobytes() == self._path_flow_gbps.tobytes()
        is_same = is_same and policies.traffic_class is self.policies.traffic_class
        self.policies, self._path_flow_gbps = policies, flow_gbps
        return not is_same

    def start_generation(self, min_generation: int, now_s: float) -> None:
        self.generation = max(self.generation, min_generation) + 1
        self.promised_until_s = -math.inf
        self._request_sending(now_s)

    def set_expiry(self, expires_at_s: float, now_s: float) -> None:
        """Unless a generation has just started, it must be at least ``promised_until_s``."""
        self._expires_at_s, promised_until_s = expires_at_s, self.promised_until_s
        if self._is_unsent or not -math.inf < promised_until_s < min(expires_at_s, MAX_TIME_S):
            return
        # A renewal waits for a change of the flows, as long as it can.
        if self._resends_flows:
            renew_at_s = max(promised_until_s - self._pacer.renewal_margin_s, now_s)
        else:
            renew_at_s = compute_round_time(promised_until_s, now_s)
        self.renew_at_s = min(self.renew_at_s, renew_at_s)

    def renew_lease(self, now_s: float) -> None:
        """Call it at ``renew_at_s``."""
        if self._resends_flows:
            self._request_sending(now_s)
        else:
            self._renewals.renew_lease(self.generation, self._expires_at_s, now_s)
            self._sent_until_s = self.promised_until_s = self._expires_at_s
            self.renew_at_s = math.inf

    def take_flows(self, transit_headend: IntArray, router_count: int) -> Flows | None:
        """Return the flows, if a step must send them.

        A round of the tree costs a message per router, which the headends share. Resending costs
        each of them one per arc. In short cycles, it is also faster.
        """
        if not self._is_unsent:
            return None
        self._is_unsent = False
        self._sent_until_s = self.promised_until_s = self._expires_at_s
        flows = self._build_flows()
        arc_count = np.count_nonzero(np.bincount(flows.segment))
        headend_count = np.count_nonzero(np.bincount(transit_headend)) or 1
        self._resends_flows = (
            int(arc_count * headend_count) < router_count - 1
            or self._pacer.renewal_margin_s < ROUND_MARGIN_S
        )
        return flows

    def _request_sending(self, now_s: float) -> None:
        self._is_unsent, self.renew_at_s = True, math.inf
        self._pacer.limit_backoff(self._sent_until_s, now_s)

    def _build_flows(self) -> Flows:
        has_flow = self._path_flow_gbps > 0
        paths = self.policies.paths
        segment_count = compute_row_lengths(paths.path_offset)
        header = np.zeros(np.count_nonzero(has_flow), FLOW_HEADER)
        header["generation"], header["headend"] = self.generation, self.router
        header["expires_at_s"], header["segment_count"] = (
            self._expires_at_s,
            segment_count[has_flow],
        )
        if self.policies.has_classes:
            path_class = self.policies.policy_class.take(paths.path_demand[has_flow])
            header["class_offset"] = path_class - TrafficClass.DEFAULT
        segment = paths.arc[has_flow.repeat(segment_count)]
        return Flows(header, self._path_flow_gbps[has_flow], segment)

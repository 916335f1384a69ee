"""The values that a router's agent and the driver of its device exchange."""

import math
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.ingress import IngressState
from geltrun.model.limits import MAX_PATHS_PER_POLICY
from geltrun.model.messages import RouterState, RouterStatus
from geltrun.model.plan import WEIGHT_TOTAL, Allowance, PolicyTable


@dataclass(frozen=True)
class DeviceLimits:
    """What a device can represent. Every ``DesiredState`` satisfies them."""

    max_segment_depth: int | None = None  # arcs per path; None for no limit
    max_paths_per_policy: int = MAX_PATHS_PER_POLICY  # of those that have a weight
    # The weights of a policy that admits traffic sum to exactly this. None for any uint32 weights.
    bucket_count: int | None = None
    min_rate_gbps: float = 0.0  # a rate limit is 0, or at least this
    # Policies are replaced this long before their plan or a loan expires. It must cover two calls
    # of ``apply_state``, and the resolution of the device's timer.
    expiry_lead_s: float = 2.0

    def __post_init__(self) -> None:
        for name in "max_segment_depth", "max_paths_per_policy", "bucket_count":
            if (value := getattr(self, name)) is not None and not 1 <= value <= WEIGHT_TOTAL:
                raise InputError(f"the driver's {name} is {value}; expected 1 to {WEIGHT_TOTAL}")
        for name in "min_rate_gbps", "expiry_lead_s":
            if not 0 <= (value := getattr(self, name)) < math.inf:
                raise InputError(f"the driver's {name} is {value}; expected finite and at least 0")

    def check_config(self, config: RouterConfig) -> None:
        """Raise ``InputError`` if a deployment of ``config`` permits paths that are too long."""
        for each in filter(None, [config, config.other]):
            if (depth := each.network.max_segment_depth) > (self.max_segment_depth or depth):
                raise InputError(
                    f"deployment {each.deployment_id} permits paths of {depth} segments, and the "
                    f"driver at most {self.max_segment_depth}; provision with "
                    f"--max-segment-depth {self.max_segment_depth}"
                )


NO_LIMITS = DeviceLimits(expiry_lead_s=0.0)


@dataclass(frozen=True, eq=False)
class DesiredState:
    """All that a device must have. A part that has not changed is the same object as before."""

    config: RouterConfig  # in a migration, links and routers can be added, resized or removed
    # Traffic without a policy is dropped. So is that of a policy with a rate limit of 0.
    policies: PolicyTable
    # Node clock, or inf. From then on the policies admit nothing, even if the agent has stopped.
    # Transit traffic still passes.
    expires_at_s: float
    # [slice, outgoing arc]: each slice's limit, as a fraction of the members that are not blocked.
    # It includes the operator's hard ceiling.
    policer_share: FloatArray
    blocked_links: frozenset[int]  # of this router; they neither send nor accept traffic
    down_links: frozenset[int]  # anywhere in the network; the policies already avoid them
    # Announce the routes that attract the site's traffic: as usual if it is ``READY``, as a last
    # resort if it is ``UNREADY``, and not at all if it is ``DRAINED``.
    ingress_state: IngressState
    # Of this router: members that it must leave out when it divides a bundle's traffic. They keep
    # their signal and accept traffic. No bundle has all of its members here.
    drained_links: frozenset[int] = frozenset()


@dataclass(frozen=True, eq=False)
class Measurements:
    """A device's rates and uint64 counters. Outgoing arcs are in ``find_outgoing_arcs`` order."""

    offered_gbps: FloatArray  # [site] or [class, site], by endpoint, before the rate limit
    offered_byte_count: IntArray  # likewise
    admitted_byte_count: IntArray  # likewise, after the rate limit
    capacity_gbps: FloatArray  # [outgoing arc], of the live members; NaN to use the link state
    slice_load_gbps: FloatArray  # [slice, outgoing arc], before the policer
    policer_drop_gbps: FloatArray  # [slice, outgoing arc]
    sent_byte_count: IntArray  # [outgoing arc]
    dropped_byte_count: IntArray  # [outgoing arc], by the policer or for lack of capacity
    delivered_gbps: float  # traffic whose endpoint is this router; 0 if it is not measured


def build_idle_measurements(
    config: RouterConfig, blocked_links: Collection[int] | None = None
) -> Measurements:
    """Return those of a device without traffic. A driver replaces the fields that it measures.

    Without ``blocked_links`` the capacities and the loads are NaN, which means not measured.
    """
    topology = config.network.topology
    outgoing_arc = topology.find_outgoing_arcs(config.site)
    capacity_gbps, load_gbps = np.full(len(outgoing_arc), np.nan), np.nan
    if blocked_links is not None:
        capacity_gbps = topology.compute_arc_capacity(blocked_links)[outgoing_arc]
        load_gbps = 0.0
    return Measurements(
        offered_gbps=np.zeros(topology.site_count),
        offered_byte_count=np.zeros(topology.site_count, np.uint64),
        admitted_byte_count=np.zeros(topology.site_count, np.uint64),
        capacity_gbps=capacity_gbps,
        slice_load_gbps=np.full_like(config.policer_share, load_gbps),
        policer_drop_gbps=np.zeros_like(config.policer_share),
        sent_byte_count=np.zeros(len(outgoing_arc), np.uint64),
        dropped_byte_count=np.zeros(len(outgoing_arc), np.uint64),
        delivered_gbps=0.0,
    )


def build_router_state(
    config: RouterConfig,
    status: RouterStatus,
    policies: PolicyTable,
    allowance: Allowance,
    measurements: Measurements,
    now_s: float,
) -> RouterState:
    outgoing_arc = config.network.topology.find_outgoing_arcs(config.site)
    return RouterState(
        status, policies, allowance, now_s, outgoing_arc=outgoing_arc, **vars(measurements)
    )

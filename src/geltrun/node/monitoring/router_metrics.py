"""A router's metrics, computed from its state at the time of a scrape."""

import math
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from geltrun.model.classes import CLASS_NAMES
from geltrun.model.deployment import RouterConfig
from geltrun.model.messages import RouterState
from geltrun.model.plan import ForwardingKind
from geltrun.model.topology import compute_utilization
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.node.metrics import Metric, Sample, label_samples

# The thresholds of Metric.ROUTER_EXHAUSTED_SHARES.
EXHAUSTED_SHARE_USE = 0.95
UNDERUSED_UTILIZATION = 0.8


def collect_router_samples(
    config: RouterConfig, state: RouterState, is_measured: bool = True
) -> Iterator[Sample]:
    status, state = state.status, _omit_local_traffic(config, state)
    lease_states = [kind for kind in ForwardingKind if kind is not ForwardingKind.REPAIR]
    has_lease = status.kind in (ForwardingKind.PLAN, ForwardingKind.BRIDGE)
    remaining_s = max(status.safe_at_s - state.time_s, 0.0) if has_lease else 0.0
    yield Sample(Metric.ROUTER_INFO, 1, (status.deployment_id,))
    for kind in lease_states:
        yield Sample(Metric.ROUTER_LEASE_STATE, kind is status.kind, (kind.value,))
    if config.router in config.network.topology.linked_routers:
        yield Sample(Metric.ROUTER_LEASE_REMAINING_SECONDS, remaining_s)
    yield Sample(Metric.ROUTER_POLICIES, len(state.policies.endpoint))
    yield Sample(Metric.ROUTER_DATA_PLANE_READABLE, is_measured)
    yield Sample(Metric.ROUTER_DEVICE_LAG_SECONDS, state.device_lag_s)
    if not is_measured:
        return
    # The uint64 sums wrap to near 0, which Prometheus treats as a counter reset.
    yield Sample(Metric.ROUTER_OFFERED_BYTES_TOTAL, float(state.offered_byte_count.sum()))
    yield Sample(Metric.ROUTER_ADMITTED_BYTES_TOTAL, float(state.admitted_byte_count.sum()))
    if not math.isnan(byte_rate := state.delivered_gbps * BYTES_PER_GIGABIT):
        yield Sample(Metric.ROUTER_DELIVERED_BYTES_PER_SECOND, byte_rate)
    yield from _collect_link_samples(config, state)
    if state.offered_gbps.ndim == 2:
        yield from _collect_class_samples(state)


def _omit_local_traffic(config: RouterConfig, state: RouterState) -> RouterState:
    """Traffic to the router's own site has no policy, and no rate limit drops it."""
    byte_count = state.offered_byte_count.copy()
    byte_count[..., config.network.topology.router_site[config.router]] = 0
    return replace(state, offered_byte_count=byte_count)


def _collect_class_samples(state: RouterState) -> Iterator[Sample]:
    for metric, byte_count in (
        (Metric.ROUTER_CLASS_OFFERED_BYTES_TOTAL, state.offered_byte_count),
        (Metric.ROUTER_CLASS_ADMITTED_BYTES_TOTAL, state.admitted_byte_count),
    ):
        yield from label_samples(metric, zip(CLASS_NAMES, byte_count.sum(axis=1), strict=True))


def _collect_link_samples(config: RouterConfig, state: RouterState) -> Iterator[Sample]:
    topology, capacity_gbps = config.network.topology, state.capacity_gbps
    neighbours = [topology.router_names[router] for router in topology.arc_head[state.outgoing_arc]]
    load_gbps = (state.slice_load_gbps - state.policer_drop_gbps).sum(axis=0)
    utilization = compute_utilization(load_gbps, capacity_gbps)
    for metric, values in (
        (Metric.LINK_CAPACITY_BYTES_PER_SECOND, capacity_gbps * BYTES_PER_GIGABIT),
        (Metric.LINK_UTILIZATION_RATIO, utilization),
        (Metric.LINK_SENT_BYTES_TOTAL, state.sent_byte_count),
        (Metric.LINK_DROPPED_BYTES_TOTAL, state.dropped_byte_count),
    ):
        yield from label_samples(metric, zip(neighbours, values, strict=True))
    if load_gbps.size and np.isnan(load_gbps).all():  # A driver need not measure the loads.
        return
    share = config.policer_share if state.policer_share is None else state.policer_share
    ceiling = config.network.arc_ceilings.hard[state.outgoing_arc]
    budget_gbps = share * ceiling * capacity_gbps
    is_exhausted = state.slice_load_gbps > EXHAUSTED_SHARE_USE * budget_gbps
    is_exhausted &= (capacity_gbps > 0) & (utilization < UNDERUSED_UTILIZATION * ceiling)
    yield from label_samples(Metric.ROUTER_EXHAUSTED_SHARES, enumerate(is_exhausted.sum(axis=1)))

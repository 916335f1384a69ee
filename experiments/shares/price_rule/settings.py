"""The share rule's parameters. A cost or price of 1 makes a route e times less likely."""

from dataclasses import dataclass
from typing import NamedTuple

# The floor, as a fraction of the provisioned share. A slice never lends it, so the floors of idle
# slices leave up to this fraction of an arc unused. Promise 5 allows 5%.
MIN_SHARE_FRACTION = 0.03


class TrafficLoss(NamedTuple):
    """What the prices would drop of a slice's traffic, if no other promise yielded."""

    offered_gbps: float = 0.0  # to reachable sites
    lost_gbps: float = 0.0
    displaced_gbps: float = 0.0  # by its guaranteed traffic on several full arcs, less that traffic
    margin_gbps: float = 0.0  # what the margin for its readings' error would cost the others
    error_gbps: float = 0.0  # what readings that are too high can cost them


@dataclass(frozen=True)
class ShareRuleSettings:
    hop_cost: float = 3.0
    latency_cost: float = 5.0  # of a path with the mean latency between sites
    max_linear_latency: float = 3.0  # in those means; above it, an arc's cost grows with the log
    # The same for lower classes. The drop price ignores it, and so covers a chain of long detours.
    max_linear_detour_latency: float = 1.0
    # Interactive traffic must claim the arcs within its latency bound.
    interactive_latency_cost: float = 48.0
    # It also claims slower routes once its own cost this fraction of the drop price more than when
    # idle. By the price sensitivities, default traffic is dropped from them at 0.2.
    interactive_overflow: float = 0.24
    # It leaves full arcs to lower classes once the network would otherwise lose this fraction of
    # its traffic, and returns below the second. Promise 5 allows 5%.
    max_bound_loss: float = 0.03
    min_bound_loss: float = 0.02
    # Meanwhile, the guarantees of pairs on several full arcs may cost this part of the throughput.
    max_guarantee_loss: float = 0.02
    # A pair's claim falls once its routes cost this much more than when idle. On a sparse network
    # it is raised to a margin above the costliest detour or arc, which would else stay unclaimed.
    drop_price: float = 30.0
    max_drop_price: float = 120.0
    detour_margin: float = 10.0
    max_price: float = 300.0
    target_utilization: float = 0.99
    momentum: float = 0.8
    max_momentum_step: float = 1.0
    max_log_excess: float = 3.0
    # An arc's gain falls when its log excess changes sign at this size, and otherwise recovers.
    min_overshoot: float = 0.03
    gain_decrease: float = 0.5
    gain_increase: float = 1.1
    min_gain: float = 0.05
    # The marginal cost of the squared-utilization penalty on a full arc that slices share.
    link_penalty: float = 0.7
    penalty_gain: float = 0.2  # per round; at 1, arcs in series oscillate
    min_penalized_utilization: float = 0.3
    max_dominant_share: float = 0.95
    reading_error: float = 0.1  # of one pair's smoothed readings: two standard deviations
    max_reading_margin: float = 0.03  # of a contended arc, retained for that error
    # Of the network's throughput: what the lenders' margins and errors may idle, by promise 5.
    max_reading_loss: float = 0.05
    # On an arc above this price, other slices take all that a slice does not retain.
    contended_price: float = 5.0
    # By class. Traffic without classes has the last value of each.
    price_sensitivity: tuple[float, ...] = (0.1, 0.5, 1.0)
    claim_margin: tuple[float, ...] = (1.6, 1.1, 1.0)  # granted before any claim of a lower class
    max_idle_margin: float = 0.04  # of an arc, with its idle floors; below the 5% of promise 5
    # Of a slice's traffic: what it may lose to reading errors, or to others' interactive traffic.
    tolerated_loss: float = 0.015
    unclaimed_floor: float = 0.1  # of the provisioned share; lent for claims, but not as headroom
    headroom: float = 0.4  # of an arc's claims; further spare capacity follows provisioned shares


DEFAULT_SHARE_RULE = ShareRuleSettings()

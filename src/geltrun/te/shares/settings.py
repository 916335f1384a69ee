"""The share rule's parameters. Values and costs are relative to one Gbps of the lowest class."""

from dataclasses import dataclass

# The floor, as a fraction of the provisioned share. A slice never lends it, so the floors of idle
# slices leave up to this fraction of an arc unused. Promise 5 allows 5%.
MIN_SHARE_FRACTION = 0.03


@dataclass(frozen=True)
class ShareRuleSettings:
    # The objective.
    latency_cost: float = 0.05  # of a path with the mean latency between sites
    link_penalty: float = 0.1  # the marginal cost of squared utilization on a full arc
    split_penalty: float = 0.03  # the marginal cost of sending all of a demand on one path
    churn_penalty: float = 0.15  # the same for moving all of it from the last solution's paths
    class_factor: float = 6.0  # a class is worth this many times the next one
    guarantee_factor: float = 3.0  # the same for traffic that provisioned shares would carry
    tie_factor: float = 1.4  # replaces it beyond the budget; below 2, so it yields to two full arcs
    margin_value: float = 0.4  # of its class's value, for an interactive margin and for a flood
    reserve_value: float = 0.3  # below 1, so that a reserve displaces no traffic

    # The margins, and their budget.
    reading_error: float = 0.1  # of one pair's smoothed readings: two standard deviations
    tolerated_loss: float = 0.015  # of a slice's traffic; a smaller error gets no margin
    slack: float = 0.01  # of each arc; it replaces the margins if no slice has any
    scatter: float = 0.6  # of the error; so far, the higher classes keep their recent peak
    interactive_margin: tuple[float, float] = (0.15, 0.35)  # in this range, its recent peak
    budget: float = 0.047  # of the maximum throughput, if the readings are too high by their error
    expected_budget: float = 0.025  # the same if the readings are exact
    priority_budget: float = 0.015  # the part for the guarantee and the latency bound
    flood_factor: float = 3.0  # a slice floods a site above this multiple of the site's capacity

    # The division of an arc.
    unclaimed_floor: float = 0.1  # of the provisioned share; lent for claims, but not as headroom
    headroom: float = 0.4  # of an arc's claims; further spare capacity follows provisioned shares
    kept_fraction: float = 0.9  # an arc keeps its shares if each has this much of its new one


DEFAULT_SHARE_RULE = ShareRuleSettings()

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
    margin_value: float = 0.4  # of interactive traffic's, for its margin
    peak_value: float = 0.3  # of capacity for a recent peak; below 1, so it displaces no traffic

    # The margins, and their budget.
    reading_error: float = 0.1  # of one pair's smoothed readings: two standard deviations
    tolerated_loss: float = 0.015  # of a slice's traffic; a smaller error gets no margin
    interactive_margin: tuple[float, float] = (0.15, 0.35)  # in this range, its recent peak
    budget: float = 0.05  # of the maximum throughput; see ``allocation``
    margin_budget: float = 0.7  # the part that margins may take of what the readings' error leaves
    priority_budget: float = 0.4  # the same of the rest, for the guarantee and the latency bound
    bias_fraction: float = 0.8  # of the readings' error, which lasts for a cycle
    min_carried_fraction: float = 0.85  # of its reading; with less, a pair uses all of its claim
    flood_factor: float = 3.0  # a slice floods a site above this multiple of the site's capacity

    # The division of an arc.
    unclaimed_floor: float = 0.1  # of the provisioned share; lent for claims, but not as headroom
    headroom: float = 0.4  # of an arc's claims; further spare capacity follows provisioned shares


DEFAULT_SHARE_RULE = ShareRuleSettings()

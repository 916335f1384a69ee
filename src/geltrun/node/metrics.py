"""Every metric that a node exports. The labels that identify the node come from the targets file.

``python -m geltrun.node.metrics`` prints the table of docs/reference/metrics.md.
"""

from collections.abc import Callable, Iterable
from enum import Enum, unique
from typing import NamedTuple

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily


@unique
class Metric(Enum):
    """A value is the help text, then the label names. A name that ends in TOTAL is a counter."""

    CYCLE = "The current cycle on this node's clock; negative before cycle 0."
    CYCLE_SECONDS = "The wall time of one cycle."
    WALL_CLOCK_OFFSET_SECONDS = "How far the machine's wall clock is ahead of this node's clock."
    DISK_FREE_BYTES = "The space that this node may still use on the disk of its store."
    EVENTS_TOTAL = "Records appended to the event log.", "event"
    LOG_MESSAGES_TOTAL = "Lines written to the JSON log.", "level"
    CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS = "The Unix time at which the certificate in use expires."

    CONTROLLER_STANDBY = (
        "0 while this controller leads; 1 on a standby, or on a cut-off leader that has standbys."
    )
    CONTROLLER_ESTIMATED_DEMAND_BYTES_PER_SECOND = "The last estimate of all slices' traffic."
    CONTROLLER_ROLLOUT_TIMESTAMP_SECONDS = "The Unix time at which the last rollout ended."
    CONTROLLER_ROLLOUT_SECONDS = "The time from the last rollout's trigger to its end."
    CONTROLLER_PLANNING_SECONDS = "The time from the last rollout's trigger to its plans."
    CONTROLLER_UNACKNOWLEDGED_ROUTERS = "Routers that did not acknowledge the last rollout."
    CONTROLLER_PLANNER_DIAGNOSTIC = "Duality gaps and other figures of the last solve.", "name"

    ROUTER_INFO = "Always 1.", "deployment_id"
    ROUTER_LEASE_STATE = "1 for the state in force: plan, bridge, safe or empty.", "state"
    ROUTER_LEASE_REMAINING_SECONDS = (
        "The time until the safe plan takes over; 0 without a lease. "
        "Absent at a site without circuits."
    )
    ROUTER_POLICIES = "Policies in force."
    ROUTER_DATA_PLANE_READABLE = "0 while a driver cannot be read; traffic metrics are then absent."
    ROUTER_DEVICE_LAG_SECONDS = "The age of the oldest change that the device lacks; 0 if none."
    ROUTER_REFUSED_PLANS_TOTAL = "Plans refused.", "reason"
    ROUTER_OFFERED_BYTES_TOTAL = "Traffic offered to this headend for other sites."
    ROUTER_ADMITTED_BYTES_TOTAL = "Offered traffic that passed the rate limits."
    ROUTER_CLASS_OFFERED_BYTES_TOTAL = "Offered traffic, if it has classes.", "traffic_class"
    ROUTER_CLASS_ADMITTED_BYTES_TOTAL = "Admitted traffic, if it has classes.", "traffic_class"
    ROUTER_DELIVERED_BYTES_PER_SECOND = "Traffic whose endpoint is this router."
    ROUTER_POLICER_DROPPED_BYTES_TOTAL = "Traffic dropped by the slice policers.", "traffic_slice"
    ROUTER_SHARE_MODE = "1 for the share mode in force: static or dynamic.", "mode"
    ROUTER_UNGRANTED_ARCS = "Usable bundle directions for which this headend holds no grant."
    ROUTER_EXHAUSTED_SHARES = (
        "Outgoing bundles under 80% of their hard ceiling or capacity on which a slice uses "
        "over 95% of its share.",
        "traffic_slice",
    )

    LINK_CAPACITY_BYTES_PER_SECOND = "The capacity of the bundle's live members.", "neighbour"
    LINK_UTILIZATION_RATIO = "Outgoing load after the slice policer, over capacity.", "neighbour"
    LINK_SENT_BYTES_TOTAL = "Traffic sent to the neighbour.", "neighbour"
    LINK_DROPPED_BYTES_TOTAL = "Traffic dropped by policer, congestion or failure.", "neighbour"

    SHADOW_POLL_TIMESTAMP_SECONDS = (
        "The Unix time of the last poll of Prometheus that gave traffic."
    )
    SHADOW_SERIES = "Series of that poll: used, no_rate, local or unknown_site.", "state"
    SHADOW_HELD_PAIRS = "Pairs that keep their last rate because their counters give none."

    def __init__(self, description: str, *label_names: str) -> None:
        self.description = description
        self.label_names = label_names
        self.exported_name = f"geltrun_{self.name.lower()}"

    def build_family(self) -> CounterMetricFamily | GaugeMetricFamily:
        family_type = CounterMetricFamily if self.name.endswith("_TOTAL") else GaugeMetricFamily
        return family_type(self.exported_name, self.description, labels=self.label_names)


class Sample(NamedTuple):
    metric: Metric
    value: float
    label_values: tuple[str, ...] = ()


SampleSource = Callable[[], Iterable[Sample]]


def label_samples(metric: Metric, values: Iterable[tuple[object, float]]) -> list[Sample]:
    """Return one sample per (label value, value) of a metric that has one label."""
    return [Sample(metric, value, (str(label),)) for label, value in values]


def format_metric_table() -> str:
    lines = ["| Metric | Type | Label | Meaning |", "| --- | --- | --- | --- |"]
    for metric in Metric:
        labels = ", ".join(f"`{name}`" for name in metric.label_names)
        cells = f"`{metric.exported_name}`", metric.build_family().type, labels, metric.description
        lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines)


if __name__ == "__main__":
    print(format_metric_table())

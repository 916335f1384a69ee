"""Print when half, 90% and all of the routers had finished each stage of the regions' faults.

    python -m experiments.large_cluster.stages DIRECTORY TIMELINE OUTAGE_S RETURN_S CUT_S HEAL_S

DIRECTORY is that of ``prepare``, and TIMELINE the output of ``timeline``. A controller's or relay's
stage counts for each router of its slice. A stage that ends after WINDOW_S seconds is not counted.
"""

import argparse
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
from tabulate import tabulate

from experiments.fault_costs.breakdown import FIRST, LAST, format_quantiles
from experiments.large_cluster import drill
from geltrun.storage.deployment import read_network

WINDOW_S = 15  # False timeouts would otherwise be the last changes.
EVENTS = {  # with their regions
    "outage": drill.OUTAGE_REGION,
    "return": drill.OUTAGE_REGION,
    "partition": drill.PARTITIONED_REGION,
    "heal": drill.PARTITIONED_REGION,
}


class Stage(NamedTuple):
    title: str
    row_name: str
    position: int = FIRST
    is_match: Callable[[str], bool] = lambda _: True
    is_per_slice: bool = False


STAGES = [
    Stage("process started", "RouterStarted"),
    Stage("first neighbour lost", "NeighbourLost"),
    Stage("synchronized", "synchronization", FIRST, "SYNCHRONIZED".__eq__),
    Stage("last change of its links", "own_down_links", LAST),
    Stage("last change of link state", "known_down_links", LAST),
    Stage(
        "its controller's last change of link state", "known_down_links", LAST, is_per_slice=True
    ),
    Stage("first fence", "FenceAccepted"),
    Stage("last fence", "FenceAccepted", LAST),
    Stage("last election won", "election", LAST, "LEADING".__eq__, True),
    Stage("left the floor", "is_on_floor", LAST, "False".__eq__),
    Stage("has all grants", "GrantsChanged", LAST, "0 ungranted".__eq__),
    Stage("first bid solved", "is_bidding", FIRST, "False".__eq__, True),
    Stage("first change of shares", "SharesChanged"),
    Stage("first solve ended", "PlanningJob.run", is_per_slice=True),
    Stage("first plan", "PlanAccepted"),
    Stage("admits traffic", "ForwardingChanged", FIRST, lambda value: not value.startswith("0 ")),
]


class Timeline:
    def __init__(self, path: Path, router_slice: np.ndarray) -> None:
        self.router_slice = router_slice
        self._rows = defaultdict(list)  # by name, whether it is a slice's, and the index
        with path.open() as file:
            for line in file:
                time_s, node, name, value = line.rstrip("\n").split("\t")
                role, index = node.split("-")[:2]
                row = float(time_s), value
                if role in ("router", "controller"):
                    self._rows[name, role == "controller", int(index)].append(row)
                if name == "is_bidding":
                    self._rows[name, True, router_slice[int(index)]].append(row)

    def list_rows(self, stage: Stage, router: int, start_s: float) -> list[tuple[float, str]]:
        index = self.router_slice[router] if stage.is_per_slice else router
        return [
            (time_s - start_s, value)
            for time_s, value in self._rows[stage.row_name, stage.is_per_slice, index]
            if 0 <= time_s - start_s < WINDOW_S and stage.is_match(value)
        ]

    def list_finish_times(self, stage: Stage, routers: np.ndarray, start_s: float) -> list[float]:
        tables = (self.list_rows(stage, router, start_s) for router in routers)
        return [rows[stage.position][0] for rows in tables if rows]


def print_stages(timeline: Timeline, title: str, is_affected: np.ndarray, start_s: float) -> None:
    groups = {"the region": np.flatnonzero(is_affected), "others": np.flatnonzero(~is_affected)}
    rows = []
    for stage in STAGES:
        row = {f"{title} at {start_s:g} s": stage.title}
        for name, routers in groups.items():
            times_s = timeline.list_finish_times(stage, routers, start_s)
            row[f"{name}: count"] = len(times_s)
            row[f"{name}: 50% / 90% / last, s"] = format_quantiles(times_s, digit_count=1)
        rows.append(row)
    print(tabulate(rows, "keys"), end="\n\n")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("timeline_path", type=Path)
    parser.add_argument(
        "times_s", type=float, nargs=len(EVENTS), help=f"from cycle 0 to: {', '.join(EVENTS)}"
    )
    options = parser.parse_args()
    network = read_network(options.directory / "deployment")
    timeline = Timeline(options.timeline_path, network.router_slice)
    router_region = drill.assign_regions(network.topology)
    for (name, region), start_s in zip(EVENTS.items(), options.times_s, strict=True):
        print_stages(timeline, name, router_region == region, start_s)


if __name__ == "__main__":
    main()

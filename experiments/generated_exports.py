"""Import generated traffic exports without options, and count right, refused and wrong results.

    python experiments/generated_exports.py FIRST_SEED FILE_COUNT

It uses only ``geltrun.api``, so the interpreter of another release can run it for comparison.
"""

import logging
import sys
import tempfile
from collections import Counter
from itertools import pairwise, permutations, product
from pathlib import Path

import numpy as np

from geltrun import api

START_S = 1_767_607_200
SITES = "ABCD"
REGULAR_KINDS = ["plain", "named routers", "flow bins"]
AMBIGUOUS_KINDS = ["unnamed routers", "overlap", "replicas", "periodic bins"]


def generate_export(kind: str, rng: np.random.Generator) -> tuple[list[tuple], float, float]:
    """Return the rows, the interval and the mean total rate."""
    interval_s = int(rng.choice([60, 300, 300, 900]))
    poll_count = int(rng.choice([6, 12, 48, 288]))
    pairs = list(permutations(SITES, 2))[: rng.choice([1, 3, 12])]
    is_binned = kind.endswith("bins")
    jitter, drift, stagger, loss = (
        0 if is_binned else rng.choice(choices)
        for choices in ([0, 0.01, 0.1], [0, 0, 0.005], [0, 0.03, 0.2], [0, 0, 0.03])
    )
    router_count = rng.integers(2, 4) if "routers" in kind or kind == "replicas" else 1
    router_offset = rng.choice([0, 0.02, 1 / router_count])
    noise, activity = rng.choice([0, 0.03]), rng.choice([0.3, 0.6, 0.9])
    rows, total_gbps = [], 0.0
    for poll, (source, target), router in product(range(poll_count), pairs, range(router_count)):
        is_edge = poll in (0, poll_count - 1)
        if kind == "flow bins" and not is_edge and rng.random() > activity:
            continue
        if kind == "periodic bins" and poll % 5 > 1:
            continue
        rate_gbps = 10 * rng.lognormal(0, noise)
        total_gbps += rate_gbps / (router_count if kind == "replicas" else 1)
        offset = stagger * SITES.index(source) + router_offset * router + jitter * rng.random()
        time_s = round(START_S + interval_s * (poll * (1 + drift) + offset % 1))
        name = f"{source}{router}" if kind in ("named routers", "replicas") else ""
        if is_edge or rng.random() >= loss:
            rows.append((time_s, source, target, name, rate_gbps))
    if kind == "overlap":
        rows += rows[int(rng.uniform(0.1, 0.9) * len(rows)) :]
        rows = sorted(rows) if rng.random() < 0.5 else rows
    return rows, interval_s, total_gbps / poll_count


def classify_import(kind: str, seed: int, directory: Path, topology: api.Topology) -> str:
    rows, interval_s, mean_gbps = generate_export(kind, np.random.default_rng(seed))
    path = directory / "traffic.csv"
    lines = (",".join(map(str, row)) for row in rows)
    header = "poller" if kind == "replicas" else "router"
    path.write_text("\n".join([f"time,source,target,{header},rate_gbps", *lines]))
    try:
        series = api.import_traffic(path, topology)
    except api.InputError:
        return "refused"
    total_gbps = series.rate_gbps.sum(axis=1)
    # A short gap in a flow export is documented to count as a missed poll.
    has_rate = kind == "flow bins" or abs(total_gbps.mean() / mean_gbps - 1) < 0.1
    return "right" if has_rate and abs(series.interval_s / interval_s - 1) < 0.1 else "wrong"


def main() -> None:
    logging.disable()
    first_seed, file_count = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as name:
        links = "".join(f"\n{a},{b},1000" for a, b in pairwise(SITES))
        (Path(name) / "links.csv").write_text(f"source,target,capacity_gbps{links}")
        topology = api.import_topology(Path(name) / "links.csv")
        for kind in REGULAR_KINDS + AMBIGUOUS_KINDS:
            seeds = range(first_seed, first_seed + file_count)
            results = {seed: classify_import(kind, seed, Path(name), topology) for seed in seeds}
            wrong_seeds = [seed for seed, result in results.items() if result == "wrong"]
            print(kind, dict(sorted(Counter(results.values()).items())), wrong_seeds[:5])


if __name__ == "__main__":
    main()

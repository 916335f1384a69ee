"""How far apart the node clocks end after first starts with a minority of wrong wall clocks.

    uv run python -m experiments.first_start_clocks [FIRST_SEED] [COUNT]

Each start draws a network, errors of 1.1 to 4.5 s and the routers' start times. To compare with
another release, put its ``src`` first in ``PYTHONPATH``. See journal/electing-one-time.md.
"""

import logging
import sys
from collections import Counter

from tests.router.test_clock_votes import run_random_first_start


def count_outcomes(seeds: range) -> Counter[str]:
    counts = Counter[str]()
    for seed in seeds:
        cluster = run_random_first_start(seed, min_error_s=1.1)
        routers, now_s = cluster.routers.values(), cluster.scheduler.now_s
        counts["starts"] += 1
        counts["a router over 1 s off"] += any(abs(r.read_clock() - now_s) > 1 for r in routers)
        counts["a router over 0.25 s off"] += any(
            abs(router.read_clock() - now_s) > 0.25 for router in routers
        )
        counts["the controller over 1 s off"] += (
            abs(cluster.controllers[0][0].read_clock() - now_s) > 1
        )
        counts["a bundle down"] += any(router.synchronizer.down_links for router in routers)
    return counts


if __name__ == "__main__":
    logging.disable()
    first_seed, count = map(int, sys.argv[1:] or (1000, 300))
    print(dict(count_outcomes(range(first_seed, first_seed + count))))

"""Count the polls in which shadow mode has a wrong rate, on generated counters with faults.

Usage: python -m experiments.counter_faults [FIRST_SEED]. See journal/one-counter-rule.md.
"""

import random
import sys

import numpy as np

from tests.shadow.prometheus import test_generated_counters as generated

RUN_COUNT, MAX_ERROR = 60, 0.12


def main() -> None:
    first_seed = int(sys.argv[1]) if sys.argv[1:] else 0
    print("faults  update_s  unknown polls  wrong polls  runs with a wrong poll")
    for fault_count in 0, 1, 2:
        for update_s in 1, 2.7, 10:
            results = []
            for seed in range(first_seed, first_seed + RUN_COUNT):
                generator, end_s = random.Random(seed), 90 + round(20 * update_s)
                faults = generator.sample(generated.FAULTS, fault_count)
                all_series = generated.generate_series(generator, faults, update_s, end_s)
                results.append(generated.poll_rates(all_series, range(50, end_s), omits_held=True))
            is_wrong = abs(np.array(results) / generated.RATE_GBPS - 1) > MAX_ERROR
            print(
                f"{fault_count:6}  {update_s:8}  {np.isnan(results).mean():13.2%}"
                f"  {is_wrong.mean():11.2%}  {is_wrong.any(axis=1).sum()} of {RUN_COUNT}"
            )


if __name__ == "__main__":
    main()

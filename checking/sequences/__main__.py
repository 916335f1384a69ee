"""Run random sequences of commands and faults, and print the violations and the counts."""

import argparse
import gc
import logging
import sys
import traceback
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from checking.sequences.convergence import check_convergence
from checking.sequences.generator import SEEDS_PER_NETWORK
from checking.sequences.sequence import Findings, Violation, run_sequence


def run_seed(check_seed: Callable[[int], Findings], seed: int) -> Findings:
    logging.disable(logging.WARNING)
    gc.disable()  # One collection per seed saves a third of the time.
    try:
        return check_seed(seed)
    except Exception:  # noqa: BLE001 (it counts as a violation)
        return Findings(violations=[Violation(seed, -1, "exception", traceback.format_exc(-3))])
    finally:
        gc.collect()


def main(argv: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=2000)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--trace", action="store_true", help="print each step and its result")
    parser.add_argument(
        "--skip-refusals", action="store_true", help="do not force refused commands"
    )
    parser.add_argument(
        "--convergence", action="store_true", help="compare the final state with a fresh cluster"
    )
    arguments = parser.parse_args(argv)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    counts = Counter[str]()
    gc.freeze()
    check_commands = partial(run_sequence, forces_refusals=not arguments.skip_refusals)
    run = partial(run_seed, check_convergence if arguments.convergence else check_commands)
    with ProcessPoolExecutor(arguments.workers) as executor:
        for findings in executor.map(run, seeds, chunksize=SEEDS_PER_NETWORK):
            counts.update(findings.counts)
            counts.update(f"violation: {each.kind}" for each in findings.violations)
            counts["sequences with a violation"] += bool(findings.violations)
            counts["sequences"] += 1
            if arguments.trace:
                print(*findings.trace, sep="\n")
            for seed, index, kind, detail in *findings.violations, *findings.harmless_refusals:
                print(f"seed {seed}, step {index}, {kind}: {detail}", flush=True)
    for name, count in sorted(counts.items()):
        print(f"{count:8,}  {name}")
    return int(counts["sequences with a violation"] > 0)


if __name__ == "__main__":
    sys.exit(main())

"""Share rules on the fault-free ``demo`` preset. See journal/minimum-share.md."""

import argparse
from dataclasses import replace
from unittest.mock import patch

import numpy as np
from tabulate import tabulate

from benchmarks.simulated_run import simulate_and_evaluate
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.generator.presets import generate_scenario
from geltrun.te.provision import training
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from geltrun.te.provision.stress import STRESS_MIXES, Stress

LOADS = 0.5, 1.0
PAIR_BURSTS = Stress(1.0, site_sigma=0.1, pair_sigma=1.2, weight=3.0)
# Name: (constants of ``training``, additional stresses).
VARIANTS = {
    **{f"minimum-{share}": ({"MIN_SHARE": share}, ()) for share in (0.01, 0.03, 0.15)},
    "headroom-1.5": ({"MIN_SHARE": 0.01, "MAX_HEADROOM_FACTOR": 1.5}, ()),
    "pair-bursts": ({"MIN_SHARE": 0.01}, (PAIR_BURSTS,)),
}


def measure_variant(variant, seed, load):
    constants, stresses = VARIANTS[variant]
    scenario = replace(generate_scenario("small", seed, 12, load), faults=())
    settings = ProvisionSettings(scenario.slice_count, stress_mix=STRESS_MIXES["all"] + stresses)
    with patch.multiple(training, **constants):
        deployment = provision_deployment(scenario.topology, scenario.history, settings)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    report = simulate_and_evaluate(scenario, deployment, options)
    return report.throughput_vs_central, report.worst_cycle_vs_central


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 10))
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    arguments = parser.parse_args()
    rows = [[variant] for variant in arguments.variants]
    for row in rows:
        for load in LOADS:
            results = [measure_variant(row[0], seed, load) for seed in arguments.seeds]
            mean, worst = 100 * np.transpose(results)
            row.append(f"{mean.mean():.2f} / {worst.min():.1f}")
    print(tabulate(rows, ["variant", *(f"load {load}" for load in LOADS)], "github"))


if __name__ == "__main__":
    main()

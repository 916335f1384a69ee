"""Compare ways to choose slices and static shares, one change from the default at a time."""

from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np

from experiments.shares.harness import (
    load_workload,
    measure_shares,
    provision_scenario,
    run_variants,
    solve_reference,
)
from geltrun.te.provision import pipeline, reference, slicing, stress, training


def provision_with_constant(module, name, value, scenario, **settings):
    with patch.object(module, name, value):
        return provision_scenario(scenario, **settings)


def provision_with_scattered_slices(scenario):
    """Give each site, heaviest first, to the lightest slice."""
    history, site_count = scenario.history, scenario.topology.site_count
    sourced_gbps = np.bincount(history.source, history.rate_gbps.mean(axis=0), site_count)
    site_slice, slice_gbps = np.zeros(site_count, int), np.zeros(scenario.slice_count)
    for site in np.argsort(-sourced_gbps):
        site_slice[site] = slice_gbps.argmin()
        slice_gbps[site_slice[site]] += sourced_gbps[site]
    return provision_scenario(scenario, site_slice=tuple(site_slice))


def provision_with_minimum_cut(scenario):
    topology = scenario.topology
    affinity = np.zeros((topology.site_count, topology.site_count))
    affinity[topology.arc_tail, topology.arc_head] = topology.compute_arc_capacity()
    return provision_with_constant(pipeline, "compute_affinity", lambda _: affinity, scenario)


def provision_with_affinity_factor(factor, scenario):
    def compute_affinity(site_load_gbps):
        return factor * slicing.compute_affinity(site_load_gbps)

    return provision_with_constant(pipeline, "compute_affinity", compute_affinity, scenario)


def provision_with_even_idle_capacity(scenario):
    deployment = provision_scenario(scenario, training_sample_count=0)
    pair_slice = deployment.network.router_slice[deployment.planning_model.forecast.source]
    load_gbps = reference.compute_group_load(
        solve_reference(deployment), pair_slice, scenario.slice_count
    )
    idle_gbps = scenario.topology.compute_arc_capacity() - load_gbps.sum(axis=0)
    claim_gbps = load_gbps + idle_gbps / scenario.slice_count
    return replace(deployment, share=training.normalize_shares(claim_gbps))


VARIANTS = {
    "default": provision_scenario,
    **{
        f"samples-{count}": partial(provision_scenario, training_sample_count=count)
        for count in (0, 54, 648)
    },
    **{
        f"untrained-penalty-{penalty}": partial(
            provision_with_constant, reference, "LINK_PENALTY", penalty, training_sample_count=0
        )
        for penalty in (0.02, 0.1)
    },
    "untrained-even-idle": provision_with_even_idle_capacity,
    "only-failures": partial(provision_scenario, stress_mix=(stress.FAILURES,)),
    "only-drift": partial(provision_scenario, stress_mix=(stress.HEAVY_DRIFT,)),
    "only-surges": partial(provision_scenario, stress_mix=(stress.SURGE,)),
    "scattered-slices": provision_with_scattered_slices,
    "zero-affinity": partial(provision_with_affinity_factor, 0.0),
    "negative-affinity": partial(provision_with_affinity_factor, -1.0),
    "minimum-cut-slices": provision_with_minimum_cut,
    **{
        name: partial(provision_with_constant, *constant)
        for name, constant in {
            "exponentiated-gradient": (training, "MIRROR_EXPONENT", 1.0),
            "projected-gradient": (training, "MIRROR_EXPONENT", 0.0),
            "burst-exponent-1": (stress, "BURST_EXPONENT", 1.0),
            "minimum-0.003": (training, "MIN_SHARE", 0.003),
            "uniform-rows": (stress, "BUSY_ROW_EXPONENT", 0),
        }.items()
    },
}


def measure_variant(workload, seed, variant):
    deployment = VARIANTS[variant](load_workload(workload, seed))
    return measure_shares(workload, seed, deployment.network, lambda _: deployment.share)


if __name__ == "__main__":
    run_variants(__doc__, measure_variant, VARIANTS)

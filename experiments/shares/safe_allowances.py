"""Train the safe plans' allowances as shares are trained, with each router as a slice."""

from dataclasses import replace

import numpy as np

from benchmarks.provisioning import compute_safe_fraction
from experiments.shares.harness import load_workload, provision_scenario, run_variants
from geltrun.model.traffic import DemandEstimate
from geltrun.te.provision.stress import Stress, draw_samples
from geltrun.te.provision.training import MirrorAscent, SlicePricer
from geltrun.te.slice_routing import route_slice

STRESSES = [Stress(1.0, site_sigma=0.1, pair_sigma=0.25)] * 60


def train_slice_routings(history, deployment, slice_index):
    network, model = deployment.network, deployment.planning_model
    topology, share = network.topology, deployment.share[slice_index]
    sites = network.find_slice_routers(slice_index)
    router_network = replace(network, site_slice=np.arange(topology.site_count))
    pricers = [SlicePricer(router_network, model, site) for site in sites]
    allowances = [deployment.safe_routings[site].allowance for site in sites]
    ascent = MirrorAscent(
        np.array([entry.to_dense(len(share)) for entry in allowances]) / share + 1e-9
    )
    for sample in draw_samples(topology, history, STRESSES):
        budgets_gbps = ascent.share * share * sample.capacity_gbps
        prices = [
            pricer.price_sample(sample.rate_gbps[pricer.pairs], budget_gbps)
            for pricer, budget_gbps in zip(pricers, budgets_gbps, strict=True)
        ]
        ascent.take_step(np.array(prices))
    estimate = DemandEstimate(0, model.forecast, model.log_deviation)
    capacity_gbps = topology.compute_arc_capacity()
    routings = {}
    for site, fraction in zip(sites, ascent.compute_mean_share() * share, strict=True):
        result = route_slice(network, estimate, model, capacity_gbps, fraction, [site])
        routings |= result.routings
    return routings


def measure_variant(workload, seed, variant):
    scenario = load_workload(workload, seed)
    deployment = provision_scenario(scenario)
    if variant == "trained":
        routings = {}
        for slice_index in range(scenario.slice_count):
            routings |= train_slice_routings(scenario.history, deployment, slice_index)
        deployment = replace(deployment, safe_routings=tuple(map(routings.get, sorted(routings))))
    return {"of offered": f"{compute_safe_fraction(scenario, deployment):.2%}"}


if __name__ == "__main__":
    run_variants(__doc__, measure_variant, ["default", "trained"])

"""Rules that bound what a slice takes, at settled prices. See journal/what-a-slice-lends.md."""

import argparse
import itertools
from dataclasses import replace
from pathlib import Path

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.workloads import Shift, SyntheticWorkload
from experiments.shares.price_rule.bidder import SliceBidder
from experiments.shares.price_rule.prices import Prices
from experiments.shares.price_rule.settings import ShareRuleSettings
from experiments.shares.price_rule.settled import SharePredictor
from geltrun.solver.throughput import maximize_throughput
from geltrun.storage.deployment import read_deployment

SEED, ROUND_COUNT, PRICE_CAP, CREDIT = 3, 80, 14.0, 0.3
FLOODED_SITES = 0, 1, 3, 7, 11


class CommonPriceBidder(SliceBidder):
    def compute_bid(self, rate_gbps, price):
        return np.vstack(
            [self._model.compute_claims(rate_gbps, price, 0 * rate_gbps)[0], 0 * price]
        )


class CappedBidder(SliceBidder):
    """Pays more than the cap only while it borrows, and only that excess drops traffic."""

    max_price = np.inf

    def compute_bid(self, rate_gbps, price):
        price, model = np.minimum(price, self.max_price), self._model
        _, carried_gbps = model.compute_claims(
            rate_gbps, (price - PRICE_CAP).clip(0), 0 * rate_gbps
        )
        (claim_gbps,), _ = model.compute_claims(carried_gbps, price, carried_gbps)
        excess = np.clip(claim_gbps / (0.99 * self._provisioned_gbps + 1e-9), 0.05, 20)
        self.max_price = np.maximum(price + 2 * np.log(excess), PRICE_CAP)
        return np.array([claim_gbps, np.minimum(claim_gbps, self._provisioned_gbps)])


class CreditPrices(Prices):
    """A slice may borrow the value that it lends, plus a part of its provisioned shares' value."""

    def __init__(self, share):
        super().__init__(share.shape[1])
        self.share = share

    def update(self, bid_gbps, capacity_gbps):
        provisioned_gbps, value = self.share * capacity_gbps, self.price + 0.1
        borrowed_gbps = np.maximum(bid_gbps[0] - provisioned_gbps, 0)
        credit = (
            (1 + CREDIT) * provisioned_gbps - np.minimum(bid_gbps[0], provisioned_gbps)
        ) @ value
        fraction = np.minimum(credit / (borrowed_gbps @ value + 1e-9), 1)
        bid_gbps[0] -= (1 - fraction[:, None]) * borrowed_gbps
        return super().update(bid_gbps, capacity_gbps)


# Name: (bidder, whether there is a credit, settings).
RULES = {
    "static": None,
    "0.3.0": (CommonPriceBidder, False, {}),
    "price cap, credit": (CappedBidder, True, {"drop_price": 20.0, "detour_margin": 0.0}),
    "static rates, credit": (SliceBidder, True, {}),
    "static rates": (SliceBidder, False, {}),
}


def measure_slices(arguments, rule, shift, fault) -> np.ndarray:
    """``fault`` of slice 0 is None, "claims" or a flooded site."""
    deployment = read_deployment(arguments.deployment)
    network, share = deployment.network, deployment.share
    workload = SyntheticWorkload(arguments.preset, 1.3 if shift else 1.0, shift)
    demands = workload.build_scenario(SEED, network.router_slice).traffic.get_demands(0)
    capacity_gbps, pair_slice = (
        network.topology.compute_arc_capacity(),
        network.router_slice[demands.source],
    )
    is_counted = demands.target == fault if fault in FLOODED_SITES else pair_slice >= 0
    if rule == "optimum":
        share, pair_slice = np.ones((1, 1)), 0 * pair_slice
    elif RULES[rule]:
        bidder_type, has_credit, fields = RULES[rule]
        settings = ShareRuleSettings(reading_error=0.0, **fields)
        predictor = SharePredictor(network, share, settings)
        predictor.bidders = [bidder_type(network, i, share, settings) for i in range(len(share))]
        predictor.prices = CreditPrices(share) if has_credit else predictor.prices
        rate_gbps = demands.rate_gbps * np.random.default_rng(0).lognormal(0, 0.05, len(pair_slice))
        if fault in FLOODED_SITES:
            rate_gbps[is_counted & (pair_slice == 0)] += 3 * demands.rate_gbps[is_counted].sum()
        elif fault:
            bid_gbps = np.array([10 * capacity_gbps, share[0] * capacity_gbps])
            predictor.bidders[0].compute_bid = lambda *_: bid_gbps
        readings = replace(demands, rate_gbps=rate_gbps)
        share = predictor.compute_shares(readings, capacity_gbps, round_count=ROUND_COUNT)
    parts = [demands.select_pairs(is_counted & (pair_slice == i)) for i in range(len(share))]
    solutions = map(
        maximize_throughput, itertools.repeat(network.topology), share * capacity_gbps, parts
    )
    return np.array([solution.throughput_gbps + 1e-9 for solution in solutions])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path, help=f"of seed {SEED}")
    parser.add_argument("--preset", default="backbone")
    parser.add_argument("--jobs", type=int, default=-1)
    arguments, shifts = parser.parse_args(), [Shift.HEAVY_DRIFT, Shift.SLICES]
    cases = [(rule, shift, None) for rule in [*RULES, "optimum"] for shift in shifts]
    cases += [(rule, None, fault) for rule in RULES for fault in ["claims", *FLOODED_SITES]]
    values = Parallel(arguments.jobs)(delayed(measure_slices)(arguments, *case) for case in cases)
    results, rows = dict(zip(cases, values, strict=True)), []
    for rule in RULES:
        ratios = [results[rule, s, None].sum() / results["optimum", s, None].sum() for s in shifts]
        for faults in ["claims"], FLOODED_SITES:
            ratios.append(
                min((results[rule, None, f] / results["static", None, f])[1:].min() for f in faults)
            )
        rows.append([rule, *(f"{ratio:.2%}" for ratio in ratios)])
    print(tabulate(rows, ["rule", *shifts, "claims everything", "floods a site"], "github"))


if __name__ == "__main__":
    main()

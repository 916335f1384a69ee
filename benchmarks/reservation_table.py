"""Time the reservation table's part of one phase of a rollout, on synthetic allowances."""

import argparse
import time
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from tabulate import tabulate

from checking.contended_network import build_contended_network
from geltrun.controller.reservations import ReservationTable
from geltrun.model.plan import NO_POLICIES, Allowance, Plan, Routing
from geltrun.model.settings import ClusterSettings

ARC_COUNT = 25_000
USED_ARC_FRACTION = 0.2


def time_phase(router_count: int) -> float:
    """Return the milliseconds to grant and record one phase."""
    generator = np.random.default_rng(101)

    def draw_allowances() -> dict[int, Allowance]:
        is_used = generator.random((router_count, ARC_COUNT)) < USED_ARC_FRACTION
        return dict(enumerate(map(Allowance.from_dense, is_used / (is_used.sum(axis=0) + 1))))

    config = build_contended_network(1, False)[1].build_controller_config(0)
    config = replace(config, share=np.ones(ARC_COUNT), safe_allowances=draw_allowances())
    table = ReservationTable(config, ClusterSettings(), version=0)
    table.extend_bridge(900.0)
    targets, started_s = draw_allowances(), time.perf_counter()
    for site, allowance in list(table.grant_allowances(targets, 0.0)):
        routing = Routing(NO_POLICIES, allowance)
        table.record_sent(Plan("", 0, site, 1, 1, 0, 900.0, 1200.0, 0, routing))
    return 1e3 * (time.perf_counter() - started_s)


def main(argv: Sequence[str] | None = None) -> None:
    argparse.ArgumentParser(description=__doc__).parse_args(argv)
    rows = [(count, max(time_phase(count) for _ in range(3))) for count in (25, 250, 1000)]
    print(tabulate(rows, ("routers", "grant (ms)"), "github", floatfmt=".1f"))


if __name__ == "__main__":
    main()

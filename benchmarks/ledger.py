"""Time the ledger's part of one wave of a rollout, on synthetic allowances."""

import argparse
import tempfile
import time
from collections.abc import Sequence
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import numpy as np
from tabulate import tabulate

from geltrun.controller.ledger import Ledger, LedgerRecord
from geltrun.model.codec import encode_value
from geltrun.model.plan import NO_POLICIES, Allowance, Plan, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.simulation.checking.contended_network import build_contended_network
from geltrun.storage.store import SqliteStore, Store

ARC_COUNT = 25_000
USED_ARC_FRACTION = 0.2


def time_wave(router_count: int, store: Store) -> tuple[float, float, float]:
    """Return the milliseconds to grant, the milliseconds to save, and the record's MiB."""
    generator = np.random.default_rng(101)

    def draw_allowances() -> dict[int, Allowance]:
        is_used = generator.random((router_count, ARC_COUNT)) < USED_ARC_FRACTION
        return dict(enumerate(map(Allowance.from_dense, is_used / (is_used.sum(axis=0) + 1))))

    config = build_contended_network(1, False)[1].build_controller_config(0)
    config = replace(config, share=np.ones(ARC_COUNT), safe_allowances=draw_allowances())
    ledger = Ledger(config, ClusterSettings(), LedgerRecord("", bridge_at_s=900.0))
    targets, started_s = draw_allowances(), time.perf_counter()
    for site, allowance in list(ledger.grant_allowances(targets, 0.0)):
        routing = Routing(NO_POLICIES, allowance)
        ledger.record_sent(Plan("", 0, site, 1, 1, 0, 900.0, 1200.0, 0, routing))
    granted_s = time.perf_counter()
    record = encode_value(ledger.record)
    store.save(record)
    return (
        1e3 * (granted_s - started_s),
        1e3 * (time.perf_counter() - granted_s),
        len(record) / 2**20,
    )


def main(argv: Sequence[str] | None = None) -> None:
    argparse.ArgumentParser(description=__doc__).parse_args(argv)
    with tempfile.TemporaryDirectory() as name, closing(SqliteStore(Path(name, "store"))) as store:
        rows = [
            (count, *np.max([time_wave(count, store) for _ in range(3)], axis=0))
            for count in (25, 250, 1000)
        ]
    print(tabulate(rows, ("routers", "grant (ms)", "save (ms)", "MiB"), "github", floatfmt=".1f"))


if __name__ == "__main__":
    main()

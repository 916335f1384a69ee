"""Count the loan revocations and the time on the floor after restarts, in simulation.

uv run python -m experiments.shares.floor_deadline
"""

import logging
import random

import numpy as np

from checking.loan_invariants import LoanCluster
from checking.loan_schedules import draw_network
from geltrun.lab.simulation.environment import Environment

ROUTER_COUNT, SEED_COUNT, STEP_S = 12, 4, 0.25
# The number of routers that return, the interval between them, and whether all were down at once.
RETURNS = {
    "rolling restart": (12, 1.0, False),
    "region": (5, 0.7, True),
    "all routers": (12, 0.4, True),
    "all routers, slowly": (12, 1.2, True),
}


def simulate_returns(name: str, delay_s: float | None, seed: int) -> tuple[bool, float, float]:
    """Return whether loans were revoked, and the routers' total and longest time on the floor."""
    return_count, interval_s, is_outage = RETURNS[name]
    generator, environment = random.Random(seed), Environment()
    randint = generator.randint
    generator.randint = lambda *_: setattr(generator, "randint", randint) or ROUTER_COUNT
    cluster = LoanCluster(*draw_network(generator), environment, generator)
    cluster.link_layer.slow_probability[:] = 0
    cluster.start_nodes()
    cluster.scheduler.run_until(8)
    routers = generator.sample(range(ROUTER_COUNT), return_count)
    for router in routers * is_outage:
        cluster.stop_router(router)
    cluster.scheduler.run_until(12)
    environment.draw_share_delays = lambda *_: () if delay_s is None else (delay_s,)

    def restart_router(router: int) -> None:
        if not is_outage:
            cluster.stop_router(router)
        cluster.start_router(router)

    starts_s = {router: 12 + index * interval_s for index, router in enumerate(routers)}
    floor_s = np.zeros(ROUTER_COUNT)
    for time_s in np.arange(12, 20 + return_count * interval_s, STEP_S).tolist():
        for router in [each for each, start_s in starts_s.items() if start_s <= time_s]:
            cluster.scheduler.run_until(starts_s.pop(router))
            restart_router(router)
        cluster.scheduler.run_until(time_s)
        for router, process in cluster.routers.items():
            agent = process.sequencer.share_agent
            if agent and agent._view.is_reachable.sum() > 1:
                floor_s[router] += STEP_S * agent._find_limited_owners(time_s).any()
    is_revoked = bool(cluster.routers[0].synchronizer.database.revocations)
    return is_revoked, float(floor_s.sum()), float(floor_s.max())


def main() -> None:
    logging.disable()
    for name in RETURNS:
        for delay_s in 0.02, 0.4, None:
            runs = np.array([simulate_returns(name, delay_s, seed) for seed in range(SEED_COUNT)])
            print(
                f"{name}, share delay {delay_s}: {runs[:, 0].sum():.0f} of {SEED_COUNT} revoked; "
                f"on the floor {runs[:, 1].mean():.1f} s in total, at most {runs[:, 2].max()} s",
                flush=True,
            )


if __name__ == "__main__":
    main()

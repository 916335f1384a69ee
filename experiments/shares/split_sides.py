"""Loan schedules in which a network splits and heals in steps, and small sides forget their state.

Usage: python -m experiments.shares.split_sides FIRST_SEED SCHEDULE_COUNT

The faults of ``checking.loan_schedules`` are independent, and seldom restart an isolated router.
"""

import logging
import sys
from functools import partial

import numpy as np

from checking.invariants import InvariantError
from checking.loan_schedules import LoanSchedule
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.link_state import select_own_links

# Within flooding, the delay of a cut, a revocation's timeout, the detection bound and a lease.
STEP_DURATIONS_S = (0.2, 1.5, 1.5, 6.0, 6.0, 18.0, 50.0)


class SplitSideSchedule(LoanSchedule):
    def __init__(self, seed: int) -> None:
        super().__init__(seed, ["steps"])
        self._failed_links: list[int] = []

    def _list_faults(self) -> dict[str, Action]:
        return {"steps": partial(self._take_step, self._generator.randint(2, 5))}

    def _take_step(self, remaining_count: int) -> None:
        """After the last step that adds a fault, each step heals one link."""
        generator, topology = self._generator, self.cluster.topology
        if self._failed_links and (remaining_count <= 0 or generator.random() < 0.25):
            link = self._failed_links.pop(generator.randrange(len(self._failed_links)))
            self._set_link(link, False)
        elif self._failed_links and generator.random() < 0.6:
            link = generator.choice(self._failed_links)
            self._restart_alone(
                int(generator.choice([topology.link_source, topology.link_target])[link])
            )
        elif remaining_count > 0:
            is_inside = np.isin(range(topology.router_count), self._draw_region())
            is_cut = is_inside[topology.link_source] != is_inside[topology.link_target]
            self._fail_links(np.flatnonzero(is_cut).tolist())
        else:
            return
        delay_s = generator.choice(STEP_DURATIONS_S) * generator.uniform(0.7, 1.3)
        self._end_s = max(self._end_s, self.cluster.scheduler.now_s + delay_s)
        self.cluster.scheduler.call_later(delay_s, partial(self._take_step, remaining_count - 1))

    def _restart_alone(self, site: int) -> None:
        topology = self.cluster.topology
        self._fail_links(select_own_links(topology, site, range(topology.link_count)))
        if router := self.cluster.routers.get(site):
            self.notes.append(f"{self.cluster.scheduler.now_s:7.3f}: router-{site} restarts")
            self.cluster.crash_process(router, 0.1)

    def _fail_links(self, links: list[int]) -> None:
        for link in set(links).difference(self._failed_links):
            self._failed_links.append(link)
            self._set_link(link, True)

    def _set_link(self, link: int, has_failed: bool) -> None:
        self.notes.append(f"{self.cluster.scheduler.now_s:7.3f}: link {link}, {has_failed=}")
        self._set_failures([link], has_failed)


def main() -> None:
    logging.disable()
    first_seed, schedule_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + schedule_count):
        schedule = SplitSideSchedule(seed)
        try:
            schedule.run()
        except InvariantError as error:
            print(f"seed {seed}: {error}", *schedule.notes, sep="\n", flush=True)


if __name__ == "__main__":
    main()

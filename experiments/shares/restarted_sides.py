"""Loan schedules in which one region is cut off repeatedly, and one side of the cut restarts.

Usage: python -m experiments.shares.restarted_sides FIRST_SEED SCHEDULE_COUNT
"""

import logging
import random
import sys
from functools import partial

from checking.invariants import InvariantError
from checking.loan_schedules import LoanSchedule
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.commands import change_share_mode

OTHER_KINDS = "mode_change", "pause", "reboot", "share_outage", "partition", "flap", "static"
QUARANTINE_S = 85.0  # of a router with an empty disk and no controller


class RestartedSideSchedule(LoanSchedule):
    def __init__(self, seed: int) -> None:
        generator = random.Random(seed + 0.5)
        kinds = ["same_partition"] * generator.randint(1, 3)
        kinds += ["side_restart"] * generator.randint(1, 2)
        self._region: list[int] = []
        super().__init__(seed, kinds + [kind for kind in OTHER_KINDS if generator.random() < 0.25])

    def _list_faults(self) -> dict[str, Action]:
        sites = range(self.cluster.topology.site_count)
        return super()._list_faults() | {
            "same_partition": lambda: self._cut_region(self._get_region()),
            "side_restart": self._restart_side,
            "static": lambda: self._start_command(
                partial(change_share_mode, sites, ShareMode.STATIC)
            ),
        }

    def _get_region(self) -> list[int]:
        self._region = self._region or self._draw_region()
        return self._region

    def _restart_side(self) -> None:
        cluster, generator, region = self.cluster, self._generator, self._get_region()
        others = [site for site in range(cluster.topology.site_count) if site not in region]
        sites, erases_disks = generator.choice([region, others]), generator.random() < 0.25
        down_s = generator.uniform(0, generator.choice([1, 3]))
        for site in sites:
            if (router := cluster.routers.get(site)) and generator.random() < 0.93:
                self._start_fault(f"router-{site} is down; {erases_disks=}", lambda _: None, down_s)
                cluster.crash_process(router, down_s)
                if erases_disks:
                    router.machine.record = b""
        if generator.random() < 0.7:
            delay_s = generator.choice([0, down_s + generator.uniform(0, 0.4)])
            duration_s = generator.uniform(0, 25) + QUARANTINE_S * erases_disks
            self._end_s = max(self._end_s, cluster.scheduler.now_s + delay_s + duration_s)
            cluster.scheduler.call_later(delay_s, partial(self._cut_region, region, duration_s))


def main() -> None:
    logging.disable()
    first_seed, schedule_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + schedule_count):
        schedule = RestartedSideSchedule(seed)
        try:
            schedule.run()
        except InvariantError as error:
            print(f"seed {seed}: {error}", *schedule.notes, sep="\n")


if __name__ == "__main__":
    main()

"""Every router's shares over a run, computed once and replayed in the simulation of each slice.

No controller affects a share, so one simulation of all routers without controllers determines them.
It writes a file per cycle, and the slices' simulations, in other processes, read each in turn.
"""

import pickle
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from geltrun.model.messages import Advertisement
from geltrun.model.shares import RouterShares

POLL_INTERVAL_S = 0.02


class ShareChange(NamedTuple):
    time_s: float
    site: int
    shares: RouterShares  # without their expiry, which is a later change
    advertisements: Sequence[Advertisement] = ()  # that the router's share agent originates


class ShareTimeline(NamedTuple):
    directory: Path  # private to one simulation

    def write_cycle(self, cycle: int, changes: list[ShareChange]) -> None:
        path = self.directory / "incomplete"
        path.write_bytes(pickle.dumps(changes))
        path.replace(self.directory / str(cycle))

    def wait_for_cycle(self, cycle: int) -> list[ShareChange]:
        path = self.directory / str(cycle)
        while not path.exists():
            time.sleep(POLL_INTERVAL_S)
        changes: list[ShareChange] = pickle.loads(path.read_bytes())
        return changes

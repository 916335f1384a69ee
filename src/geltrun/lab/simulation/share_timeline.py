"""Every router's shares over a run, computed once and replayed in the simulation of each slice.

No controller affects a share, so one simulation of all sites without controllers determines them.
It writes a file per cycle, and the slices' simulations, in other processes, read each in turn.
"""

import math
import pickle
import time
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from geltrun.model.shares import RouterShares

POLL_INTERVAL_S = 0.02


class ShareChange(NamedTuple):
    time_s: float
    site: int
    shares: RouterShares


class ShareTimeline(NamedTuple):
    directory: Path  # private to one simulation

    def write_cycle(self, cycle: int, changes: list[ShareChange]) -> None:
        # A slice's routers hold equal grants, which pickle stores once if they are one object.
        units = {change.shares.granted_units: change.shares.granted_units for change in changes}
        rows = [
            ShareChange(
                time_s,
                site,
                replace(shares, granted_units=units[shares.granted_units], expires_at_s=math.inf),
            )
            for time_s, site, shares in changes
        ]
        path = self.directory / "incomplete"
        path.write_bytes(pickle.dumps(rows))
        path.replace(self.directory / str(cycle))

    def wait_for_cycle(self, cycle: int) -> list[ShareChange]:
        path = self.directory / str(cycle)
        while not path.exists():
            time.sleep(POLL_INTERVAL_S)
        changes: list[ShareChange] = pickle.loads(path.read_bytes())
        return changes

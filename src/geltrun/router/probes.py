"""Which neighbours have not reacted to the failure of part of a bundle. No I/O.

A paused router neither repairs nor floods, while its data plane forwards. Its hold time can exceed
the second for which a failure may overload a bundle. So after such a failure each neighbour must
send an update. One that floods does so anyway, and the others are asked for a confirmation.
The release of a loan revocation that a neighbour has missed starts the same wait.
"""

import math
from collections.abc import Mapping

# Each wait starts when the previous one has ended, so this router's own stall counts only once.
FLOOD_TIMEOUT_S = 0.1
PROBE_TIMEOUT_S = 0.25
PROBE_COUNT = 2


class Probes:
    def __init__(self) -> None:
        self.exempt_neighbours: frozenset[int] = frozenset()  # they may be waiting for a CPU
        self._waits: dict[int, tuple[float, int]] = {}  # by neighbour: deadline and probes sent

    def get_next_deadline(self) -> float:
        return min(self._waits.values(), default=(math.inf, 0))[0]

    def is_probing(self, neighbour: int) -> bool:
        return self._waits.get(neighbour, (0.0, 0))[1] > 0

    def start_wait(self, neighbour: int, now_s: float) -> None:
        self._waits.setdefault(neighbour, (now_s + FLOOD_TIMEOUT_S, 0))

    def end_wait(self, neighbour: int) -> None:
        self._waits.pop(neighbour, None)

    def record_clock_step(self, step_s: float) -> None:
        self._waits = {n: (at_s + step_s, count) for n, (at_s, count) in self._waits.items()}

    def take_due_neighbours(self, latencies_s: Mapping[int, float], now_s: float) -> list[int]:
        """Return those that are due a probe, or are silent if ``is_probing`` no longer holds."""
        neighbours = []
        for neighbour, (deadline_s, count) in list(self._waits.items()):
            if neighbour in self.exempt_neighbours or neighbour not in latencies_s:
                self.end_wait(neighbour)
            elif now_s >= deadline_s:
                neighbours.append(neighbour)
                timeout_s = PROBE_TIMEOUT_S + 2 * latencies_s[neighbour] / PROBE_COUNT
                self._waits[neighbour] = now_s + timeout_s, count + 1
                if count == PROBE_COUNT:
                    self.end_wait(neighbour)
        return neighbours

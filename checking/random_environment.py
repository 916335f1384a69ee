"""Faults that are drawn independently for each message, write, solve, read, step and crash."""

import math
import random
from collections import Counter
from collections.abc import Callable

from geltrun.lab.simulation.environment import Environment, Machine, WriteOutcome
from geltrun.model.node import NodeId
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMessage

MAX_OUTAGE_CYCLES = 8
MAX_PROBABILITIES = {
    "message_loss": 0.4,
    "message_delay": 0.3,
    "message_duplication": 0.3,
    "share_message_loss": 0.5,
    "share_message_delay": 0.3,
    "share_message_duplication": 0.1,
    "slow_write": 0.2,
    "failed_write": 0.1,
    "crash_in_write": 0.06,
    "crash_between_steps": 0.015,
    "slow_solve": 0.3,
    "late_read": 1.0,
    "empty_disk": 0.6,  # per crash; a store also reports a corrupt disk as empty
    "restored_disk": 0.6,  # per crash
    "power_loss": 1.0,  # per crash
    "clock_error": 8.0,
}


class RandomEnvironment(Environment):
    def __init__(
        self,
        generator: random.Random,
        get_time: Callable[[], float],
        settings: ClusterSettings,
        probabilities: dict[str, float],
    ) -> None:
        self._generator = generator
        self._get_time = get_time
        self._settings = settings
        self._probabilities = probabilities
        # A slow channel leaves time for fewer transfers, which are most of the CPU time.
        self._share_delay_s = generator.choice([0.0] + [0.4] * 9)
        self.duration_scales_s = [
            0.1,
            2.0,
            self._settings.cycle_s,
            MAX_OUTAGE_CYCLES * self._settings.cycle_s,
        ]
        self.is_healed = False
        self.last_fault_end_s = 0.0
        self.disturbed_until_s = -math.inf  # the end of the last fault that has no deadline
        self.fault_count: Counter[str] = Counter()
        self.blocked_channels: list[tuple[Machine, Machine]] = []  # (sender, receiver)
        self.blocked_share_channels: set[tuple[int, int]] = set()  # likewise, by router
        self.share_messages: list[tuple[float, int, ShareMessage]] = []  # with time and receiver
        self.full_disks: list[NodeId] = []
        self.restored_machines: set[Machine] = set()  # at their next crash
        self.backups: dict[Machine, bytes | None] = {}

    def draw_duration(self) -> float:
        """Return a time on the scale of a round trip, a retry, a cycle or a lease."""
        scale_s = self._generator.choice(self.duration_scales_s)
        duration_s = self._generator.uniform(0, scale_s)
        self.last_fault_end_s = max(self.last_fault_end_s, self._get_time() + duration_s)
        return duration_s

    def draw_message_delays(self, sender: Machine, receiver: Machine) -> tuple[float, ...]:
        return () if (sender, receiver) in self.blocked_channels else self._draw_copies("message")

    def draw_share_delays(self, receiver: int, message: ShareMessage) -> tuple[float, ...]:
        self.share_messages.append((self._get_time(), receiver, message))
        is_blocked = (message.sender, receiver) in self.blocked_share_channels
        delays_s = () if is_blocked else self._draw_copies("share_message")
        return tuple(self._share_delay_s + each for each in delays_s)

    def draw_write_outcome(self, node: NodeId) -> WriteOutcome:
        if node in self.full_disks:
            self.record_disturbance(0.0)
            return WriteOutcome(is_stored=False, is_reported=False)
        duration_s = WriteOutcome.duration_s + self._draw_delay("slow_write")
        crashes = self._draw_fault("crash_in_write")
        if crashes or self._draw_fault("failed_write"):
            self.record_disturbance(duration_s)
            return WriteOutcome(duration_s, self._generator.random() < 0.5, False, crashes)
        return WriteOutcome(duration_s)

    def draw_solve_duration(self, node: NodeId) -> float:
        return super().draw_solve_duration(node) + self._draw_delay("slow_solve")

    def draw_read_delay(self, node: NodeId) -> float:
        delay_s = self._generator.uniform(0, self._settings.cycle_s)
        return self.record_disturbance(delay_s) if self._draw_fault("late_read") else 0.0

    def draw_crash(self, node: NodeId) -> bool:
        return self._draw_fault("crash_between_steps")

    def draw_surviving_record(self, machine: Machine) -> bytes | None:
        if machine in self.restored_machines:
            self.restored_machines.remove(machine)
            return self.backups[machine]
        if self._draw_fault("empty_disk"):
            return None
        if machine in self.backups and self._draw_fault("restored_disk"):
            return self.backups[machine]
        return machine.record

    def draw_power_loss(self, node: NodeId) -> bool:
        return self._draw_fault("power_loss")

    def draw_restart_delay(self, node: NodeId) -> float:
        return 0.0 if self.is_healed else self.draw_duration()

    def draw_clock_offset(self, node: NodeId) -> float:
        fraction = self._generator.choice([-1.0, 1.0, self._generator.uniform(-1, 1)])
        return fraction * self._settings.clock_error_s * self._draw_fault("clock_error")

    def _draw_copies(self, kind: str) -> tuple[float, ...]:
        if self._draw_fault(f"{kind}_loss"):
            self.record_disturbance(0.0)
            return ()
        delay_s = self._draw_delay(f"{kind}_delay")
        if self._draw_fault(f"{kind}_duplication"):
            return delay_s, self.record_disturbance(self.draw_duration())
        return (delay_s,)

    def _draw_fault(self, kind: str) -> bool:
        if self.is_healed or self._generator.random() >= self._probabilities.get(kind, 0.0):
            return False
        self.fault_count[kind] += 1
        return True

    def _draw_delay(self, kind: str) -> float:
        return self.record_disturbance(self.draw_duration()) if self._draw_fault(kind) else 0.0

    def record_disturbance(self, duration_s: float) -> float:
        self.disturbed_until_s = max(self.disturbed_until_s, self._get_time() + duration_s)
        return duration_s

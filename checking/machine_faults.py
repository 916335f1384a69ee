"""A schedule of machine faults in full-length cycles, in which the liveness deadlines always hold.

Messages, writes and solves are reliable and take their usual time. The operator drains and freezes.
"""

from functools import partial

from checking.fuzzing import StartFault
from checking.operator import OperatorSchedule
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.intent import Version
from geltrun.model.settings import ClusterSettings

BURST_DURATIONS_S = (0.5, 5.0, 60.0, 300.0)  # faults start this soon after a cycle's start


class MachineSchedule(OperatorSchedule):
    settings = ClusterSettings()
    fault_cycle_counts = (1, 2, 2, 3)
    random_kinds = ("empty_disk", "restored_disk", "power_loss", "clock_error")

    def run(self) -> int:
        self.environment.duration_scales_s += [20.0] * 8 + [100.0] * 8
        return super().run()

    def _list_faults(self) -> dict[str, StartFault]:
        return super()._list_faults() | {"controller_outage": self._cut_off_controllers}

    def _draw_offset(self) -> float:
        generator = self._generator
        offset_s = generator.uniform(0, generator.choice(BURST_DURATIONS_S))
        return (generator.choice([0.0, 30.0, 30.0]) + offset_s) % self.settings.cycle_s

    def _cut_off_controllers(self) -> Action:
        """One instance of a slice, or all of them, reach neither routers nor telemetry."""

        def reconnect_controllers() -> None:
            cluster.partitioned_controllers -= nodes
            cluster.record_note(f"reconnected {sorted(map(str, nodes))}")
            for process in self._list_controllers():
                if process.node in nodes:
                    cluster.connect_controller(process)

        cluster, generator = self.cluster, self._generator
        candidates = cluster.list_controller_nodes(self._choose_slice())
        nodes = set(generator.choice([candidates, [generator.choice(candidates)]]))
        nodes -= cluster.partitioned_controllers
        cluster.partitioned_controllers |= nodes
        cluster.record_note(f"cut off {sorted(map(str, nodes))}")
        return reconnect_controllers

    def _start_commands(self) -> None:
        for _ in range(self._generator.choice([0, 0, 1, 4])):
            time_s = self._draw_offset()
            version = Version(int(time_s * 1000), self._generator.getrandbits(63))
            self.cluster.scheduler.call_at(time_s, partial(self._start_flag_command, version))

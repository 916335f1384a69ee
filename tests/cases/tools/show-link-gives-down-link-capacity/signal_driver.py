"""The driver of an idle device. Like the driver of Open vSwitch, it measures capacity by signal."""

import asyncio

from geltrun.clock import node_clock
from geltrun.model.device import build_idle_measurements
from geltrun.router.driver import Driver


class SignalDriver(Driver):
    async def apply_state(self, state):
        self.config = state.config

    async def run(self, listener):
        listener.set_failed_links(frozenset())
        while True:
            now_s = node_clock.read_time()
            listener.receive_counters(self.get_measurements(now_s).offered_byte_count, now_s)
            await asyncio.sleep(0.1)

    def get_measurements(self, now_s):
        return build_idle_measurements(self.config)

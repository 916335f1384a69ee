"""The driver of an idle device. Like the driver of Open vSwitch, it measures capacity by signal."""

import asyncio

from geltrun.model.device import build_idle_measurements
from geltrun.router.driver import Driver


class SignalDriver(Driver):
    async def apply_state(self, state):
        self.config = state.config

    async def run(self, listener):
        listener.set_failed_links(frozenset())
        await asyncio.Future()

    def get_measurements(self, now_s):
        return build_idle_measurements(self.config)

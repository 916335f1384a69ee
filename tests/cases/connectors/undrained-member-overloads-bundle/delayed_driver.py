"""While a file ``slow-N`` exists, the device of router N needs 5 s for each state."""

import asyncio
from pathlib import Path

from harness.counter_driver import CounterDriver


class DelayedDriver(CounterDriver):
    async def apply_state(self, state):
        await asyncio.sleep(5 * Path(f"slow-{self.config.router}").exists())
        await super().apply_state(state)

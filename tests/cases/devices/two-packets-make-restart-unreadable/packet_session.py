"""The integration guide's example driver, with live counters.

The file ``packets-ROUTER`` has one character for each further packet to site 1.
"""

from pathlib import Path

import numpy as np

from harness import guide_driver

PACKET_BYTES = 100


class PacketSession(guide_driver.Session):
    def __init__(self, router_name):
        super().__init__(router_name)
        self._path = Path(f"packets-{router_name}")

    async def read_offered_bytes(self):
        byte_count = await super().read_offered_bytes() + np.uint64(10**6)
        if self._path.exists():
            byte_count[1] += np.uint64(PACKET_BYTES * self._path.stat().st_size)
        return byte_count


guide_driver.Session = PacketSession
ExampleDriver = guide_driver.load_example_driver()

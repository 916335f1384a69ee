"""The example driver of docs/guides/integration.md, read from that page, on constant traffic.

``device.json`` has ``offered_gbps``: by router name, the rates as ``[site]`` or ``[class, site]``.
"""

import json
import re
import time
from pathlib import Path

import numpy as np

GUIDE_PATH = Path(__file__).resolve().parents[3] / "docs/guides/integration.md"
BYTES_PER_GIGABIT = 1.25e8
UPTIME_S = 1000.0  # of the device, when its agent starts


class Session:
    def __init__(self, router_name):
        device = json.loads(Path("device.json").read_text())
        self._offered_gbps = np.array(device["offered_gbps"][router_name], float)
        self._booted_at_s = time.monotonic() - UPTIME_S

    async def commit_state(self, state):
        pass

    async def read_failed_links(self):
        return ()

    async def read_offered_bytes(self):
        elapsed_s = time.monotonic() - self._booted_at_s
        return (self._offered_gbps * BYTES_PER_GIGABIT * elapsed_s).astype(np.uint64)


def load_example_driver():
    blocks = re.findall(r"```python\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL)
    [source], names = [each for each in blocks if "ExampleDriver" in each], {"Session": Session}
    exec(source, names)
    return names["ExampleDriver"]


ExampleDriver = load_example_driver()

"""The integration guide's example driver, whose session finds its failed links with numpy."""

import json
from pathlib import Path

import numpy as np

from harness import guide_driver


class ArraySession(guide_driver.Session):
    async def read_failed_links(self):
        device = json.loads(Path("device.json").read_text())
        links = np.flatnonzero(np.logical_not(device["has_signal"]))
        return links.tolist() if device["returns_list"] else links


guide_driver.Session = ArraySession
ExampleDriver = guide_driver.load_example_driver()

"""At the ``unmeasured_sites`` of ``schedule.json``, one bundle has no load reading."""

import device_driver


class Device(device_driver.Device):
    def read_state(self, status, allowance, now_s):
        state = super().read_state(status, allowance, now_s)
        if self.config.site in self._schedule["unmeasured_sites"]:
            state.slice_load_gbps[0, -1] = float("nan")
        return state

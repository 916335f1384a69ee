"""A device whose first outgoing bundle reports the ``policer_drops`` of ``schedule.json``."""

import device_driver


class Device(device_driver.Device):
    def read_state(self, status, allowance, now_s):
        state = super().read_state(status, allowance, now_s)
        elapsed_s = now_s - self.context.settings.epoch_s
        for start_s, end_s, site, drop_gbps in self._schedule["policer_drops"]:
            if site == self.config.site and start_s <= elapsed_s < end_s:
                state.policer_drop_gbps[0, 0] = drop_gbps
        return state

"""A device on which one call of a method times out after the file fail-METHOD-SITE appears."""

from pathlib import Path

import device_driver


class Device(device_driver.Device):
    def set_config(self, config, now_s):
        self._raise_requested_error("set_config")
        super().set_config(config, now_s)

    def set_policies(self, policies, expires_at_s, now_s):
        self._raise_requested_error("set_policies")
        super().set_policies(policies, expires_at_s, now_s)

    def set_policer_share(self, policer_share, now_s):
        self._raise_requested_error("set_policer_share")

    def _raise_requested_error(self, method_name):
        if (path := Path(f"fail-{method_name}-{self.config.site}")).exists():
            path.unlink()
            raise TimeoutError(f"the device did not respond to {method_name}")

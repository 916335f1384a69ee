# The policer's counter grew while the device was unreadable

- **Found by:** a model that tested 0.6.0.
- **How it showed:** `geltrun_router_policer_dropped_bytes_total` kept the last measured rate, which fired a critical alert.
- **Cause:** The counter integrated the last `LinkLoadChanged` up to the present, and ignored `DriverStatusChanged`.
- **Fix:** The counter stands still and is absent while the device's traffic is unknown.
- **Test:** `test_the_policer_counter_is_absent_and_stands_still_while_the_device_is_unreadable`, and the case `devices/unreadable-device-invents-policer-drops`.

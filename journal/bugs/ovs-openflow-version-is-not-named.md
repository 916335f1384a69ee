# A bridge without OpenFlow 1.4 gave an obscure error

**Found by.** A model that tested 0.6.0.

**How it showed.** `status` said "OpenFlow error type 1, code 0".

**Cause.** The driver never read the switch's hello.

**Fix.** It checks the hello, and names the version and the setting.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_a_bridge_without_the_openflow_version_is_named`.

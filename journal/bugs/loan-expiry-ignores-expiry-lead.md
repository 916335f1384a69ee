# A loan expired before a slow device had replaced its policies

**Found by.** A model that tested 0.6.0.

**How it showed.** All policies of the router stopped for 2 to 4 s.

**Cause.** A loan was returned a tenth of the share lease before its end, whatever the device.

**Fix.** It is returned at least `expiry_lead_s` before.

**Cost.** A router whose lead is near the share lease cannot use loans.

**Test.** `tests/drivers/test_agent.py`: `test_a_loan_is_returned_as_early_as_the_device_needs`.

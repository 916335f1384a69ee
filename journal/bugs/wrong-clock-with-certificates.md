# A clock that was behind cut a router off under TLS

**Found by.** A model that tested the running cluster.

**How it showed.** With its wall clock two days behind, a restarted router had no link until the clock was set.

**Cause.** Certificates were valid from one day before their issue, and a node needs TLS to learn the time.

**Fix.** They are valid from 1970. A clock that is past their expiry still cuts its node off: the node cannot tell that from a real expiry, which it must enforce.

**Cost.** Existing certificates must be renewed with `geltrun certify`.

**Test.** `test_certificates_are_valid_on_a_clock_that_was_reset` in `tests/node/test_certificates.py`.

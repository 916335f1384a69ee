# A drain that was reversed during its wait reported success

**Found by** a model that tested 0.6.0.

**How it showed.** `drain --site` waited for a router that was cut off from the management network. Another operator undrained the site. The drain then exited with 0, while traffic crossed it.

**Cause.** The wait kept each router's first sufficient reply, and never looked for a later record.

**Fix.** After the wait it reads the routers again. It fails if a later command has reversed the drain, and waits again if a router no longer avoids it.

**Cost.** One more round of calls per drain.

**Test.** `test_drain_fails_if_it_was_reversed_during_its_wait` in `tests/ops/operations/test_drain.py`.

# A silent name server blocked every connection

**Found by** a model that tested 0.6.0.

**Symptom.** With the first of two name servers down, a restarted router or controller never reconnected.

**Cause.** Each connection had its own lookup, of 5 s. libuv runs two at once and cannot cancel them, so the queue
grew faster than it was served.

**Fix.** `node.frames.resolver` runs one lookup per name, each in its own thread. An attempt waits 0.1 s for it, and
otherwise uses the name's previous addresses. A cache with a fixed lifetime was rejected: it would delay the move
of a host whose name server is healthy, and still block at each expiry.

**Test.** `test_lookups_that_hang_delay_no_other_name_and_are_shared`,
`test_slow_lookup_leaves_the_previous_address_in_use_until_it_ends`; the case of this name.

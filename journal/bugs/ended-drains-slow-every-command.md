# Ended drains slowed every command

**Found.** A model that tested the running cluster left records for 2,400 links on 66 routers. `shares static` took effect after 7.2 s,
and a drain took 38 to 48 s.

**Cause.** Each reply's records were encoded, decoded and sorted again, the last at every poll.

**Fix.** Conversions are cached, so routers with equal records share one decoded tuple. It is merged once, without sorting. `undrain`
writes no proposal record for a link that never had one. The records stay, since they stop a restored store from undoing an undrain.

**Cost.** The caches' memory. Replies still have every record.

**Test.** `test_routers_with_equal_records_share_one_decoded_copy` in `tests/ops/operations/test_drain.py`.

# `provision --from` moved circuit IDs to other links

**Found by.** A model that tested the running cluster.

**How it showed.** In a bundle with an unnamed link, a new ID took that link's row, and the link took a retired ID.

**Cause.** One greedy pass matched links in row order.

**Fix.** Unnamed links are matched to unnamed rows first.

**Cost.** None.

**Test.** `tests/model/test_alignment.py`.

# A new circuit ID swapped two members of a bundle

**Found by** a model that tested the running cluster, after an earlier fix had caused it.

**Symptom.** One of two unnamed links gained an ID, and its drain passed to the other.

**Cause.** Links without an ID were paired first, also in an otherwise unchanged bundle.

**Fix.** A bundle with the same capacities in the same order keeps its rows. If a capacity changes too, the export is ambiguous, and unnamed links still pair first.

**Test.** `test_links_match_by_their_ends_only_without_an_id`.

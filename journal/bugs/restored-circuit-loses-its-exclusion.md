# A restored circuit lost its exclusion

**Found by** a model that tested 0.6.0.

**How it showed.** A retired satellite circuit, which the next export lacked, carried 80 Gbps of excluded traffic after `circuit resize`.

**Cause.** `provision --from` took tags and groups only from the export.

**Fix.** A deployed link that the export lacks keeps both.

**Test.** `test_circuit_that_an_export_lacks_keeps_its_tags_and_groups` in `tests/model/test_network_changes.py`.

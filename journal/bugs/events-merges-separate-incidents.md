# `events` merged separate incidents

- **Found by:** a model that tested 0.6.0.
- **How it showed:** Two migration steps or revocations 37 s apart were one entry, which a query for the quiet time between them returned.
- **Cause:** Entries of one kind were joined across adjacent cycles, which are up to ten minutes.
- **Fix:** They are joined only if at most 2 s lie between them.
- **Test:** `test_a_repeated_incident_has_its_own_entry`, and the case `tools/events-merges-separate-incidents`.

# An invalid write marker decided the durability verdict

**Found by** a model that read the changed checks.

**Symptom.** In the same boot, an invalid marker excused any lost acknowledged plan. After a reboot, a restore of files
always counted as a violation.

**Cause.** A write that the store loses leaves an invalid marker too, so the marker alone proves no restore.

**Fix.** `StoreOpened` has the database file's birth time, and the age of the last change to the count of writes. A loss
is excused only if the file is another one, or if the count changed after the router's last record. A power loss can
drop records, so then it must have changed 10 s later.

**Cost.** Files that are overwritten in place within 10 s of a power loss, and a restored disk image, still count as a
violation.

**A failed attempt.** Taking a count file that is over 10 s older than the router's last record as restored passes the expected failure,
`test_a_restore_that_preserves_file_times_is_no_lost_write`. But a store that never syncs leaves the same files and log after a power loss, so that rule would
excuse the very loss that the check exists for. No rule on these records can tell them apart.

**Test.** `test_an_invalid_marker_excuses_a_lost_plan_only_in_restored_files`.

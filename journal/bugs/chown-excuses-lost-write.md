# A `chown`, or a missing count file, excused a lost write

**Found by** a model that read the changed checks.

**Symptom.** The durability check took either for a restore.

**Cause.** It used the count file's change time, and took an absent file as just changed.

**Fix.** It uses the modification time of a count that exists. A restore that preserves times shows in the write marker
instead, whose modification time then differs from its birth time. That needs no clock, so it also recognizes a restore
within 10 s of a power loss. The times of the database itself are no evidence, since closing a store writes it.

**Cost.** A restore in place that preserves times counts as a lost write if it omits the markers, or if the file system
keeps no birth times.

**Test.** `test_new_metadata_or_a_missing_file_is_no_restore`, `test_a_restore_in_place_shows_in_the_marker` and
`test_files_that_are_overwritten_just_after_a_power_loss_count_as_restored`.

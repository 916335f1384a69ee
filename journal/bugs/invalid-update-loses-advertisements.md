# One invalid field lost all advertisements of an update

**Found by** a model that read the code of 0.6.0.

**Symptom.** A router discarded an invalid link-state update whole. Its sender had cleared its backlog, so that stream
never carried the other advertisements again, and the neighbour still counted as alive.

**Cause.** The rule for streams of whole states, to discard and continue, also applied to this stream of changes.

**Fix.** The stream ends, and the next one starts with the database. A single invalid advertisement is still only
ignored. Streams that end without a valid message no longer restart the hold timer, so a neighbour that sends
nothing valid loses its links after 3 s.

**Test.** `test_an_invalid_update_ends_its_stream_so_that_the_database_is_repeated`,
`test_streams_that_end_without_a_valid_message_do_not_keep_a_neighbour_alive`.

# `verify` crashed when retention deleted a segment

A model that tested the running cluster found it. Three of 26 runs on a running cluster ended in a traceback.

## Cause

The second pass over the logs looked for a record that the first had seen in the oldest segment.

## Fix

The evaluation holds the segments open, and its workers read them through links to `/proc`. A retry might never finish on a large cluster, a copy takes up to
256 MiB per node, and hard links need the same file system. The deleted segments keep their disk space until the command ends.

## Test

`test_segments_that_retention_deletes_during_verify_are_still_read` in `tests/lab/verification/test_history.py`.

# The page of a stopped cluster missed logs that were collected later

A model that tested the running cluster found it.

## Cause

The directory's revision included no log.

## Fix

It includes each log's name, time and size while the cluster is stopped. Every reading of the logs also clears the cache of past views.

## Test

`test_the_page_of_a_stopped_cluster_reads_logs_that_arrive_later` in `tests/ops/inspection/test_view_agreement.py`.

# `status` named a cut-off leader beside its successor

A model that tested the running cluster found it.

## Cause

An instance learns of its successor only from the routers.

## Fix

Controllers report their election IDs, and a poll names only the instance whose nonce is in the routers' highest ID. A past state names the instance that took over last. Its own metric was [another bug](cut-off-leaders-metric.md).

## Test

`test_a_cut_off_leader_is_not_reported_beside_its_successor` in `tests/ops/inspection/test_view_agreement.py`.

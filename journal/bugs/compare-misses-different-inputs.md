# `web --compare` called runs with different settings comparable

A model that tested the running cluster found it.

## Cause

The digests omitted the standbys and the share mode.

## Fix

They include both, and the latency bound, the history, the rows per cycle and the source of reads. Only modes with shares compare their share modes.

## Test

`test_runs_with_other_standbys_or_shares_have_different_inputs` in `tests/ops/inspection/test_view_agreement.py`.

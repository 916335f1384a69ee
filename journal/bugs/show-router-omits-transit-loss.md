# A live `show router` omitted drops beyond the first hop

A model that tested the running cluster found it.

## Cause

It polled one router, and took unmeasured links as lossless.

## Fix

It polls every node, like `status`. It therefore waits for the timeout if another node is down.

## Test

`test_show_router_includes_the_drops_beyond_its_own_links` in `tests/ops/inspection/test_view_agreement.py`.

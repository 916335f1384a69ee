# A router's drain left a loss for five minutes

A model that tested 0.6.0 found it. The drain predicted no loss, and the sibling then dropped 1.7% of the traffic beside a link that was 84% full.

## Cause

A relay spreads a site's traffic over its sending routers before it solves. The drained router counted as sending, because it still had a recent peak. So half of the traffic was planned from it, and the slice claimed too little on the sibling's paths.

## Fix

Only present traffic makes a router a sender. On processes the loss now ends within the case's first step of 14 s, in which it is still 1.7%.

## Test

`test_the_earlier_peak_of_a_drained_router_draws_no_traffic_from_its_sibling` in `tests/te/test_concentration.py`.

# `shadow` took two flow exporters for copies

A model that tested 0.6.0 found it. It offered 20 of 40 Gbps.

## Cause

`exporter` was among the names of replicas, but flow collectors call a router that. The check of values misses counters that start together.

## Fix

We read each name again. Counters that begin in a collector can be parts wherever collectors share the flow records, so `collector`, `pod`, `shard` and `service.instance.id` are ambiguous too, and need an option. `replica`, `poller` and `prometheus` still mean copies. No name of a part was found to mean a copy in common collectors. The cost: users whose copies differ only in `pod` or `collector` must pass `--replica-label`.

## Test

`test_another_label_is_refused_with_both_options` in `tests/shadow/prometheus/test_labels.py`.

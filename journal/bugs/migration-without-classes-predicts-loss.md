# A migration to a deployment without classes predicted a loss

A model that tested the running cluster found it. `migrate prepare` refused, because it predicted the loss of all interactive
traffic. The forced migration lost nothing.

## Cause

The prediction counted all traffic of a deployment without classes as `default`, and then compared by class. It did the same for a
safe or frozen plan without classes.

## Fix

The classes of a pair are routed as one demand, and each gets the carried fraction of that pair. So a true loss still counts as
partly interactive.

## Test

`test_without_classes_each_class_loses_the_same_fraction`, and the case `clients/migration-without-classes-predicts-loss`.

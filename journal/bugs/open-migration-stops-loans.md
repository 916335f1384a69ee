# An open migration stopped the loans of links whose shares it changes

A model that tested the running cluster found it. Between `prepare` and `finish`, two slices carried 53 of the 90 Gbps
that they offered to a link of 100 Gbps.

## Cause

An owner reserved the larger of each slice's two provisioned shares from the end of its lease. Those sum to over 1, so it
granted only the smaller ones. But that state cannot occur: at any instant, all slices are within the shares of one deployment.

## Fix

A grant must fit under each deployment by itself. A slice counts as a lender if its grant is below either provisioned share, so
the loans end before its lease. The implicit grant of a first start is now the larger share, because the headends may have either.

## Test

`test_loans_continue_in_a_migration_that_swaps_the_provisioned_shares`, the case `core/open-migration-stops-loans`, and the loan
schedules, whose migrations reverse the shares.

## Cost

An owner fits each grant twice during a migration. A slice can still retain only its smaller share until `finish`.

# A restart ended the loans of a frozen slice

A model that tested the running cluster found it. A lender was frozen and the link's owner restarted. The link then carried 43 of the
offered 85 Gbps for as long as the freeze lasted.

## Cause

An owner held a frozen slice's last target, so the held share could only rise. A restart, or any pause of lending, raised it to the
provisioned share.

## Fix

The owner holds the target that it had when it heard of the freeze. It floods that with its link state (`FrozenShares`), and reads it back
from its neighbours after a restart, also with an empty disk. The value only affects the target, so a wrong one cannot overbook a link.

Rejected without a trial: holding the first target that follows a restart. A frozen slice's claims follow the prices although its paths do not, so
it could lose a share that its plan uses.

## Test

`test_a_frozen_slice_lends_again_after_its_loans_have_ended`, and the case `core/restart-ends-loans-of-frozen-slice`.

## Cost

A freeze makes each owner whose shares for that slice differ from the provisioned ones flood one advertisement, with 2 bytes per link and frozen slice. Routers of 0.4.0 ignore it.

## A restart of all routers

At first the advertisement was on no disk, so a frozen slice held its provisioned shares after all routers had restarted at once. The owner now
also saves it in its record, which costs one more write per freeze. The test's case "all routers" shows it. The owner's neighbours save it too,
so an owner may also lose its disk in that restart. That costs a router up to one write per neighbour and freeze.

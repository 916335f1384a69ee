# Testing the fixes of the evaluation, and the bidder's comparison with its grants

A model that did not write these fixes read them, and ran them on processes and in simulations.

## What broke

- [A controller that follows a wrong clock and returns](../bugs/controller-follows-wrong-clock-moves-its-history.md) got an invented outage, which excused its earlier cycles. The fix for groups on a wrong clock caused it.
- [A stale claim](../bugs/stale-claim-keeps-lent-share.md) still kept a lender's share if the next failure came within 3 s of a transfer. The bidder's change also added over 40% of transfers beside a rogue slice.

## What held

- The archived runs of releases 0.2 to 0.6: `verify`, `events` and `report` print what 0.6.0 prints, plus one line on the emulator's lag.
- A run of 0.6.0 on 16 routers with two drains, two clock steps, two lost disks (one on a clock before cycle 0), a restart, a power loss, a link failure and a killed controller.
  Every verdict and figure is the same. Drains are dated up to 15 ms later, and two lapses of grants are no longer merged.
- The reference linear program imports only NumPy and SciPy. It and the baselines share their inputs, and the test's split of ingress traffic comes from the product, which the reference derives again.
  Capacity binds in 23 of its 40 networks. It fails 3 of them without the rule for stranded routers, 7 without exclusions, and 21 without drains of routers and sites.
- Two routers that restarted an hour behind their own writes did not make their controller step back within 60 s.

## Leads left

- A lost disk on a clock before cycle 0 is listed and counted three times, as in 0.6.0, because the router logs two erasures. The verdict is right.
- A controller that steps back to a wrong time, and ends before it returns, would have its earlier records moved. No run produced such a step.
- A scenario's overlapping drains of one router would each be listed with their joint period. This was read, not run.
- At 1.3 times the load, with a rogue slice and twelve link failures, one of three simulated seeds missed the 98% of static shares by 0.1% before these changes too.
- Not run: the trace of a migration, and a restored machine.

# Beside a frozen slice, another slice claimed detours that it could not get

**Found by** the case `operations/drain-beside-frozen-slice-exceeds-limit`, which failed in one of nine runs. A drain predicted no loss, and slice 2 then lost 26 of 1,197 Gbps for good.

**Wrong guess.** We suspected the new rules for publishing, and the owners that keep their shares (`kept_fraction`). In the failing state every owner had served the claims as far as it could, and all relays had published the same solution.

**Reproduction.** The case's network on the virtual clock, with random times for the freeze, the drain, solves and messages. With the case's readings, 84 runs lost nothing. With other seeds of the readings, 2 of 40 lost for good: 26.1 Gbps, as on processes, and 11.5.

**Cause.** Owners hold a frozen slice's shares, but the relays' solve pooled them. Slice 2 claimed 65 Gbps of `osl > ams` and 49 of `lon > fra`, and got 35 and 39. It claimed nothing of `par > ams`, where 130 Gbps of slice 0 were idle.
The case passed whenever the solution happened to put some flow on that third detour. Nothing corrected the other runs: each new solve gave the same claims, and the slice carried more than static shares would, so its loans did not count as denied.

**Fix.** The held shares, which the owners flood already, are an input of the solve. The frozen slice's bid comes from the same solve as before. A second solve routes the other slices outside its claims and held shares.
`plan` and the commands' predictions run the same code. 150 runs with other seeds then lost nothing from 4 s after the drain.

| Option | Why not |
| --- | --- |
| One solve, with the frozen slice inside its held shares | It would route that slice over detours that its plans lack, and so end the loans that its real paths need after a rise |
| Subtract held loans too | A lender can recall those, and would lose traffic that its provisioned shares carry |
| Let a slice reroute around the arcs on which it was denied | It acts only a reading later, so the drain would still lose what it had not predicted |

**The same kind.** We ran the case's network with 20 random matrices at up to 1.6 times the load, and compared what the granted shares can carry with the optimum, 20 to 120 s after the last fault.
Without faults, after link failures and heals in quick succession, and after restarts, the mean gap was under 0.05%, and no run had over 2.5%. With one router's readings lost for good it was 0.8%, and 6 and 10% in two runs.
Such a slice retains everything, but its bid did not say so. It now does, and the others route around its shares: 185 instead of 144 Gbps in `test_a_slice_borrows_a_detour_that_is_not_retained_by_one_without_readings`.
The two runs hardly changed, presumably because they need that slice's own shares.

A slice whose loans were denied, or a faulty relay's claims, can still deny another slice an arc without causing a detour. That slice then has at least what static shares carry.

**Cost.** While a slice is frozen, each relay solves twice per job, and a freeze, an unfreeze or a change of the held fraction causes a solve.

**Test.** `test_a_slice_borrows_a_detour_that_is_not_held_for_a_frozen_slice`: 145 of 185 Gbps before.

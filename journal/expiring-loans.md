# Dynamic shares as expiring loans

**Partly reversed:** [flooded records](causal-resets.md) have replaced the timers of resets and revocations.

## The problem

In 0.3.0 a headend without a grant fell to a tenth of its provisioned share. So one protocol could stop every slice: a silent relay cost
28% of `demo`'s traffic, and a relay that forwarded another slice's grants loaded a link to 119.5%. This entry is about moving capacity.
[What a slice lends](what-a-slice-lends.md) is about the rule. It replaces most of [share-transfer.md](share-transfer.md).

## Options

**The lender's relay issues the loans,** with no owners. This has the least state: one lease per pair of slices. We dropped it on paper. A faulty relay
could lend the same capacity to two healthy slices, and a policer would need authentic loans from every relay.

**A fixed loan time inside a fixed lease,** as first designed, with boot IDs and link ages in link state. A grant's acknowledgment rides on the next report, so
the lease is about 77 s. A dead router stops its slice's lending for that long, and every reboot puts all headends on the floor of that router's links
if grants are lost. The loss per failure would have grown.

**Explicit times (built).** An acknowledgment names the end of the headend's lease, and a grant names the end of its loan. The owner checks that the
reservations fit now and at each lease's end. One rule then covers renewals, silent slices and restarts, and the lease stays at 40 s.

Three further ideas removed the rest of the first design's machinery:

- **Exclusion is an acknowledgment by proxy.** Only a relay that reaches 60% of the routers may give it. A headend therefore resets only if it finds *itself*
  in a minority, and no one resets for another router's reboot. On `longhaul`, the five busiest sites settled in 3.5 s (median) instead of 35 s.
- **A restarted owner issues recalls** until all slices have acknowledged one. It needs no boot ID and no checkpoint.
- **A loan revocation in link state** ends a floor that no grant ends. Without it the floor lasts 43 s, which by our estimate costs over a tenth of a cycle when all routers
  reboot in an outage. With it that cycle carried 98.4% of a static run on `demo`. Static mode is the same revocation without an end, so the transition
  mode, its ballot and the barrier before a migration's commit are gone.

## What the checks found

The first 200 random schedules had 10 violations, from three causes:

| Symptom | Cause | Change |
| --- | --- | --- |
| Shares sum to 1.9 after two quick restarts | A reset acknowledged times in the future, which the next reset did not cover | It acknowledges only the present |
| Shares sum to 1.08 at `prepare` | The larger deployment's floor was granted although it was only reserved | An overbooked arc renews only what is held |
| No grants between slices in a staged migration | The checksum covered the receiver's own deployments | It covers those of the owner's slice, which the flooded record names |

A second reader, with schedules on sparse networks, found twelve more. Those of the protocol were leases that came back to life on leaving static mode, a
grant from before a migration that was valid again after its rollback, policers that moved before the borrowers or after the lenders, and a claim of 3e38
that made the division NaN. Two routers that are suspended together could also miss their isolation, so a long suspend now resets.

## What it costs

- A process restart was free with the checkpoint. It now puts that router's traffic on the floor for about 4 s, and its policers drop borrowed traffic for about as long.
- Several adjacent dead routers are acknowledged only after 14 s: the longest hold time plus two flooding bounds. Before that, inner routers may not know that they were cut off.
  A partition of `longhaul` therefore takes about 20 s to come within 1% of the optimum. A sticky "I was cut off" in link state could shorten it; we did not build one.
- Safety now depends on the flooding bound in two more places. The policers back it up.
- The source grew. The owner's reservations and the controller's are still two implementations, because one has two phases per grant and the other a bridge.

# Ten thousand fault schedules

**Question.** Do the merged fixes of loans, inheritance, handovers and elections keep every invariant? That is 20 CPU hours, so it ran on one machine of 32 cores, in 40 minutes.

| Commit | Kind and first seed | Schedules | Violations |
| --- | --- | --- | --- |
| d8cdc70d | mixed, 98000000 | 700 | clock: 98000129 |
| 0dcbf80c | mixed, 99000000 | 1,950 | containment: 99001076, 99001429 |
| 0dcbf80c | inheritance, 98300000 | about 400 | **device share: 98300263**; release: 98300071, 98300335, 98300397; containment: 98300370; floor: 98300074 |
| 1207cf98 | inheritance, 98300000 | 1,200 | containment: 98300051, 98300453, 98300546; floor: 98300074; release: 98301094 |
| 1207cf98 | mixed, 99100000 | 10,000 | containment: 99102764, 99103963, 99109070, 99109871; clock: 99102925; policer: 99104287; progress: 99104980; floor: 99108545 |

Every second block of 20 inheritance seeds had `--devices`.

- The violation of the share was a regression, and is [fixed](bugs/heal-connects-claimed-device.md). Its author's 39 schedules had not shown it. Safety logic needs hundreds.
- 99108545 and 99109871 fail on 28551a09 too. The other six pass there, but any change shifts the draws, so that shows no regression. 28551a09 had none in 2,000, which a rate of 8 in 10,000 gives one time in five. We ran no baseline of equal size.
- In the three `release` violations that we read, the claimed router was `empty`, and so admitted nothing anyway. We did not find why its claim outlasted the deadline.
- In 98300546, a rollout's phase gave a router an empty plan while others returned. In 98000129, a router with the right time took that of a starting neighbour whose wall clock was 2,151 s off.
  In 99104287, a slice held 80% of two arcs more than their policer passed, 8 ms after a paused router resumed. The arcs' capacity held.

Command sequences 0 to 499 on 0dcbf80c: 26 have a violation (25 before), all of predicted losses. 49 refusals were harmless (50 before).

## Their causes

Each seed was replayed on its commit, with a note at every change of a router's generation, store, clock and claims.

| Seeds | Cause | Result |
| --- | --- | --- |
| 99104287 | A skipped switch of the policers did not count as a skipped step | [Fixed](bugs/missed-policer-step-exceeds-policer.md) |
| 99103963 | A replaced leader repeated its announcement | [Fixed](bugs/replaced-leader-repeats-announcement.md) |
| 98300546 | A restored result had an empty routing | [Fixed](bugs/restoration-stops-router.md) |
| 99104980 | An unlisted copy did not poll a restarted router | [Fixed](bugs/unlisted-copy-ignores-restarted-router.md) |
| 98301094 | The claim had ended. `Forwarding.inheritance`, which the checker reads, was not updated while the router admitted nothing | Fixed; no traffic was affected. `test_the_claim_of_a_failed_heir_ends_at_a_router_in_quarantine` |
| 99109070 | The router's device had never confirmed its link, so it was rightly revoked. The checker looked for lagging devices only at logged events, and had counted the link as up for 19 s | The checker now also runs at every event while a device lags |
| 99102764 | A suspended member on its safe plan resumed with a generation that the others had forgotten | Open: `test_paused_member_without_the_revoked_allowance_stops_no_router_when_it_resumes` |
| 98300051, 98300453 | A controller that reached only a cut-off router announced a generation, which arrived 0.1 to 0.6 s after the heal | Open: `test_an_announcement_that_arrives_after_a_heal_stops_no_router`. A router could refuse it by its own link state. That was not built: a heal a moment later has the same result, and a member with late link state would delay every revocation |
| 99109871 | A vote of skewed clocks ended by its timeout, and set a running router back by 1 s | Open: `test_a_majority_of_skewed_clocks_confirms_a_time_before_the_timeout` |
| 99102925 | A clock that was 1 s behind was stopped for 1.8 s. In holdover it counts votes within twice the clock error, so one neighbour at -1 s confirmed it, and all took that time | Open: `test_no_majority_confirms_a_clock_that_was_stopped_for_under_two_clock_errors`. That width spares running routers a step after a pause, and was left alone |
| 98000129 | After a blackout, a router between two wrong wall clocks took their time. It passes on no vote that is far from its own clock, so the right ones on its two sides never formed a majority | Open: `test_right_clocks_form_a_majority_across_routers_with_wrong_ones`. Far votes are dropped because nothing would revise them; keeping them needs versions, which [the design](electing-one-time.md) avoids |
| 99108545, 98300074 | A start connected routers that had all restarted, so none had grants. The start, the links' release and the revocation's timeout of 3 s add up to 5.0 to 5.2 s, with share messages of 0.4 s | Open: `test_the_floor_ends_within_the_deadline_when_a_start_connects_routers_without_grants`. The cause is inferred from that script, which has the seeds' topologies and last faults. A shorter timeout would only revoke loans more often |

Further inheritance schedules with devices, 550 on the fixes of that time, had three violations:

| Seed | Cause | Result |
| --- | --- | --- |
| 98401061 | As 99108545 | Open |
| 98401180 | A result counted on a revocation that an unresponsive member blocked. It moved a router to an arc that the disconnected one held, so that plan had no allowance | Open: `test_a_result_that_counts_on_an_unfinished_revocation_stops_no_router`. Withholding it like an empty target would also hide it from the resolution of swaps. There was no time to test a narrower rule |
| 98400071 | A router whose device lagged took the time of its only running neighbours, whose wall clocks were wrong. The checker left out its links, and so missed that it had no time source | The checker now counts those neighbours as faults, unless one is a time source |

Other runs on those fixes added these. The last was not traced.

| Seed | Cause | Result |
| --- | --- | --- |
| 98401087, inheritance with devices | A router raised its end of a link, took its loan again, and paused before its advertisement had left. A loan revocation did not await it, since it seemed unreachable. The shares of an arc summed to 1.116; the router had no allowance there, and the policers held | Open: `test_a_revocation_awaits_a_router_that_pauses_before_it_advertises_a_heal`. It breaks the assumption that link state floods within 1 s. No fix was tried |
| 99200631, mixed | A restarted router brought back a migration step that the others lacked | Probably the [forgotten migration](bugs/lost-stores-forget-migration.md) |
| 98402125, siblings | `floor` | Open |

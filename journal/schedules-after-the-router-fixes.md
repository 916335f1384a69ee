# Fault schedules after the routers' fixes

The schedules now check liveness during migrations, detect some pauses after 12 s, and restore disk images after an outage. They ran on four
busy cores while the fixes were made, on several commits: about 2,200 mixed (900 of them before any fix), 200 migration and 440 loan schedules. That is too few to give a rate,
and only the last 209 mixed ones ran on the final routers and controllers. Every change of the code draws other schedules.

| Seed | Invariant | Cause | State |
| --- | --- | --- | --- |
| 51000152 | clock | [The checker](bugs/group-starts-with-wrong-clock.md) took a starting router for a time source. | fixed |
| 51000401 | capacity | [A first fix](bugs/wrong-time-revokes-routers.md) discarded a revocation on a stopped clock. | fixed |
| 163, `--migrations` | containment | The checker protected a router that had no allowance before. | fixed |
| 57000036, 57000076 | liveness | The schedule began an outage after the faults should have ended. | fixed |
| 57000196 | containment | A controller and a router were stopped together with their clocks, during a revocation. At the resume the announcement seemed recent, and the router spread a generation that the others did not know and that had not ended. | [fixed](bugs/forgotten-generation-stops-routers.md) |
| 57000131, 163 | containment | A router was fenced during a migration, when its safe allowance was empty, and the migration was then undone. By reading: the leader still had the empty one in its table, so its next plan kept nothing for that router. | [fixed](bugs/cancelled-migration-leaves-no-allowance.md) |
| 55000136, `--loans` | provisioned | An owner resumed beside a cut, and waited 14 s for the routers behind it before it released the floor. | open, like the expected failure in `tests/router/shares/test_reactions.py` |

A later campaign ran 7,058 mixed schedules from seed 71000000, on seven commits while its finds were fixed. Eight failed. The last 2,072 ran on the fixed routers and controllers, and two of them
failed: [a forgotten generation](bugs/forgotten-generation-stops-routers.md) and [a stale vote](bugs/vote-outlasts-clock-step.md).

Both are fixed. A third campaign, from seed 81000000, again ran on several commits, and partly with selected faults. It found these, all fixed:

| Seed | Invariant | Cause |
| --- | --- | --- |
| 81030616 | clock | [A response that was read late](bugs/late-response-sets-clock-back.md) |
| 81040336, selected faults | containment | [A lost, finished migration](bugs/missed-step-of-another-slice.md) |
| 81050079, selected faults | progress | [A write on a clock that was ahead](bugs/corrected-clocks-stop-all-routers.md) |
| 81080176 | containment | [The generation of an expired plan](bugs/forgotten-generation-stops-routers.md) |
| 81100084 | limits | [A restart beside a paused router](bugs/failure-behind-paused-router.md) |
| 81110610 | lease | [A write across a correction](bugs/slow-write-outlasts-clock-correction.md) |

## Two checks that a second reader called weaker

- **A starting router is no time source.** The old rule required a right clock of a router that had received no message, which no protocol can meet.
  A router that is connected to a majority or to a running source is still checked, whether or not its neighbours are starting.
- **A router with an empty safe allowance need only be ready to admit.** Only the second deployment of the migration schedules has such routers. From the first
  migration command on, liveness and containment used to be off for every router. Without that deployment loaded, the condition is the old one.

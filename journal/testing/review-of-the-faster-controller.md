# A second reading of the faster controller

A second reader (a model), who did not write them, read the controller's changes of the speed work, from e621a9cf to 5b8a2660. It found no bug.

## What was read

| Change | What could break | Why it does not |
| --- | --- | --- |
| A neutral reply raises no barrier | A router has lost another instance's fence, and an earlier quorum still counts | It has no vote and its reservation was already 0. A rebuilt table or a missing report makes the reply not neutral, and its own plan awaits a later quorum |
| A router that returns and leaves again before its first plan gets no new generation | A standby beyond the second cut gives it a plan | That needs a quorum, which deposes the leader, or a later generation, which revokes the leader's side at the heal |
| A return does not restart a revocation | The router is in neither the members nor the revoked routers | Before the announcement it is fenced again as a member. Afterwards it must store the generation, which stops it |
| A majority's generation is a cycle ahead | The limit on IDs; a forgotten generation | The limit starts at 2^52. A forgotten generation can now outrank a new one for a cycle longer, which costs a revocation and no safety |
| Solves are cancelled | A flapping router cancels every solve | Cancellation ends once the cancelled jobs have taken as long as one solve, and restored routings renew the leases |
| One open poll per disconnected router | A dead connection hides its return | The call has a deadline, and link state replaces the channel |

The changes of `reported_link_state.py` and `backup_policies.py` were only skimmed.
The one existing test that changed, `start_leader_on_each_side`, got parameters whose defaults are its earlier values.

## What was run

240 scripted schedules on the simulated slice of five routers and two instances, with all invariants checked at every event. Each revokes one to four routers behind a cut.
It then heals the links or only the controllers' connections for up to 2 s, one to four times, with message delays of up to 0.8 s. The standby often takes the far side, and half of the rounds restart a router, with or without its store.
In 74 schedules a router was disconnected again after a neutral reply. None violated an invariant, and all routers had plans 90 s after the last heal. Nothing was run on processes.

## The later changes

Those up to 0fae0d6a were read, and not run.

- A lost store counts its lease from the process's start. No plan is accepted during a start, and every event that could make that time wrong voids it: a step of the clock, a pause, a rollback and a neighbour's restored image.
- An unannounced revocation follows a new cycle. Its end is still computed at the announcement.
- An announcement that no member has stored within 3 s is dropped if a router has returned. Nothing was released on the strength of it.

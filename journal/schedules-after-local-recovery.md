# Fault schedules after the redesign of recovery

Flooding, share recovery, the share rule, the clocks and the controllers' pacing changed together. Several schedules had violated an invariant once and passed on a later commit.
Any change of timing moves a schedule, so that proves nothing. Each was therefore traced on the commit on which it failed.

## The reported violations

| Schedule | Commit | Invariant | Cause | Fix |
| --- | --- | --- | --- | --- |
| `--shares` 440115 | b1913a19 | `capacity`, 110% | An echo of static shares from a router's previous run | 7cf60a74, below. It does not apply to b1913a19, so a scripted case stands in for the seed |
| `--loans` 60279 | 7aa6693e | `division`, by 0.288 | A new cut had a lower sequence than its writer's forgotten record, and so never reached the routers outside | c1312a50. Its rule alone makes the seed pass on 7aa6693e |
| `--shares` 450016 and 7300037 | b5ca829b, e53fe6d3 | `floor` | The timeout of 14 s while share messages arrive | b04080d8. Applied alone to b5ca829b, it makes 450016 pass. 7300037 passes on it |
| `--mixed` 7300059 | 102ec6bd | `progress` | A router held its links down after a backward step of its clock | 836f6b0f. Applied alone, it makes the seed pass |
| plain 29 | a33b4dbb | `containment` | A router distrusted its store for a write that it had witnessed itself | 41686e6b, below. Applied alone, it makes the seed pass |
| `--mixed` 57022 | unknown | `floor` | Not reproduced on six commits | |

## Three ways to exceed a share

In each, one side of a partition restarts, and the other side keeps the records of its previous run. `tests/router/shares/test_forgotten_records.py` scripts them on a line of 11 routers.
Without its fix, each lets the shares of an arc exceed the arc or its policer by up to 0.58.

1. **An old echo of static shares.** Routers that lose their disks forget `shares static`, and lend. At the heal, their echoes from before the restart arrive with the command,
   so every lender takes its share back at once. The first guess, a skipped migration step in the same batch, was wrong: the scripted case has no migration.
   590ba992 had rejected old echoes, except those of static shares. Routers of 0.5.0 do not repeat those after a restart, so rejecting them all would leave upgraded routers on the floor.
   A reset now says whether the router started with dynamic shares. Only then are its earlier echo and release void. Flooding a new echo at every restart would have cost a second advertisement.
2. **A healed cut that seems intact.** This showed in the state of seed 60279, beside its cause. Restarted routers learn an old cut from a link that is still held down. If that link then fails,
   they confirm the cut, though the routers outside heard of it long ago and have left the floor. A cut now carries the sum of its boundary routers' reset times, and any later restart of one of them breaks it.
   Comparing the cut's time with the resets would depend on the clocks. The cost is a new cut, about 1.25 s after a neighbour of a dead router has restarted; it was not measured on processes.
3. **A cut that its writer forgets.** The writer restarts in a second partition, and its next record replaces the cut on which the other routers still rely. The routers outside then hear only of the second cut.
   A router that a cut excludes now also starts the floor on the arcs of every owner that it could not reach.

One variant of the third remains, by reading only: the second cut *includes* the routers outside the first. Its writer must have restarted, be its slice's relay among them, and stall on the floor,
and both links must heal within 14 s of the second failure. Starting the floor for every cut would close it, but would put all routers on the floor of each dead router's arcs.

## A quarantine without need

A router that has rebooted distrusts its store if a restored neighbour announces a later lost write. In seed 29 it had heard of that very write from that neighbour, after its own start.
The neighbour's restore was therefore the later event, and the router now ignores the announcement. If their link was down during the write, it still enters quarantine, which is an expected failure in
`test_a_restore_stops_no_neighbour_that_has_rebooted_before_the_lost_write`. Comparing the sequence with the time of the start would cover that too, but a wrong clock could then hide a restored image.

## New seeds

Each worker took consecutive seeds from its own thousand. *Sides* is `experiments/shares/restarted_sides.py`, which cuts one region off repeatedly and restarts one side.

| Commit | Seeds from | `--shares` | `--loans` | Sides | Plain | `--operator` | `--migrations` | `--machines` | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e53fe6d3 | 7100000 | 14 | 13 | 0 | 4 | 3 | 3 | 3 | 40 |
| b04080d8 | 7101000 | 8 | 8 | 0 | 2 | 2 | 2 | 2 | 24 |
| 7cf60a74 before its rebase | 7110000, 7200000 | 4 | 2 | 73 | 2 | 0 | 0 | 0 | 81 |
| 41686e6b | 7120000, 7220000 | 36 | 33 | 49 | 11 | 9 | 6 | 6 | 150 |
| bdea54a8 before its rebase | 7130000, 7230000 | 242 | 242 | 311 | 62 | 61 | 59 | 57 | 1034 |
| total | | 304 | 298 | 433 | 81 | 75 | 70 | 68 | 1,329 |

They had 0 violations. That is weak evidence: the first two commits had all three bugs above, and 146 further schedules of *Sides* on b04080d8 had 0 violations.
Two of the three came from reading the rules and scripting the sequence. `experiments/shares/cut_model.py` found neither; extending it to forgotten cuts is the next step.

## Equal generation IDs in two slices

With `experiments/pending/controllers-wait-for-slow-routers.diff` of c1ce8338, plain seed 50 violates `share` (1.35 of 0.9). Both slices had a generation with the ID 2197815297, and an advertisement's
`generation_ids` name no slice. So a controller took a returning router's echo of the other slice's generation for its own, and gave that router's allowance away.

The IDs are equal because the simulation numbers each slice's controller instances from 1. With distinct nonces the seed passes. Real instances draw 24 random bits,
so two slices share a nonce with a probability of 6e-8 per pair, and must then also revoke in the same round.

An ID now contains its slice: the round is congruent to the slice's index, modulo the number of slices, which no migration changes.
`test_echo_of_the_generation_of_another_slice_completes_no_revocation` scripts the fault. Two other fixes were rejected. A slice in the echo is dropped by every router of 0.5.0 that
originates or forwards it. A slice in the nonce makes two instances of one slice more likely to share a nonce. A controller of 0.5.0 can still choose any round,
but its rounds follow the clock at a fraction of the new rate, so they stay below those of the upgraded slices unless it succeeds an upgraded instance.

# An audit of policies, operator commands and upgrades

A model that wrote none of this code listed the manual's promises, and checked them as an operator would. All labels and judgments are that model's.
Every run is a single one, on two cores that also ran other work. The scripts were specific to these networks and are not kept; each finding has a test, except where noted.

## Method

- **Processes.** A network of 8 sites and 11 routers in 2 slices, with three classes and log-normal traffic at about the capacity that the policy permits.
  The poller of `experiments/promises` read every router four times a second. A separate script resolved the rules from the circuit list, without the product's policy code or `verify`.
  - Run 1 (55 cycles of 4 s): failures of two shared-risk groups and of single links, two controller outages beyond the lease, killed and wiped routers, a rogue controller,
    a migration with a canary, a drained group, and a rollback.
  - Run 2 (40 cycles): the same migration with one slice frozen, the other on safe plans, a paused router and a wiped one; then a drained router cut off from its sibling, a power loss, a share outage and a rollback.
  - Two shorter runs used `circuit --tags` and the Python API.
- **Plans.** Random networks of 6 to 8 sites, a third of them with two routers, with random tags, exclusions and ceilings, against a separate arc-flow program for HiGHS.
- **Files.** 25 variants of a policy file, 67 of a circuit list, 28 mistakes in rules, and 28 spellings of tags and their columns.

## Promises

| Promise | Evidence | Result |
| --- | --- | --- |
| No plan, backup or safe plan uses an excluded link or transits an excluded site | 635,000 checks of polled paths, with 1,876 polls of routers on safe plans | Held |
| A rule of both policies holds throughout a migration; a new one holds in a slice after its `commit`; rollback works | both runs | Held |
| A hard ceiling is never exceeded | the sum of the routers' rate limits at 1,460 instants | Held, **except under a rogue controller** |
| A pair's latency bound is exceeded only instead of a drop | the polled splits of one pair | At most 2% of its traffic was above it in a cycle without a fault, and up to 46% during faults; whether a drop was the alternative was not checked |
| `plan` obeys the policy, and its upper bound is the optimum | 40 networks, 13 also with a deployment | Held. The plan carried 94.6 to 100% of the bound; the three below 99% were not traced, and have classes |
| Traffic exceeds a soft ceiling only instead of being dropped | 166 plans | **Failed in 7; fixed** |
| After its upgrades a sweep loses nothing | 30 networks, each bundle that the result does not name as disconnecting | Held. **Failed with tagged `--candidates`; fixed** |
| A drained group carries nothing once the command returns | 12,000 polled paths | Held |
| `undrain --group` keeps another drained group's links | | **Fails for nested groups** |
| `--json`, `--reason`, `events` and the API agree, and refuse bad arguments by name | about 50 commands | Held |
| A bad policy is refused by name | all variants | Held. An empty file is a valid policy, as documented |

`shadow`, the Open vSwitch driver and the addition of a router were not audited.

## Fixed

| What an operator saw | Cause, and fix |
| --- | --- |
| `--upgrades` bought two excluded circuits that cut a site off, and printed "no failure loses traffic that has a path". With a ceiling, its "lower bound" of 12 exceeded a sufficient set of cost 10 | A tag binds a whole bundle, but the cuts assume that a circuit only adds capacity. A candidate that would change its bundle's rules is now refused |
| `plan` showed a link at 62% under a soft ceiling of 50%, where 47% fits | The routing under the soft ceiling overfilled another link's hard one by 0.001 Gbps, so whole demands returned to their old paths. That solve now leaves 0.01% of each hard ceiling. It reduced the excess in 7 of 166 plans, to zero in 4, and raised none by over 0.5 Gbps. A margin of 0.1% was worse in one |
| `show demand` blamed the controller's `estimate` at a hard ceiling, and showed headroom of 21 Gbps where 1 was left | Inspection ignored the policy. Budgets and headroom now use the capacity under the ceiling, and the causes `ceiling` and `exclusion` are new. The metric of exhausted shares had the same fault |
| A deployment from before `circuit --tags` silently undid the tag, and `provision --from` did not mention tags that an export had lost | Only names and capacities were compared. Both now compare tags |
| `leased/satellite`, `satelite` or a zero-width space silently exempted a link | `plan` and `provision` warn of a tag that resembles one of the policy. `circuit` names each tag that no rule uses |
| `plan CLUSTER` was refused after a `circuit` command had made a rule unsatisfiable | It checked the deployed policy as if it were new |
| `--mode lp` took a hard ceiling without a word | It warns |
| `provision` counted routers in its column `sites` | It counts sites |

## Found here, and fixed later

[Enforcing the policy](policy-enforcement.md) has the fixes.

- **A faulty controller exceeded a hard ceiling:** 71% on a link limited to 50%, and 99% on one limited to 80%. Each router checks its plan against its slice's whole share, and policers passed a share of the
  physical capacity. The existing test with a rogue controller missed this: its policy has an exclusion, for which routers refuse the rogue's detours.
- **Measured loads exceeded a hard ceiling while paths changed:** in under 1% of polls, by up to 20 points, while the rate limits were within it. The first guess was a real violation.
  An emulated link adds replaced flows to its reading, up to the policer's limit.
- **`undrain --group` returned the links of a drained group that lay inside it,** such as a cable in a duct. Records did not say which command drained a link.

## Left open

A newly excluded link showed load 0.45 s after the command returned, although the routers had left it 1 s before that. Those are replaced flows too. This has no test.

Both runs missed the throughput promise: the first while a controller was rogue, and the second in 4 of 26 cycles (worst 88.5% of central), around the power loss and the share outage.
These were not traced. A simulation of the power loss held it, so cycles of 4 s on two cores are a likely cause.

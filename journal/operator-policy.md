# The operator's policy: its file, its changes and its verification

## Problem

None of the usual production policies could be set. One link ran at 91% with no fault, where 63% was possible, and `plan --max-utilization`
predicted a setting that could not be deployed. This entry covers how a policy is stated, carried and checked.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where it lives | In the deployment's `Network`, unset without rules | An intent record that floods, like a drain. Safe plans and trained shares depend on the policy, and a migration already has a canary, a loss check and a way back. Provisioning `backbone` with `--from` takes 22 s on 2 cores |
| What it stores | Names, resolved against the topology on use | Indexes. They go stale when `provision --from` inherits the policy, or `circuit add` appends a tagged link |
| How a link is named | Circuit ID, tag or its two sites | Its row. A fresh export has other rows than the deployment, so one file would select different links |
| A tag on one member | Binds the bundle | Exclusion per member: a bundle hashes every flow over all members |
| A tag on a site | Forbids transit | Forbidding its links, which disconnects the site itself |
| Which pairs must stay connected | All | Only those with history. A pair that starts later would be dropped without a message |
| `provision --from` without `--policy` | Inherits | No policy, which silently removes an exclusion. `prepare` refuses a deployment that predates the policy for the same reason |

A tagged circuit that joins a bundle in use was first going to be added in two migrations, tag first. That protects nothing: the member
carries traffic from when it is connected, which is before the command. The guide says to tag the bundle first.

## Verification

`lab.verification.policy` resolves the rules again from their names. A test compares it with a third, literal reading on random policies.

- **Which policy binds a table.** The first version allowed any policy in force within the clock error of the table's time. The planted tests showed
  that this excuses the whole first plan after a commit. The binding now follows the order of the router's own log.
- The second version assumed that a plan accepted after a commit belongs to the new deployment. On `backbone` as processes it reported 10 violations. In the one
  examined, the plan was validated before the commit and reached the disk 41 ms after it. `PlanAccepted` now names the deployment, and a second run had none.
- **Latency bounds are soft**, so a violation needs evidence of room. The first rule judged each cycle's end alone. On a simulated `backbone` with classes (seed 77, 1,000 bounds at
  3% above the lowest latency) it reported one pair: 30% of 0.22 Gbps was 0.9 ms over, from a refit at 13 s until the next cycle's plan. That is a real spill,
  too small to cause a replan. The verdict then needed two cycles in a row; that excuse was [narrowed later](policy-enforcement.md#the-checks).

## Bugs that the tests found

- With two deployments loaded, a router's share rule used the active policy with the *other* deployment's tags, whenever both had the same size. Routers still obeyed, since
  they validate against the active deployment. `copy_policy` now carries the names with the policy. Its gain was not measured alone.
- The loss check kept a frozen plan's paths although the new policy excluded them, and could apply the old ceiling.
- With an added sibling, the loss check dropped that router's part of the traffic from the prediction, or counted it twice. It now refuses a router whose links cannot carry its part.

## Measured

`backbone` (seed 8123) as processes on 10 cores, cycles of 17 s, from no policy to a hard ceiling of 95% with 25 bundles excluded, and back as far as the commit.
Two runs, on a machine with other load. The second has the fix of the tags, and other changes.

| | Run 1 | Run 2 |
| --- | --- | --- |
| `prepare --force`; `commit` of one slice; of the other seven; `finish`, in s | 10; 12; 35; 9 | 13; 13; 41; 8 |
| Back: `prepare`; `commit`, in s | 16; 68 | 14; 57 |
| Throughput, of the optimum: mean; worst cycle | 99.17%; 98.26% | 99.27%; 98.50% |
| Worst link with only the new policy in force, of its ceiling | 99.8% | 99.9% |

`plan` on `backbone` with classes takes 2.5 s without a policy, and 3.9 s with 2,001 rules (single runs).

## Adding a router

`provision --from` matches routers by name. The emulated traffic follows: a replayer asks one of its routers for the active deployment every 2 s, and
restarts its feed if the ingress routers differ. Without that an added router would never be offered traffic, and no test could show the move.

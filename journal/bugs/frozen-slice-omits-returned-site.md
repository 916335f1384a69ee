# A frozen slice sent nothing to a site that had returned

**Found by** a model that tested the running cluster.

**Symptom.** A slice that was frozen while a router was paused lost 7% until `unfreeze`, with no link above 39%.

**Cause.** A plan had policies only for reachable endpoints. The same left a returning site without traffic in a slice whose
controller had failed meanwhile, and after every heal until the next plan.

**Fix.** A plan gets a backup policy for each unreachable endpoint, with the rate limit 0 and one path over each arc that enters it.
The share that the plan leaves unused on those arcs is divided in proportion to the routers' rates. Adding policies to a frozen plan
afterwards was rejected, because a freeze promises unchanged paths.

The gain of a replan leaves out unreachable pairs. Otherwise every change of their rates counted as a loss of the backup policies.

**Cost.** One search per router in each plan during such an outage. In a simulated partition of four of `demo`'s sites in cycles of 20 s,
the cut's cycle fell from 96.4% to 96.3% of central, and the heal's rose from 98.0% to 98.4%.

**What stays.** The policies have no share on the arcs that a revoked router of the slice can reach, and before the last hop only the
router's existing allowance. A heal without a new plan can therefore still lose traffic. The modes without allowances have no such policies.

**Test.** `tests/controller/test_backup_policies.py`.

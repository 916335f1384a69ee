# Excluded links and latency bounds per pair

## The problem

An operator excludes tagged links for a class, in all pairs or between named sites. But every solve merged the classes of a pair: they
shared one set of paths, one set of backups, and interactive's headroom. An exclusion of `bulk` alone breaks all three.

## How the classes are separated

| Option | Cost | Verdict |
| --- | --- | --- |
| Apply the union of a pair's exclusions to all its classes | nothing | Wrong: a rule for `bulk` would drop interactive traffic in a failure. Not built |
| Keep one demand per pair, with a mask of permitted paths per class | The solver's tiers would need a flow per path and tier | Not built |
| One demand per class, always | Three times the problem, also without a policy | Not built |
| **One demand per set of classes with equal exclusions** | Only the affected pairs grow | Chosen |

`PathConstraints.merge_classes` labels each such demand with its highest class. The label selects the exclusions, so pairs stay unique and
sorted, and every stage runs unchanged on more demands. Two things had assumed that a path identifies its demand: the mapping of earlier paths to
the present demands, and the match with the anchor. Both now take the label too. A separated interactive demand cannot lend its headroom to its
own pair. We expected that to cost up to 2% under overload; see the figures below.

A search runs once per group of equal exclusions, on that group's sources. A mask per lane in the kernel would need one run, but would slow
every search. Without a policy, the deployments and reports of `demo` with failures and fallback, with and without classes, were equal to 887d9316's in every digit.

A bundle hashes over all its members, so one tagged member excludes the bundle, also while that member is down. A rule that followed link state
would let a returning member carry excluded traffic before any router had heard of it.

## When a new exclusion takes effect

Cutting the old plan at `commit` drops every pair whose paths are all newly excluded, until its controller has replanned, or for three cycles if
that is down. So an exclusion works like a drain: it takes effect with the router's first plan or safe plan of the new deployment, and `finish`
waits for those. A router that skipped the steps cannot rely on that. It gives the offending arcs a capacity of 0 for all its policies until its next plan.
Its paths stay those that it acknowledged, which the durability check requires.

## What we had missed

- The controller counted traffic without a permitted live path as a loss, because the site was still reachable. It then replanned at most reads,
  for as long as the failure lasted. The scheduler now omits that traffic, as it does for a site that is cut off.
- Backup policies were per endpoint. They are now per endpoint and class, so that a class resumes when its only permitted link returns.
- A safe plan keeps only 92% of two competing pairs within their bounds, where a controller keeps 100%. It reserves a part of the short link for the relaxed pair's backup.

## The figures

[The benchmark](../docs/benchmarks/exclusions.md) has the table: simulated, single runs, seed 101. Nothing was tuned.

Our first policy excluded all three tags for all traffic, and reached only 97.8% of the optimum on seeds 1 and 2. We suspected the path search, but the
report charged 0.03 points to paths, 1.1 to the estimates and 0.9 to the shares. Those tags had removed 10% of the optimum, so it was an overload.
The control `removed` deletes the same bundles without a policy, and gets the same 97.65% as `heavy`. We then defined the lighter `all-traffic`, and report both.

A warm step on the forecast of `backbone` with classes takes 38 ms without a policy and 92 ms under `by-class`, on a busy machine. Most of that is the
tripled demands. About a quarter is the search per group and the check of each hop.

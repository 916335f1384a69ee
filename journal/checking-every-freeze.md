# Check every freeze, and bound the search beside stopped routers

## Every freeze

`freeze` ran the guard only if a plan predated a link's drain or a commit. Two cases lost 38% and 11% in states that this list lacked, so we deleted it.

The guard compares the optimum with the frozen plans. Our first version then refused a harmless freeze, because the plans in force carried 79 of 80 Gbps: 1.15% "lost".
Plans rest on noisy estimates, and the controller's next ones would be no better.

| Option | Result |
| --- | --- |
| Compare with the optimum | Refuses harmless freezes wherever links are full. |
| Compare with the present plans | Not built. It is always 0 right after a drain, whose loss has begun already. |
| Raise the limit for a freeze | Not built. It hides a real loss of the same size. |
| **Subtract what the slice's present plans lack** | Chosen. It applies only if they follow every drain and commit, and lack at most the 5% of promise 5. |

So the old list still exists, but an omission in it now hides at most 5% of one slice's traffic, and never the loss of another slice or that after a fault's end.

A freeze is now refused beside a fault whose end the frozen plans could not use. It needs a majority of the routers only if its plans are outdated, as before.
The case `audit/fast-clock-reorders-later-commands` freezes inside a partition, where the guard predicts a cut after the heal. It tests the order of commands, and now passes `--force`.
That loss [is real](testing/review-of-guard-fixes.md): 18% after the heal.

## Stopped routers

Each stopped router doubled the search, since the bound counted its own traffic as lost. A router that is alone at its site now keeps its traffic in the bound, and no path of any plan transits it.
Treating it as a drained site would be unsound, because frozen plans cross those.

If such a router stays down, others can gain what it releases, before the change as well as after it. The bound therefore adds the smaller of the traffic that is lost anyway and that router's traffic.
Twelve stopped routers now pass. On 120 random cases with two stopped routers, the search agreed with a prediction of every subset.
Six stopped routers that are each another stopped router's only exit still exceed the limit, as a stopped region does.

## The duration

A prediction now ends after `--timeout` in a forced command, which continues without it. An unforced command is refused after 120 s, or `--timeout` if that is longer.
The default of 15 s would have refused harmless drains on a busy machine.

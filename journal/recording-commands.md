# Recording who ran a command and why

## Problem

`events` showed that a link was drained, but not by whom or why, and all steps of a migration read alike. Scripts had to parse the commands' text.

## Where the record lives

These were chosen by reasoning; there was nothing to measure.

| Option | Verdict |
| --- | --- |
| A log in the operator's directory | Operators work from copies of that directory, so no copy has every command |
| A field of the intent record | Routers of 0.5.0 drop unknown fields when they flood, so one version would have two contents. Records are never deleted, and most replies repeat all of them: 500 characters for each link that was ever drained |
| A field of the write, which each router that accepts it logs | Chosen. A command calls every router, so any one log has it. Routers of 0.5.0 ignore the field, and its `events` skips the record |

A router logs a command once, and not for a write that only takes the turn, so a refused command leaves no record. The user is what the client states: all operators share one certificate.
A drain is matched to the nearest command that names its target, because the first router to learn of it may be one that does not log commands.

Checked on processes with `demo`, once in each direction: the new commands on a cluster of 0.5.0, and 0.5.0's `freeze` and `events` on a new cluster.

A migration's step follows from the deployments that a router had before and after it, so old logs get the names too.

## Undraining a group

Two conduits can share a circuit. If both are drained, `undrain --group` for one must not return that circuit to service. A link's record does not say which group drained it,
so the command keeps the links of any other group that is wholly drained and has a link outside the named groups. It can keep one that was drained by coincidence. That is the safe error, and it prints the link.

## A site and one of its routers, both drained

Path constraints had one set of drained routers, and treated a site whose routers were all in it as one unit. They now also have the withdrawn routers, which stay outside that unit unless no other router is left.
A router whose only exit is a withdrawn sibling counts as withdrawn too, or it would have lost that exit. The guard's refusal of the combination is deleted.

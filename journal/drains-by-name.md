# Drains by name

## Problem

A drain was stored as the links or routers that it covered at the time. A router that was added to a drained site reopened it, and `undrain --group`
ended a link's own drain. A cluster of 0.6.0 must also upgrade node by node with its drains in force.

## Options

These were compared by reasoning, and the chosen one was checked against a model of the commands on 40 random sequences of 30 commands.

| Option | Verdict |
| --- | --- |
| New kinds of record for sites and groups, which each node expands by its topology | Routers of 0.6.0 drop unknown kinds, so they would neither store nor follow such a drain. Two loaded deployments would also expand one name differently |
| Always write the name of a link's own drain, and nothing else | Fixes the reported case. A link that leaves a group can then not be returned by `undrain --group`, and a partition still loses a drain (see below) |
| **Keep the records that routers follow, and add one hold for each drain of each link** | Chosen. A hold has a kind that 0.6.0 stores and floods |

A site needs no hold: only `drain --site` writes its kind of record, so an added router takes the state of its site's other routers.
A migration writes the records of new members at `prepare` and again before each commit. A forced drain takes no turn, so it reads the deployments again after its write.

## Partitions

One side drains a link, and the other side later undrains a group that has it. The later record wins, which would end the link's drain.
My first idea was to clear no link unless the group is known as drained. That loses the opposite race, in which the other side has drained the group.

So a group's `undrain` marks the record that it writes, with the link's negated checksum, and `Intent.from_records` lets such a record yield to any hold of that link.
That needs no topology. Nodes of 0.6.0 ignore the mark, so in a mixed cluster they end the drain in this one race, as they did before.

## What a name does not do

- A circuit that leaves a drained group stays drained until either is undrained. An export without its column of groups would otherwise end a drain during maintenance.
- `undrain --link` ends every hold of that link, as documented. A later commit does not drain it again.
- A site that 0.6.0 has left half drained stays so until `drain` or `undrain` is repeated: nothing tells it from an `undrain` that missed a removed router.

# Verifying a store after everything has rebooted

## Problem

A router [trusted its store](fail-closed-recovery.md) only with a marker in `/dev/shm`, or if every neighbour remembered its last
write. One dead or rebooted neighbour therefore cost a rebooted router 17 minutes without a controller, and its vote with one. A read-only
`/dev/shm` crashed every router.

That entry says that no rule can do better, because a joint reboot and a joint restore look the same. They do in every message. They do
not on the disk, unless the restore is one of whole images.

## Options

| Option | Result |
| --- | --- |
| Two witnesses in memory, and all neighbours but one vouch | Covers the dead neighbour, but not the rebooted ones, and still needs `/dev/shm` for the routers of one host. |
| Witnesses save each sequence before they confirm it | Not built. It adds an fsync elsewhere to every acknowledgment, and a slice whose disks are restored together would resume stale plans. |
| The marker on disk, kept out of backups by the operator | Not built: one careless backup would be unsafe. |
| The marker's inode number in the record | Misses `cp` onto the existing file. |
| The marker's `ctime` in the record, trusted unless contradicted | Not built: one restored image with both witnesses down would resume. |
| **The `ctime`, and after a reboot all neighbours but one respond** | Chosen. Every router but one reboots without controllers, and all resume in about 2 s. |

Two marker files take turns, so that a crash on either side of a commit leaves the stored record with a valid marker. Touching
the other one after the commit costs a second fsync: the median save of 20 kB takes 0.9 to 1.2 ms
instead of 0.6 to 0.9 ms, in three alternating runs on a shared machine. Without it, a backup of only the database would stay valid.

## The fault model is narrower

Restores of files stay safe, however many routers they cover. So does the image of one disk while one witness is down. What is newly unsafe is a
restored image when no responding neighbour remembers a later write, as after restoring images of a whole region. Before, that case and a
regional power loss both stopped traffic for a lease. A power loss is the more frequent, and nobody prepares for it, whereas whoever restores images
can delete the markers.

A router with one live neighbour acknowledges with one witness. Waiting for two would let dead routers silence a healthy one.

## Deployment files

Each node held only its own parts of a deployment, so nobody could supply those of a restored router. Copies on its neighbours
would fail when a region is restored, and copies on the controllers need ports that are closed between slices. So two routers of each
slice hold everything, which is 7 MiB on `backbone`.

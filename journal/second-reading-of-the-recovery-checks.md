# Second reading of the recovery work's checks

Each check that changed or was deleted after c1ce8338 was read by someone who wrote none of it. Where the verdict was in doubt, the original
assertion ran on the new code. Renamed members and changed signatures are left out. No changed test hid a regression.

## Changed checks

| Check | Change | Verdict |
| --- | --- | --- |
| `test_loans`: `release_leases_at_once` | Seed 0 became 1 | Seed 0 exposes the bug again. **Restored**, beside seed 1 |
| `test_loans`: `keep_cut_after_return` | Seed 5 became a scripted schedule | The script is as strict, but nothing showed that random schedules still find the bug. Seed 5 does not, and 8 of the seeds 0 to 59 do. **Restored** with seed 10 |
| `planted_bugs.omit_checksums` | Also disables the headend's digest check | The same bug in the new design. A headend now trusts its own relay to verify the checksums, so no check covers that hop |
| `test_a_copy_ends_the_floor_on_the_arcs_of_an_owner_that_returns_later` | The new revocation is patched off | Unpatched, the original fails because the router has more: all of its provisioned share, since every loan has ended. That is intended. **Added** the unpatched case |
| `test_a_repair_causes_at_most_17_updates_per_second`; two checks of share work under overload | Deleted | Internals of deleted timers. `test_rounds` bounds the updates per transfer, but no test bounds them per second or under overload |
| `test_only_a_large_change_of_the_bids_is_published` | Deleted | Internals of the deadband, but its replacement had no test. **Added** `test_bidder` |
| `test_flooding` | A tree replaces two uplinks | The bound on arcs is twice as strict; the overload factors are the same |
| `test_first_election_id_...` | The limit of a router replaces that of 0.4.0 | `check_fence` and its constants are those of 0.5.0, so it covers the supported upgrade |
| `test_local_recovery`: the newest cut | Found by sequence | As strict, with one more assertion |
| `test_unix_streams`, `test_unix_peer` | Frames; a status precedes the close | As strict: they still read to the end of the stream |
| `test_adjacency` | No patch of gRPC's backoff; the mock of 0.5.0 patches another method | Streams have no such backoff. The assertions are the same |
| `test_reactions`, `test_malformed_calls`, `test_classes`, `test_generated_counters`, gNMI's `test_reader` | More assertions, or lower tolerances | Stricter |
| Three expected failures of controllers | They pass | Stricter |
| `conftest.py` | Loads the machine code | Only `test_native_kernels` now runs the fit on numpy |
| `pyproject.toml` | The kernels' compiler may import numba | Only a child process runs it, and a test shows that a router does not import numba |
| `checking/`, `experiments/promises`, `lab/verification` | Routers in the place of sites | As strict |
| `lab/evaluation` | Traffic moves among siblings | The same with one router per site. With siblings, the central baseline follows a move at once, which is stricter |
| `fault_costs/replay.py` | No traffic over a bundle whose neighbour has not yet advertised it as up after a pause | Right, by reading; the run with 152% was not repeated. `blocked_links` contains the logged `down_links`, and the forwarder discards what arrives over them. The replay also omits the load on the blocked arc itself, which the polled utilization still includes |
| `fault_costs`: throughput and recovery | New table of events | The definitions are unchanged: the optimum's upper bound, 1% until the end of the phase, samples of 0.1 s. The figures in parentheses start later, and are not those of the targets |
| `fault_costs/table.py`: the workload | Outages and cycles of 30 s instead of 60 s; 10 to 35 s of observation instead of 50 to 190 s | **Looser.** Plans come twice as often, a relapse after the window is charged to the next event, and a return after 30 s can meet leases that one after 60 s does not. `python -m experiments.fault_costs` keeps 60 s |
| `fault_costs/table.py`: the order | The pause moved before the region's outage, after it had missed its target behind it | **Looser.** With two hosts that pause took 10.9 s. **Restored** as the cluster `pause-after-outage` |

## Bugs in the new code

Each was reproduced before its fix, except the import of another copy of the package. Of the drain beside an empty sibling, the approval was reproduced, and not the loss.

| Bug | Fix |
| --- | --- |
| The kernels' compiler wrote the object file to stdout. Anything that printed there, such as a `sitecustomize`, was cached with a valid checksum, and each process that linked it ended with SIGSEGV | It writes to a file |
| The checksum of a cache entry did not cover its sources, so an entry of another version passed under this one's name. The compiler could also import another copy of the package than its caller | The checksum covers the name, and the compiler gets the caller's `sys.path` |
| `drain --router` beside `drain --site` of its site reported that the router carries nothing, while paths still ended there. Path constraints have only the union of both kinds of drain | The guard refuses either order. With `--force` it remains: `test_no_path_ends_at_a_drained_router_of_a_drained_site` |
| The guard approved a drain whose only sibling is `empty`, which loses all traffic from the site. It modelled that sibling on its safe plan | The guard refuses it |
| A node buffered a message of up to 64 MiB on each connection before any call had named a caller, outside the pacing and the limits of callers | It refuses the frame at its header |

## Suspicions without a bug

- **Share streams** omit an array that equals the last one, and keep no copy of it. In 3,246 messages of four loan schedules, no sender changed an array afterwards, and each decoded message equalled its original.
- By reading only: a plan that omits its policies names its base by election and version, and is never sent across a boot nonce. A refit is deferred only while the limits in force fit the new budget on every arc.
  A renewal extends only the generation that it names. Frames use the same checks of tokens, users and certificates as gRPC, and a direct connection to the relayed gRPC server fails the check of the user.
- TCP's keepalive, unlike gRPC's, does not end a connection to a paused process. Hellos and the timeouts of calls do not rely on it.

## The containment violation of `SiblingSchedule(9400001)`

The router had never admitted traffic since its return. Its first plan had an allowance of 6e-17 on one arc, a rounding error that the check counts as admitting, and its second had 0.
The controller lacked the report of another router, and so had nothing to grant it for a lease. The loss is real all the same: the router announced itself as ready, and attracted
half of its site's traffic, while its next plans had almost no allowance for 40 s. `IngressAnnouncement` does not consider the allowance. The check is unchanged.

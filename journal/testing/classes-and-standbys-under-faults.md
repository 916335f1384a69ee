# Testing classes and standbys under faults

A model that tested the running cluster read the code of routers, controllers, stores and lending, and ran unchanged nodes as processes.

## Method

Three clusters ran for about 10 minutes each under [the audit's load script and checker](../../tests/cases/audit/checker/README.txt), with three
classes, four slices, one standby per slice and dynamic shares. A copy of the script, which is not kept, also delayed, stalled or failed `fsync`.

| Run | Sites | Cycle | Faults | Other conditions |
| --- | --- | --- | --- | --- |
| 1 | 16 | 15 s | 23 kills, pauses and cuts, old and empty disks, a clock offset, a slice without controllers | latency up to 159 ms, 22 commands |
| 2 | 13 | 30 s | 15, of which 7 on disks, and a clock step | latency up to 134 ms, 22 commands |
| 3 | 14 | 60 s | 35, up to three at once, with regions, whole slices and disks | TLS |

Each run had three cores, and some routers were short of CPU time in runs 1 and 3. Leads from the code were tried on networks of 4 to 8 sites.

## Results

The cases are in `tests/cases/core/`. All six came from reading the code or from the small networks.

| Case | Promise | Result |
| --- | --- | --- |
| `read-error-discards-store` | durability | One failed read at a start discards an intact store. |
| `drained-site-cannot-borrow` | throughput | 70% of central while a site is drained, without any fault. |
| `slice-without-controller-lends-needed-share` | fallback, lending | A router admits 34 of its unchanged 60 Gbps while its controller is down. |
| `healthy-relay-counts-as-late` | throughput | 84 to 94% with constant traffic in cycles of 20 s; 98.6% in cycles of 300 s. |
| `read-only-disk-stops-start` | durability | A node cannot open its lock file, and exits. |
| `interim-plan-ignores-latency-bound` | classes | Half of the interactive traffic takes 80 ms beside a path of 5 ms. |

In the three runs, no acknowledged plan was lost, no measured or replayed load broke the promise, and no node exited or logged an exception.
They showed the known issues of `status`, and of throughput under combined faults: `verify` gave worst cycles of 83.7%, 94.6% and 86.1% of central.
The first and the last are below the README's figure. The first was during a site's drain, just after three restarts.

The checker is out of date in three places. It assumes a floor of a tenth, and so reports shares that sum to 1.01. It raises `KeyError` if a router is killed
between saving a plan and logging it. With `--latency`, the load script fails if a slice has fewer routers than controllers.

## Leads

- In run 3, `verify` reported rate limits 2.367% of a link above the shares, in a cycle with a region's cut. The checker's only such excess was on routers
  behind the cut, which took up to 7 s to time their neighbours out and could not reach the link. The verdict may be false.
- In run 3, three restarted routers of one slice were still `empty` after the 5 s that are promised, and one was on the floor for some seconds more. Nodes were slow to answer then.
- With 1 s per `fsync` on every router, a standby replaced a healthy leader, and both considered themselves leaders for 10 s. Polls wait behind writes. With 0.5 s it did not happen.
- Runs 2 and 3 each had 2 to 3 s in which 6% of a headend's interactive traffic was above its bound.
- By the code, a slice in fallback, and a router with a full disk or a cut from its controller, also lend what their plans need, for as long as the fault lasts.
- By the code, a router exits at its start while `fsync` fails and a write-ahead log exists (`_load_without_writing`).
- By the code, a router that starts on a fast clock applies its replayer's conditions up to half a cycle early, and has no readings until they are due.
- By the code, a router with a full disk loses its vote at the campaign that follows another router's stop. A slice of two can then get no plans.
- By the code, a controller that leaks connections can use up a router's 4,096 concurrent calls, which its neighbours need too.

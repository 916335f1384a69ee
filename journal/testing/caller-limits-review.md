# Review of the limits per caller

A model read the fixes of `journal/caller-limits.md` and tried them on processes, on four cores of a busy machine.

## What broke

| Bug | Journal |
| --- | --- |
| An observer's gRPC requests took a router to 1.7 GiB | `bugs/waiting-grpc-requests-fill-memory.md` |
| Root's upgraded `drain` refused the 0.6.0 nodes of the directory's owner | `bugs/root-cannot-drain-released-nodes.md` |
| An expired generation made other slices' routers flood echoes | `bugs/expired-generation-names-other-slices.md` |
| `/metrics` had no budget | `bugs/scrapes-take-whole-event-loop.md` |

**A cost for healthy use.** On a router of `backbone`, eight observers' STREAM subscriptions of 3,877 leaves at 1 s got 4 or 5
samples in 10 s, where 0.6.0 gave 11 for 70% of a core. Four got 10. The budget is meant to do that, so the gNMI reference now states it.

## What held

- Twelve routers with TLS, `--gnmi-reads` and `geltrun web`: 45 s of pauses of 1 to 2 s in one slice, then its rolling restart.
  Once each with new, 0.6.0 and alternating nodes. Traffic was back within 0.5 s of the last pause, and of the last router's first reply.
  There were at most seven revocations in a minute, far below the rate of generations, and no refusal by a new limit.
- A controller's gNMI `Get` on `backbone` took 3 to 12 ms, as in 0.6.0. Beside the eight subscriptions, an observer's `GetState` took at most 0.14 s.
- `limits/faulty-callers-hurt-no-other-slice`, after these fixes: 100.00% and no link failure.

## Leads

- Plans and downloads of `fleet` and `growth` were only compared with their limits by reading. Name resolution, pause detection and the solver's process were only read.
- A command that refuses a listener for its missing token reports "No response", without the cause.
- A loop of connections that the metrics port refuses is outside its budget, as are its TLS handshakes. Before the budget, 500 scrapers took no link down.
- gRPC reads a request of up to 64 MiB before it is refused, which takes about 190 MiB.
- Beside a driver that needs over 2 s per change, echoes may lag behind a faulty controller's generations.

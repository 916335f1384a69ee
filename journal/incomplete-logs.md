# Verdicts from incomplete logs

## Problem

A machine with six of 180 routers lost power for three minutes. The report showed the six as up, 95.9% delivered where the routers counted 92%, and
rate limits 11% of a link above the shares. [An audit](audit-of-dynamic-shares.md#a-third-round-on-virtual-machines) had left four smaller excesses open:
two began in the last 50 ms of logs that were copied from running nodes, and two after the last records of routers that lost power.

## Causes

1. A power loss can tear the last record. The reader dates that gap by the next record, which is the restart. The outage was inferred from the
   event before the restart, so it had no duration.
2. A router synced its log only after a plan. A headend's reaction to a smaller share was lost, while the other slice's growth was on another disk.
3. Copies of running logs end at different instants, and the replay held each router's last state until the longest log ended.

The audit's logs were not at hand, so we reproduced its findings with release 0.3: runs of `demo` (seed 131, on-off traffic, cycles of 10 s) in which
three routers are killed together three times. With whole logs the overload promise holds. `experiments.lost_log_records` then removes records.

| Records removed | Release 0.3 | Now |
| --- | --- | --- |
| each log ends within 0.3 s of the others | limits 29% of a link above the shares | held; 0.7 s unknown at the end |
| unsynced records, while plans are frequent | held | held; 0.5 s unknown |
| unsynced records, while the controllers are paused | a link at 103%; limits 47% above the shares | held; 12.5 s unknown |
| the same with a torn end and no supervisor's record | a link at 127%; 78.3% delivered | held; 20.6 s unknown; 70.0% delivered |

The whole logs of the last two rows give 71.0%. So missing records alone produce both of the audit's kinds of excess. That does not prove that nothing
happened in the audit's gaps, but its clients saw no overload either.

## Options

| Option | Verdict |
| --- | --- |
| Sync the log before every grant and acknowledgment of a share | Every overload would be on disk, but a slow disk would delay the shares of all slices. Rejected on paper. |
| Sync periodically, and assume that older records are on disk | A stalled disk breaks the assumption, and nothing shows it. |
| **Log a heartbeat with each periodic sync, and trust nothing after the last record** | Chosen. It needs no assumption, and also judges older logs, with longer unknown intervals. |
| Skip an unknown interval altogether | One empty log would then excuse every router. Instead the known routers' load is checked as a lower bound. |
| A fourth status, `unknown` | Outside tools depend on the three values, and every power loss would erase the verdict on a whole run. The intervals have their own key. |

A supervisor that outlives a router appends a heartbeat to its log, so a mere crash leaves nothing unknown.

## Link readings and the cycle's line

The routers' link readings totalled 86% of the policies' bytes. An arc [stops counting a flow](data-plane.md#ordering) once it learns that the headend has
replaced it, and the replacement needs up to a second per hop. That cost 1% at three changes per cycle, but dynamic shares made it 33. A reading now adds the
replaced flows as far as they fit the share and the capacity. Drops and the peak utilization still come from current flows alone.

A cycle's line could print more delivered than offered, because it summed the endpoints' last rates. At one instant a rerouted flow can arrive on both paths,
the previous row's traffic is still in transit, and a dead router's last rate never ends. The line now has what live headends admit, less what links drop.

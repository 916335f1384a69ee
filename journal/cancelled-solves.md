# Cancel a solve instead of discarding its result

## The problem

A controller ran each solve to its end, and then discarded the result if a link had failed meanwhile or the [earlier routings](returning-regions.md) were better. The next solve waited for that.
The controllers' states in a drill of `fleet` on 219 machines (41c96333, seed 9703, one run) showed four kinds of wasted solve:

| When | What happened |
| --- | --- |
| A partition | The job started 1.3 s after the cut, and the polls showed the disconnected routers at 2.1 to 2.6 s. It ran until 2.8 to 4.0 s, and a second one followed |
| A heal | A job started at the first healed link, took 1.3 to 1.9 s, and was discarded |
| A return | A job started with the outage's shares and took 4.5 s, while they grew by 4.6%. That was below the threshold of 5%, so its result replaced the restored routings: rate limits fell from 130 to 109 Tbps |
| A cycle's start | The cycle's job waited up to 1 s for a repair, whose rollout it then replaced |

## Options

| Option | Result |
| --- | --- |
| Cancel wherever the result would be discarded, and never twice in a row, as before | Rejected by argument. A failure's first report would use up the one cancellation within milliseconds, and the second job would be rolled out for incomplete link state |
| **Cancel until the cancelled jobs have taken as long as the last complete solve** | Chosen. Under endless failures a plan is then at most one solve later than before |
| Solve in a child process, which can be killed and shares no GIL | Not built. On the 219 machines a solve's wall time was only 0 to 30% above its CPU time. On one saturated machine it was 5 to 15 times as long, of which the wait for a core explains about 3. [The copies cost 140 ms](planning-step-roofline.md#the-gil) |

The solver polls a flag every few milliseconds (`solver/cancellation.py`). The core sets it, and forgets the job at once, so the simulation needs no thread and the next job can start while the last one unwinds.
A cancelled job leaves no warm start. A cycle's job that was cancelled now also waits until link state is complete, like a repair.

The restored routings supersede a job once 2% of the budget has returned, not 5%. That needs no bound, since those routings are in force and renew the leases.

## The pause after a rollout

The next replan used to wait as long as the last solve and rollout had taken, up to 2 s, so that load could not feed itself. On the 219 machines that was 1.2 to 2 s before each replan for new shares, while the routers used 9% of their cores.
Neither a solve nor a round trip is a sign of busy routers. So the pause is now only what a rollout takes beyond 1 s.

## What each change gains

The fences of a campaign also counted as an installation, during which no job starts. So the solve without the dead routers often began only after their revocation. It now runs beside it.

In a scripted slice, two adjacent routers of seven stop silently. Seconds until the others have acknowledged their final plans:

| Round trip; solve | 41c96333 | With cancellation | And a solve beside the campaign |
| --- | --- | --- | --- |
| 0.2 s; 0.5 s | 2.8 | 2.8 | 2.3 |
| 0.2 s; 1 s | 3.3 | 2.5 | 2.5 |
| 0.8 s; 0.5 s | 5.4 | 5.4 | 4.4 |
| 0.8 s; 1 s | 6.4 | 4.4 | 4.4 |

A job that is running when the earlier routings are restored is cancelled too. It had replaced them with a plan for the still split network, which they replaced again 6 s later.
That change, the threshold of 2% and the shorter pause have tests, but **were not timed alone.**

# A clock that does not step

**Reversed** in who may correct a clock, by [a vote of the whole network](clock-voting.md).

## Problem

Nodes read the wall clock. [A router that saw it step](fail-closed-recovery.md) held its bridge and dropped its grants until the clock
was corrected: 2 to 4% of all traffic for one machine of 6 routers. A suspend looked like a step, because `CLOCK_MONOTONIC` stops in one, so the
router did not resynchronize. Two neighbours that started with the same error confirmed each other.

## Options

| Option | Result |
| --- | --- |
| Handle each step (before) | The costs above, and step handling in five modules. |
| Relative leases, without a common time | Not built: a lease must hold across a reboot, and the proof of the bridge uses common times. |
| Follow the neighbours' median continuously | Not built: every sample is late by one delay, so the whole network would drift backwards. |
| A fixed offset for the life of the process | Not built: 10 ppm leave the tolerance of 1 s in 28 hours. |
| **An offset that is corrected at the start, and then slewed towards the wall clock within 0.5 s of the neighbours** | A step of 20 s interrupts no router. A start that is an hour off costs about 0.1 s. |

Who may correct a starting router? If any running neighbour could, the first machine to boot after a blackout would give the whole
network its time. If the oldest clock won, one faulty router could restart all others. So a clock counts only once most of the router's
configured neighbours have agreed with it.

## What failed

- A correction to the nearest edge of the measured interval left the clock one link delay beyond a neighbour that was already at the
  tolerance (`lease`, 1 of 240 schedules). Corrections now take the midpoint.
- A router whose only responding neighbour died had no clock left against it, and confirmed its own (1 of 240).
- The share agent now starts after the clock is confirmed. Until then the policers held both shares of a migration, 180% in total (11 of 240).
- A hypervisor stops the boot clock too. The resumed router took its first response as enough, although that response's clock was
  100 s ahead (13 of 600 schedules). No bundle now comes up across clocks that disagree.
- I first used `CLOCK_BOOTTIME`, because it follows NTP's rate. But chrony slews a wrong wall clock back at up to 8%, which put a slice at 133% of
  its share in the simulation. The node clock now counts `CLOCK_MONOTONIC_RAW` plus the suspended time.
- A router followed its wall clock, was corrected back by its neighbours, and repeated that every 28 ms (1 of 360 schedules). It now tries
  each setting of the wall clock once.
- A router that started 2.3 s off among few neighbours was never corrected, and later starters took its time. A clock that was
  confirmed without a quorum now stays provisional, and is corrected when a quorum responds.

Routers that a hypervisor stopped together still accept each other's traffic at the resume. At that instant the case equals a step of their
machine's wall clock, which must cost nothing. Their plans date from one moment, and the others have their links down, so no link is overloaded.

A replayer has no peer that tells it the time. It ignores steps, but a wrong clock at its start stays wrong.

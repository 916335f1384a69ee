# An idle router that gets no plans keeps a link idle

**Found by.** A model that tested the running cluster. **Open.**

**How it shows.** A router with a full disk offers 5 of its forecast 47 Gbps. Its slice carries 58% of what fits.

**Cause.** Its safe allowance is reserved from the moment that its lease ends before the others'.

**Why it stays, by reasoning.** Three promises of the brief conflict. The controller can stop at any time. That router must then fall back when its lease ends, the others keep their later plans for three cycles, and no link may be overloaded.
Ending the others' plans with its lease would break the second of these, and would help for only three cycles.

**Test.** The case of this name is an expected failure.

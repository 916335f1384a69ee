# A chain of detours was never claimed, or only after minutes

Found by `benchmarks.random_networks`: seeds 2020 and 116 carried 91 to 94% of central.

**Causes.**

1. A pair fitted only if a second pair took a long detour, which moved a third one onto another. The drop price covers one detour, so the pair was dropped first.
2. A small excess raises a price by about 0.5 per round, and a reading had 21 rounds. Seed 2080 took 110 s to converge. Slices that were short meanwhile
   returned to their static routing for five minutes.

**Fix.** A long arc costs lower classes less, at an unchanged drop price. On a small network, unconverged rounds continue up to 150 per reading.

**Failed attempts.** Twice the drop price took twice the rounds. A gain of up to 2 oscillated. Larger steps while an arc's excess stays flat saved only a fifth of the rounds.

**Cost.** Claims of lower classes take a long link somewhat sooner.

**Test.** Those seeds in `tests/test_random_networks.py`.

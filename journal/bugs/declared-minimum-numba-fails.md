# The declared minimum of numba failed

**Found by** a model that tested the running cluster.

**Symptom.** With numba 0.61, `run`, `simulate` and `verify` ended with a `TypingError`.

**Cause.** A kernel took the `max` of a float and a bool.

**Fix.** It converts the bool first.

**Test.** The case `lifecycle/declared-minimum-numba-fails`, which installs the lowest versions. The tests'
environment has one numba only.

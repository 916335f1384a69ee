# The solver needed a writable cache

**Found by** a model that tested the running cluster.

**Symptom.** With a read-only package and no home, importing the solver raised `RuntimeError`.

**Cause.** numba's cache raises if it finds no writable directory.

**Fix.** The kernels are then compiled without a cache, with one warning.

**Cost.** Such a process compiles at each start.

**Test.** `test_kernels_run_without_a_writable_cache_directory`.

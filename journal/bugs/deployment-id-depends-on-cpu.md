# Deployment id depends on cpu

Found by a model that tested the running cluster and its commands.

- **Symptom:** One scenario got another deployment ID on a CPU without AVX-512.
- **Cause:** numpy's `power`, `log` and `exp` round differently by instruction set, as do OpenBLAS's products. Training
  amplifies that, and the ID hashes the result.
- **Fix and cost:** The commands provision in a child process with the baseline kernels of both libraries, which adds
  about 2 s. Stored deployments keep their IDs. It was checked by disabling features, and not on a second CPU. Another
  architecture or C library may still give another ID.
- **Rejected:** An ID that hashes the inputs would give one ID to deployments with different shares, which nodes could
  then mix.
- **Test:** `tests/te/provision/test_reproducible.py`.
- **Second cause:** The solver's kernels used fused multiply-add if the CPU had it, so `NUMBA_CPU_NAME=generic` gave another ID.
  They no longer do. A warm planning step of `backbone` takes 36.2 ms instead of 33.9 (`benchmarks.roofline`, medians of three
  runs). Compiling generic kernels only for `provision` would have doubled the first compilation.

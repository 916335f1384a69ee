# A rerun deleted the user's files

**Found by** a model that tested the running cluster.

**Symptom.** `simulate --output DIRECTORY` deleted files under `logs/`, `trace/`, `reference/` and `migration/`, and a whole cluster in `nodes/`,
once any earlier command had left `.geltrun.lock` there. A refused `configure` was enough. Reading the code showed two more losses of that kind:
a scenario or deployment that had been an earlier run's *input* was overwritten, and so was a user's file with a name such as `faults.json`.

**Cause.** The lock file's existence counted as proof that every reserved name was a run's, and directories were deleted whole.

**Fix.** `storage/run_replacement.py` decides by file. The lock file lists the checksums of the copies of inputs. Results count only beside a valid
manifest of a run that writes them, and inside their directories only known names are deleted. A deployment that is the input is no longer rewritten.

**Rejected.** A list of all files, written when a run ends, misses those of a killed run. A list of names without checksums outlives `rm -r *`,
which leaves the hidden lock file.

**Cost.** The copies are hashed at each rerun. An edited copy needs another `--output`. Release 0.4.0 left the lock file empty, so in its
directories the deployment still counts as a copy, for one rerun, and [the scenario needs other evidence](rerun-overwrites-edited-scenario-of-release-4.md).

**Test.** `tests/storage/test_run_replacement.py`.

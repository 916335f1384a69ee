# `commit --slice` was checked as the whole migration

**Found by.** A model that read the code.

**Symptom.** In a script, a migration took 50 Gbps from one slice and gave as much to another. Committing only the first passed.

**Cause.** The gains of slices that stayed prepared offset the loss.

**Fix.** The guard also predicts the state in which those slices have the old circuits and the smaller shares. The check of the whole migration stays.

**Cost.** Up to three more predictions for each state that `commit --slice` checks.

**Test.** `test_commit_of_one_slice_is_not_offset_by_the_gain_of_another`.

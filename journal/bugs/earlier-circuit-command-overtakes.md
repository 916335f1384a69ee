# An earlier `circuit` command overtook a later one

**Found by.** The case `maintenance/earlier-command-reverses-later-one`, in 1 of 2 runs on a busy machine.

**Symptom.** The later command exited with 2, because a slice had "since loaded" another deployment, and the earlier capacity stayed.

**Cause.** A command writes its ballot only after its prediction. The earlier one could prepare meanwhile, so the later one's source was outdated.
A ballot that was written just then also stopped the earlier command with its migration open.

**Fix.** The later command completes such a migration, with the earlier command's checks even under its own `--force`, and derives its change again. It never completes a confirmed `migrate prepare`.
Writing the ballot first was rejected: a refused command would then stop a valid one, and the race would only be shorter.

**Cost.** Two migrations in that case. The earlier command fails, although its change takes effect first.

**Test.** `test_later_resize_takes_over_from_one_that_overtook_it`, with four interleavings.

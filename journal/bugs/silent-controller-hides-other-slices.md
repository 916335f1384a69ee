# A controller's short log hid the other slices' misses

**Found by** a model that read the changed checks of 0.6.0.

**Symptom.** If one controller's log ended early, a cycle in which another slice carried half of its traffic was `not_exercised`.
And a cycle was `held` if the silent slice's traffic lifted the total above 95%, although the others' would be judged alone if it was down.

**Cause.** The check knew the total's ratio, and not which slice was silent.

**Fix.** Each slice has a margin: its delivered traffic less 95% of central's. The verdict stands if the sum has the same sign with any subset of the silent slices.

**Test.** `test_a_silent_controller_hides_no_miss_of_another_slice`.

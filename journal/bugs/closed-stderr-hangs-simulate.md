# `simulate` hung once its standard error was closed

**Found by.** A model that tested the running programs.

**Symptom.** It waited forever, without using the CPU.

**Cause.** tqdm keeps its lock if a write fails. The simulation's progress thread ended that way, and the evaluation's bar waited for the lock.

**Fix.** Every progress bar discards its output after a failed write.

**Test.** `test_a_closed_standard_error_stops_no_computation`, and the case `clients/simulate-hangs-on-closed-stderr`.

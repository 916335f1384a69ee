# A solver's death went unnoticed, and its output could end the router

**Found by** a model that read the code of 0.6.0.

**Symptom.** A solver that died while idle failed the next job, so its slice stopped lending. A line that it printed
could raise `ValueError` in the router, which exited.

**Cause.** Nothing watched the child between jobs, and results shared its standard output.

**Fix.** The router polls the child's output between jobs, and repeats a job once in a new process if an earlier one
fails. Results have their own descriptor, and any exception of an exchange fails only that job.

**Test.** `tests/router/shares/test_solver_process.py`.

# SIGTERM to a loading `start` left nodes running

**Found by** a model that tested the running cluster.

**Symptom.** After a supervisor's crash, SIGTERM to its successor left the surviving nodes running, if it came before their adoption.

**Cause.** During its imports `start` had no signal handler. Afterwards it stopped only the nodes that it had already adopted.

**Fix.** `start` blocks SIGTERM and SIGINT until it can handle them. At its exit it claims and stops each remaining node that has no supervisor.

**Cost.** A stop waits for the imports.

**Still open.** A signal during the interpreter's own start, before `main`, leaves the nodes running, since none of the program has run. The next
`start` adopts them. Starting under `env --block-signal=TERM` passes the test below, but only moves the window to that program, and a unit with it
would fail before coreutils 8.31.

**Test.** `test_sigterm_to_a_loading_supervisor_stops_the_nodes`. The expected failure is `test_sigterm_before_main_stops_the_nodes`.

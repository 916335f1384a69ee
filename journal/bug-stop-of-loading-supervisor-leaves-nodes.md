# SIGTERM to a loading `start` left nodes running

**Found by** a model that tested the running cluster.

**Symptom.** After a supervisor's crash, SIGTERM to its successor left the surviving nodes running, if it came before their adoption.

**Cause.** During its imports `start` had no signal handler. Afterwards it stopped only the nodes that it had already adopted.

**Fix.** `start` blocks SIGTERM and SIGINT until it can handle them. At its exit it claims and stops each remaining node that has no supervisor.

**Cost.** A stop waits for the imports. A signal during the interpreter's own start, before `main`, still leaves the nodes running.

**Test.** `test_sigterm_to_a_loading_supervisor_stops_the_nodes`.

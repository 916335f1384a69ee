# A node was restarted before its predecessor had released the lock

Found by `tests/router/test_durability.py`, which failed in 3 of 4 runs on busy cores.

- **Symptom:** Just after a SIGKILL, the next start ended with "a process that is already running holds node.lock".
- **Cause:** Since supervisors adopt nodes, they take a zombie for an ended process. Linux reports the state of the main thread,
  and closes a process's files only when its last thread ends.
- **Fix and cost:** A zombie with other threads still counts as running. No cost.
- **Test:** `tests/lab/supervisor/test_process_exit.py`.

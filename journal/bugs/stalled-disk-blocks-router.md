# A slow or stalled disk blocked a router

**Found by** a model that tested the running cluster.

**Symptom.** With 0.5 s per write on one router, other routers' links reached 126% for up to 4.8 s after a failure. With a frozen file system
the router lost all of its links, and fell back 11 s late.

**Cause.** The event log, the diagnostic log and a replayer's log of reads were written on the event loop.

**Fix.** Each is written by a thread. Events past a bound of 32 MiB become a gap, followed by the state that changed inside it. Heartbeats no longer
wait for the previous fsync, since a node without them looks paused.

**Rejected.** Compressing on the event loop and only writing in the thread: a moved log must restart with keyframes, and only a system call can
tell that it was moved. A short wait per event would keep events safe from SIGKILL, but adds up on a disk that is just faster than the timeout.

**Cost.** SIGKILL now loses the events that are still queued. A plan is still acknowledged only after its event is synced. CPU time was not measured.

**Left.** Nodes still *read* deployments on the event loop at a migration step, and a controller opens its store there when its core restarts.

**Test.** `tests/storage/test_background_log.py`.

The case `plans/slow-disk-overloads-link` shows the overload.

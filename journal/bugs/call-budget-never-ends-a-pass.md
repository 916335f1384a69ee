# A flood of calls took a router's links down although each call had a budget

**Found by** the run of all cases on a busy machine: `core/concurrent-polls-stop-other-slice`, which CI does not run, failed five times in five.

**Symptom.** One controller kept 4,000 polls open. Its router's links went down for 1 to 4 s, and another slice admitted 33 to 39 of 40 Gbps.

**Causes.**

1. The budget is a token bucket that refills by the wall clock. While the router waits for its core, or works outside the charged steps, it refills as fast as it drains.
   One pass of the event loop then ran every call that was ready, and took up to 1.8 s. Hellos are sent between passes.
2. Each abandoned call left a reference cycle: its cancelled task, the traceback, and the frames that name the task. Collecting 80,000 such objects took 0.15 to 0.27 s of CPU time.

A wrong guess: the kernel's growth of the descriptor table. It takes 0.07 s in all.

**Fix.** Once a pass has run a budget's steps for 50 ms, the others wait for later passes. A connection's task ends without an exception. The first fix alone passed one run of two.
With both, a collection takes at most 0.1 s, for the 4,000 live connections.

This may be what once took a hub's links down on `backbone`.

**Test.** `test_steps_that_wait_for_a_core_leave_the_rest_to_later_passes`, `test_abandoned_call_is_freed_without_a_garbage_collection`. Both fail without it.

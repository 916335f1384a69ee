# A stream hung after a reset that followed unread frames

**Found by** a model that tested 0.6.0.

**Symptom.** A controller that resumed after a pause never reopened the status stream of a router that had died.

**Cause.** After `POLLERR`, libuv stops polling, and uvloop runs the reader once. The reader returned after one
frame, before `recv` reported the error.

**Fix.** A reader that stops before `recv` would block asks for `SO_ERROR`, and then reads to the end. It costs one
system call per wake-up. The other readers of `node` wait for one event and register again, so they are not
affected.

**Test.** `test_frames_before_a_reset_are_read_and_the_next_read_fails`; the case of this name.

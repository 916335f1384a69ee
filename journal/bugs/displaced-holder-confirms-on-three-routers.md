# A displaced command could be confirmed unseen

**Found by** a model that read the code of 0.6.0.

**How it showed.** On scripted routers, the holder of the turn confirmed a `freeze` on three of seven routers. A claim that displaces it needs only the other four, so its check can miss that write.

**Cause.** The claim needed a majority, but the holder's write only three copies.

**Fix.** A write under the turn needs a majority too. One router then has it on disk before the later claim, and returns both in one reply.

**Cost.** An unforced `drain` or `freeze` that loses its majority after its check exits with 3.

**Test.** `test_write_of_the_holder_is_confirmed_only_on_a_majority` in `tests/ops/operations/test_turn.py`.

# A stream without a message kept a paused router alive

**Found by** a model that tested 0.6.0.

**Symptom.** A router that paused between a stream's header and its first message kept that link up indefinitely.

**Cause.** Silence was counted only once a message had shown that the neighbour sends hellos.

**Fix.** It also counts until the first message, with the documented hold time of 3 s.

**Test.** `test_a_stream_without_any_message_has_the_hold_time`; the case of this name.

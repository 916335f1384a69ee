# A negative or NaN offset raised an internal error

**Found by** a model that read the code.

**Symptom.** `Telemetry/Read` ended with `UNKNOWN` and a traceback.

**Cause.** The error's text used a variable that the skipped half of a chained comparison assigns.

**Fix.** It is assigned first.

**Test.** `test_read_with_an_offset_that_is_not_a_number_is_refused`.

# A router's drain was confirmed although its device never got it

Found by a model that tested 0.6.0.

**Symptom.** The agent had lost its session with the device. `drain --router` exited with 0, and the device kept 100 Gbps.

**Cause.** The command exempted a single silent target, which is right only for transit traffic. Its wait for the ingress traffic skipped a router whose device could not be read.

**Fix.** A withdrawn router must respond, unless all of its links are down. It must then report a readable, programmed device without traffic. Otherwise the error names what is missing.

**Cost.** The drain of a running router that the operator cannot reach is recorded, but exits with 3.

**Test.** `test_withdrawal_needs_a_measurement_unless_the_router_is_switched_off`, and the case `devices/router-drain-confirmed-without-device`.

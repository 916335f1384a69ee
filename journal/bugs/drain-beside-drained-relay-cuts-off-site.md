# A drain cut off a site that sent through a drained router

Found by a model that tested 0.6.0.

**Symptom.** `drain --link` predicted no loss, and all 80 Gbps of a site were dropped. Its only exit was a drained sibling.

**Cause.** The guard's link state lacked the stranded routers, so it counted that traffic as lost before the command too.

**Fix.** The model derives them after each change of its drains or faults, with the function that routers and controllers use.

**Test.** `test_drain_of_the_link_to_a_drained_relay_is_refused`, and the case `sites/drain-beside-drained-relay-cuts-off-site`.

# The guard expected loans during an outage of share messages

Found by a model that tested 0.6.0.

**Symptom.** A drain predicted no loss, and a slice then admitted 2.7 of its 80 Gbps.

**Cause.** The model took the share mode from the operator's intent, so every slice could borrow.

**Fix.** A slice in which most routers lack the grants of most arcs is a fault that may end, like a down link. Until then it neither lends nor borrows, and its routers' arcs have the provisioned shares.
A router reports only the number of such arcs, so an outage of a minority of a slice's routers is still not predicted.

**Test.** `test_drain_is_predicted_without_the_loans_that_an_outage_prevents`, and the case `operations/drain-ignores-share-outage`.

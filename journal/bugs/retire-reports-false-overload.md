# A retirement read as 250% on an emulated link

**Found by** a model that tested the running cluster.

**Symptom.** `circuit retire` made a router report 250% for up to 0.8 s, while the policies in force gave 98%.

**Cause.** The step that lowers the capacity follows the headends' acknowledgments through the operator's command, which carried no causal context.
So the arc still counted replaced flows. The forwarder also put the new capacity into its old reading.

**Fix.** The operator's calls, and the flooded intent records, carry the context as a controller's calls do. A reading keeps its capacity until
the step that follows at once.

**Rejected.** Ignoring all flows of the old deployment would hide a step that really comes too early. Urgent steps only shorten the error.

**Left.** The context has room for 256 routers, so the false reading remains possible on a larger network.

**Test.** `test_a_lower_capacity_is_compared_only_with_acknowledged_flows` and `test_an_operator_relays_the_causal_context_of_every_slice`.

# A node that was down kept a mistyped address

**Found.** The model that made `prepare` send addresses noted it.

**Cause.** Only running nodes got the corrected address of an added router. A node that returned asked the mirrors only for addresses that
it lacked.

**Fix.** Until an added router has responded once, a router or controller asks the mirrors in turn for its address. It adopts one at which
that router responds. Trusting a mirror outright was rejected, since it may have been down or restored too.

**Cost.** Every node makes two calls in 3 s while an added router has been down since that node's start. A controller restarts its core to
use the new address.

**Test.** `test_nodes_with_an_outdated_address_correct_it` in `tests/ops/operations/test_added_site.py`.

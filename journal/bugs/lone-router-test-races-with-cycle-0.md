# Three tests of access failed now and then

**Found by** a run of the whole test suite on busy cores.

**Symptom.** `test_clusters_with_one_authority_refuse_each_other` waited 60 s for a router's reply: in 7 of 60 runs, ten at a time on five cores.

**Cause.** The tests start one router without its neighbours, and cycle 0 began 3 s after `configure`. A router that starts later than that
takes no request until a neighbour has responded, as in 0.4.0, because it may have missed a revocation. It has no link to forward on meanwhile.

**Fix.** These tests check who may call, so their cycle 0 now begins after 600 s. Their assertions are unchanged.

`test_a_second_start_changes_nothing` once ran until its timeout. By reading, its second cluster took the port of a node that was still loading,
and so did not exit. The test now waits until every node listens.

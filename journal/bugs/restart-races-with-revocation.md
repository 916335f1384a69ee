# Rate limits were counted on links that their traffic could not reach

**Found by** a model that tested the running cluster.

**Symptom.** During rolling restarts and a region's cut, `verify` reported rate limits 2 to 2.4% of a link above the
shares.

**Cause.** A controller gives away a router's allowance once one end of each bundle around it is down. The replay still
counted the router's limits on every link of its paths, until the router itself noticed. So the verdict was false.

**Fix.** The replay ends a path at its first dead link. A router whose neighbours have all logged its links as down
loads no link. Its lost traffic is not excused.

**Cost.** Each link failure or heal routes every table again. A region that only one side has cut off still counts for
up to 3 s.

**Test.** `test_a_router_whose_neighbours_refuse_its_traffic_holds_no_share` and
`test_rate_limits_hold_no_share_beyond_a_dead_link`.

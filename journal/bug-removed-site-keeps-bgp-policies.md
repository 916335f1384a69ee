# Going back left a removed site's policies in GoBGP

**Found.** The model that audited the connectors against their specifications noted it.

**Cause.** A controller withdraws only the policies of its own sites, since slices can share a daemon. After the commit the site was no
longer one of them.

**Fix.** The controller passes the sites that it loses to its next announcer, which withdraws their policies once. Withdrawing every unknown
site was rejected: it would remove an added site of a slice that has committed earlier.

**Cost.** A controller that is killed between its restart on the old deployment and its next call to GoBGP still leaves them.

**Test.** `test_policies_of_a_removed_site_are_withdrawn_once` in `tests/protocols/bgp/test_announcer.py`.

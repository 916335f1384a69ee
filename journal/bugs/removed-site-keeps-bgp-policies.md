# Going back left a removed site's policies in GoBGP

**Found.** The model that audited the connectors against their specifications noted it.

**Cause.** A controller withdraws only the policies of its own sites, since slices can share a daemon. After the commit the site was no
longer one of them.

**Fix.** Each slice has its own path identifier in GoBGP, so a controller recognizes its policies whatever their site. It withdraws those of a
removed site at its first acknowledged plan, because until then its own deployment may be outdated.

Withdrawing every unknown site was rejected: it would remove an added site of a slice that has committed earlier. The first fix passed the
removed sites to the next announcer in memory, so a controller that was killed at the commit still left their policies.

**Cost.** An upgraded controller replaces each of its policies once. Those that 0.4.0 announced for a site that is already stopped stay until GoBGP restarts.

**Test.** `test_restarted_controller_withdraws_the_policies_of_its_removed_site` in `tests/protocols/bgp/test_announcer.py`.

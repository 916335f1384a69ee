# An enforced site drain removed paths through a sibling from BGP

- **Found by:** a model that tested 0.6.0.
- **How it showed:** After `drain --site`, BGP announced only a backup for a router whose plan used its sibling.
- **Cause:** The announcer had its own rule for the routers that a path may cross, which exempted only the headend.
- **Fix:** Routers and the announcer both call `LinkState.list_avoided_routers`.
- **Test:** `test_a_drained_site_keeps_the_paths_through_its_own_routers`, and the case `devices/site-drain-withdraws-bgp-policies`.

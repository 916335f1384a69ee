# The drain of a sibling's only link moves its traffic, but not its allowance

**Found by** a model that tested inheritance on processes. **Open.**

**How it shows.** A slice has no controller, and the only link of one of a site's routers is drained with `--force`. Its sibling gets all traffic, and admits 32 of 55 Gbps on plans, or 49 of 80 on safe plans. The command predicts that loss.

**Cause.** `router/ingress.py` counts a drained link as unusable. `router/inheritance.py` counts only failed links and drained routers.

**Not tried.** The heirs could count drained links too. But that router is still a last resort, unlike a drained one, so it can get traffic back without any change of link state, and would then hold 1% of its allowance.

**Test.** `test_a_router_inherits_from_a_sibling_whose_only_link_is_drained` is an expected failure.

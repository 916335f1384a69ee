# `--upgrades` omits a link that is not full

A model ran `tests/te/offline/test_plan_against_highs.py` on seeds 920000 to 920299. The 1,500 comparisons with HiGHS agreed. In one of
the 300 comparisons of upgrades with an added circuit (920075), a circuit on a half-empty link gained 0.02 Gbps but was not listed.

A demand's floor is capped by the width of its path. A wider link raises that floor, which changes who gets the full links.
Only full bundles were tried. Now a bundle whose width caps the floor or protected part of a limited demand is tried too, which costs
one solve each. That seed is in the test. Seeds 940000 to 940299 then showed no difference.

# A long pair kept other slices off several links

Found by a model that tested the running cluster. Every cycle carried 57% of central.

**Cause.** A slice claimed what its provisioned shares would carry at any price, also where each Gbps displaced one on each of three links.

**The conflict.** No routing there keeps both that guarantee and 95% of central. The 95% is the brief's promise.

**Fix.** While the network loses over 3%, relays count the arcs on each pair's routes that drop its own class. From two such arcs, the guarantee
shrinks until all such guarantees together cost 2% of the throughput. A pair on one full link, interactive traffic, and a slice beside a faulty one keep it whole.

**Cost.** Such a pair can carry far less than with static shares: 9 of 90 Gbps in the case.

**Tests.** `test_a_long_pair_yields_several_full_links_to_another_slice`. `test_a_long_pair_keeps_what_its_static_share_would_carry` has the expected failure.

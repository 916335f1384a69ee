# `verify` took over 15 minutes for ten minutes of faults

- **Found by:** a model that tested 160 routers under overlapping faults. Its logs were not kept.
- **Reproduction:** Simulations of `backbone` and of 160 routers with dozens of faults took 17 s. With 1,500 link failures added to one cycle it took 24 CPU s if that cycle held promise 5, and 86 s if it missed it.
- **Cause:** A cycle under 95% needs hundreds of solves, and a run of short cycles can have dozens of those. The number of workers followed only from pairs times cycles, so few sites with many routers got one.
- **Fix:** The size of the logs counts too. States are solved in the order of their loss instead of their duration, in batches that double instead of quadrupling, and without latencies. That cycle took 72 s instead of 86 s, in one run each on a busy machine.
- **The main cause,** which those simulations missed, was found by a model that audited 180 sites on processes. Each link fault decoded both ends' whole logs again, in one process. After a freeze those have every plan's paths, and took 0.3 s instead of 5 ms. Each type of event is now a separate part of the temporary file, so a selection decodes only its own types. The history of that run then took 35 s, instead of over 5 minutes. The paths also stay encoded until a check needs them.
- **Still open:** Such a cycle remains about a CPU minute on `backbone`. A lower bound for a group of states would need central to be monotonic in capacity, which it is not on estimates.
- **Test:** `test_a_selection_decodes_only_its_own_types`, `test_verify_has_workers_for_the_long_logs_of_a_small_network`, `test_the_states_with_the_largest_loss_are_solved_first`.

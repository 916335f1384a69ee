# Replayed shares diverged from those of whole routers

Found by `test_replayed_grants_return_like_those_of_whole_routers`, after an unrelated change of the prices.

**Symptom.** Grants returned 20 to 40 ms later in `simulate` than in a simulation of whole routers.

**Wrong guess.** The rounds had just come to depend on whether the next bid has arrived, so batching was suspected. But a simulated router
also handles each message at once, and no such bid had arrived where the rounds first differed.

**Cause.** A router runs its share agent's timers before each input and again after it. So it merges the advertisement that a timer produces before
the protocol runs. The replay merged it a microsecond later, and its relays took the same readings twice. That changed their bids slightly, and 280 s later
one converged two rounds sooner. A paused router of the replay also kept only its last reading, whereas a whole router smooths all of them.

**Fix.** The replay follows the router's order in both. With a power loss, a restart or a pause of 300 s, the two now agree in each of about 1,500 rounds and readings.

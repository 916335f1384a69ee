# `events` omitted the commands before cycle 0

- **Found by:** a model that tested 0.6.0.
- **How it showed:** Commands that took effect between the nodes' start and cycle 0 were in no timeline.
- **Cause:** The timeline and the default period began at cycle 0, to hide what nodes lack while they start.
- **Fix:** Commands, drains, freezes and migration steps are listed from any time, with a negative cycle. The period of `events` starts at the first of them.
- **Test:** `test_events_lists_the_commands_before_cycle_0`, and the case `operations/events-omits-commands-before-cycle-0`.

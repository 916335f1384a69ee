# A new leader's first heartbeat was dropped, and the next standby deposed it

**Found by** a model that tested [the limit on open polls](heal-with-two-leaders-violates-throughput.md) as processes. No release has this bug.

**How it showed.** With three instances and round trips of 80 ms, both takeovers by instance 0 were followed by a second one.

**Cause.** A poll was dropped while another was open. A takeover is due two poll intervals after a reply, so just while a later poll is open. The monitor counted the dropped heartbeat as sent, and sent the next one 2 s later.

**Fix.** The last poll waits for the open one, like any other request.

**A second cause.** One of ten takeovers still had a second one, beside other cases on two cores: instance 2 followed instance 1 after 0.54 s, before its next poll could show the heartbeat. The delays differ by 0.75 s, but the standbys' polls can be 0.5 s out of phase.
A simulation of ten phases showed it in one: the takeovers were due 0.23 s apart. A standby now counts its delay from the timeout of the heartbeats, which each reply dates, and not from its own poll.
They are then 0.72 s apart in every phase, and up to 0.5 s sooner. Round trips of over about 0.25 s can still cause a second takeover. CI does not run the case.

**Test.** `test_a_router_has_only_one_open_poll`, `test_only_one_standby_takes_over_at_any_phase_of_their_polls`, and the case `core/dropped-first-heartbeat-causes-second-takeover`.

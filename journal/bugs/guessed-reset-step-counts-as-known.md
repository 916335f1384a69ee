# A sibling's bound hid the guessed bytes of a reset

- **Found by:** a model that generated counters with two faults.
- **Symptom:** After a reset during a failover, `shadow` read 80 for 70 Gbps, and did not mark that as unknown.
- **Cause:** The step of a reset gets the rate before it. Only the part of a rate above the other counters' upper bounds was unknown, and a slow counter's bound is a third too high.
- **Fix:** The guessed bytes of a lost step are unknown too. A last invalid step is lost until another follows.
- **Numbers:** In 70 histories with both faults (seeds from 40000), 80 polls were over 12% off, and now 3. With 2.7 scrapes per update, 14.0% of their polls are unknown, instead of 7.8%. With a reset alone nothing changed.
- **Still open:** Traffic that moves away and back within two updates around a reset gives 79 for two polls. One poll of a failover with ten scrapes per update gave 60.
- **Test:** `test_a_reset_during_a_failover_gives_no_wrong_rate`, and the expected failure `test_a_reset_during_a_brief_failover_gives_no_wrong_rate`.

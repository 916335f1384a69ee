# gNMI dated a live counter up to 0.25 s too early

- **Found by:** `test_samples_give_the_offered_rate`, which failed in about half of its runs on a busy machine.
- **How it showed:** two samples 1 s apart gave 250.4 to 250.9 Gbps instead of 250.
- **Cause:** A regression of 89905b9f. After three quick reads, the interval between the reads counted as the refresh interval of a cache, and later changes were dated by that phase.
  We first suspected the emulator's clock, but it never ran backwards.
- **Fix:** An interval counts only if a read within it saw no change. No independent tester has tried this.
- **Test:** `test_a_live_counter_is_current_after_quick_reads_and_a_gap`.

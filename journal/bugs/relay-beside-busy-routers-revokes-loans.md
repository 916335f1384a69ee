# Relays that had CPU time revoked all loans while their neighbours had none

- **Found by:** the audit at 180 sites, once, on 14 saturated cores.
- **How it showed:** 8 s after a partition of 15 routers had healed, the relays of four slices revoked all loans. The next cycle delivered 90.9% of the offered traffic.
- **Cause, by reading:** A router waits four times as long for grants if it is short of CPU time, or if 16 routers heal. The relays run at a higher priority, so neither held, but the owners whose grants they awaited were late.
- **Fix:** It also waits that long if a live neighbour's hellos say that it is short of CPU time.
- **Cost:** If share messages are really lost beside such a neighbour, the floor lasts 14 s instead of 3. Busy owners that are no neighbours of the relay still cause a revocation.
- **Test:** `test_grants_that_are_late_after_a_heal_among_overloaded_neighbours_end_no_loan`. It sets the sequencer's input itself, so only a run of processes covers the runtime's part.

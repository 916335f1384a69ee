# CI on eight cores

**Problem.** CI was written for 32 cores, and now has eight and 90 minutes.

- pytest uses 112 CPU minutes. On eight cores beside a load of 30 to 50 it took 30 minutes, and no test failed. It is unchanged.
- With two cores for each case, four run at once. 124 of the fixed cases took 6,940 s together, so all would need about 50 minutes. A case uses half a core on average.
- Two cases now share each pair of cores, which is the core per case that 0.6.0 had. Those 124 passed that way. Open cases, and those of `dedicated_cores`, still run alone.

The whole run then took 45 minutes, of which pytest had 18 and the 208 cases 25.

No case left CI. A CI run had failed on one of 201 cases, and the part of its output that was kept did not name it. So the runner now ends with the log of each unexpected result.

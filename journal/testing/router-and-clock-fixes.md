# Testing the fixes to routers, clocks and stores

A model that tested the running cluster made about 20 short runs on 4 to 6 routers.
It found [early-wrong-clocks-split-network](../../tests/cases/core/early-wrong-clocks-split-network/README.txt), which predates these fixes.

| Fix | Verdict |
| --- | --- |
| A revoked router with a full disk resumes | Held in one run with restarts of the router and the controller. It resumed in 2.4 s, and admissions stayed within the link. |
| A deleted write marker is created again | Held in one run with ten deletions per second. Two writes failed, and the next plan was installed. |
| Clock errors are corrected before cycle 0 | Held for 1.8 s in two runs. An error of 1.2 s stayed in one run; see below. |
| Earlier bridges, late clock responses, probes after a loan revocation, dated counters, expired frozen plans, the status of cut-off leaders | Only read. |

The predictions for a stopped frozen router and a lower segment depth were neither read nor run. No cluster included 0.4.0.

## Leads

- In a mesh of four routers with clocks at +0.6, +0.6, +0.6 and -0.6 s, the last kept its time, against the documented 1.06 s.
  `select_time` counts direct votes at the full tolerance, and so may confirm a clock before the median has a majority.
- A slice that borrows nearly all of a link carried 91% and 94% in cycle 1 of two runs, while another cluster started on their cores.

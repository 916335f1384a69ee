# Ten thousand fault schedules

**Question.** Do the merged fixes of loans, inheritance, handovers and elections keep every invariant? That is 20 CPU hours, so it ran on one machine of 32 cores, in 40 minutes.

| Commit | Kind and first seed | Schedules | Violations |
| --- | --- | --- | --- |
| d8cdc70d | mixed, 98000000 | 700 | clock: 98000129 |
| 0dcbf80c | mixed, 99000000 | 1,950 | containment: 99001076, 99001429 |
| 0dcbf80c | inheritance, 98300000 | about 400 | **device share: 98300263**; release: 98300071, 98300335, 98300397; containment: 98300370; floor: 98300074 |
| 1207cf98 | inheritance, 98300000 | 1,200 | containment: 98300051, 98300453, 98300546; floor: 98300074; release: 98301094 |
| 1207cf98 | mixed, 99100000 | 10,000 | containment: 99102764, 99103963, 99109070, 99109871; clock: 99102925; policer: 99104287; progress: 99104980; floor: 99108545 |

Every second block of 20 inheritance seeds had `--devices`.

- The violation of the share was a regression, and is [fixed](bugs/heal-connects-claimed-device.md). Its author's 39 schedules had not shown it. Safety logic needs hundreds.
- 99108545 and 99109871 fail on 28551a09 too. The other six pass there, but any change shifts the draws, so that shows no regression. 28551a09 had none in 2,000, which a rate of 8 in 10,000 gives one time in five. We ran no baseline of equal size.
- In the three `release` violations that we read, the claimed router was `empty`, and so admitted nothing anyway. We did not find why its claim outlasted the deadline.
- In 98300546, a rollout's phase gave a router an empty plan while others returned. In 98000129, a router with the right time took that of a starting neighbour whose wall clock was 2,151 s off.
  In 99104287, a slice held 80% of two arcs more than their policer passed, 8 ms after a paused router resumed. The arcs' capacity held. Trace this one first. None of these is traced further, and the others not at all.

Command sequences 0 to 499 on 0dcbf80c: 26 have a violation (25 before), all of predicted losses. 49 refusals were harmless (50 before).

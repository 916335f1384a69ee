# All cases, and the fault schedules, on 0.7.0

**Question.** Do the 510 cases, 10,000 fault schedules and the audit at 180 sites pass on the source of 0.7.0? CI runs 208 of the cases, and the others have not run since the work on speed.
Together that is about 50 core hours and 40 GiB at once, which eight cores do not hold, so it runs on one machine of 32 cores.

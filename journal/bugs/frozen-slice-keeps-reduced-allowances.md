# A frozen slice renewed empty or reduced allowances

**Found by.** The random fault schedules.

**How it showed.** A healthy router admitted nothing for 9 minutes after a change of leader (seed 9006494; 41000794 has the same cause).

**Cause.** The new leader took the first phase of a rollout for the frozen plan. It noticed that only if over 5% of the rate limits had no allowance, and so not for limits of 0 or for an allowance that was only smaller.

**Fix.** A plan without allowance on any path counts as withheld. Once all routers have reported, unused share raises each allowance to what its rate limits need. The paths stay.

**Cost.** An allowance that only backup paths used is not restored.

**Test.** The two tests `test_successor_*` in `tests/controller/test_last_routings.py`.

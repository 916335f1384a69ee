# A sweep hid lost interactive traffic

Found by a model that tested the commands.

- **Symptom:** A failure that dropped 70 Gbps of `interactive` traffic had a loss of 0.
- **Cause:** `bulk` traffic took the freed capacity, and the sweep compared totals.
- **Fix and cost:** The loss is the sum of the falls of each class. Within one class it stays a net figure, because
  equally good routings can exchange one pair's traffic for another's.
- **Test:** `tests/te/offline/test_what_if.py`.

# One short outage fires the critical alert on interactive drops

Found by a model that tested the running cluster and its clients.

- **Symptom:** A router was down for 30 s. `GeltrunInteractiveDrops` fired over 4 minutes after the last drop.
- **Cause:** The rule's delay equalled the window of its mean, 5 minutes. One loss keeps that mean high for the window plus its own duration.
- **Fix:** A minute without drops ends the condition, unless the preceding window had drops too. A window of one minute alone would never fire for
  drops that recur every few minutes. The other rules with a window and a delay wait at least twice their window.
- **Cost:** Such recurring drops fire the alert after 10 minutes instead of 5. With scrapes a minute or more apart, the rule is as before.
- **Test:** `tests/node/monitoring/alerts_test.yml`, and the case `clients/short-outage-fires-interactive-alert`.

# A held pair is planned as idle

Found by a model that tested the running cluster and its commands.

- **Symptom:** Routers were offered a held pair's traffic while controllers gave its capacity away, and the report counted the loss.
- **Cause:** A held pair was omitted from the reads, and six omissions mean idle. Conversely, a site without any series was never read, and kept its forecast.
- **Fix and cost:** A held pair's counter and readings continue at its last rate. A site without series reports one counter of 0. No cost.
- **Test:** `tests/shadow/test_live_traffic.py`.

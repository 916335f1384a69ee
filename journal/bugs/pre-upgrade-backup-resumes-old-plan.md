# A backup from before an upgrade resumed an old plan

**Found by.** A model that tested the running cluster.

**How it showed.** Six routers were restored from backups of version 0.3.0, and all admitted traffic by their old plans. A link reached 104.5%.

**Cause.** The conversion trusts the marker that 0.3.0 kept in `/dev/shm`, and nothing deleted it.

**Fix.** Each opening or write of a converted store deletes it. A conversion also starts a [lineage](moved-back-store-resumes-old-plan.md), which covers stores of 0.2.0, which had no marker.

**Cost.** None.

**Test.** `test_released_router_store_keeps_its_freeze_and_its_marker` in `tests/compatibility/test_released_formats.py`.

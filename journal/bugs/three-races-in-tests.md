# Three tests that failed now and then

**Found by** three full runs of CI, each of which failed a different one. None showed a fault of the product.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_lost_stores.py` | It read a link's state before the link had returned | It waits for the link (d69beea2) |
| `test_the_api_of_another_version_is_named_once` | Stopping the mock server can cancel a call, which gRPC logs | It ignores gRPC's own logger (fda27b6d) |
| `test_second_directory_follows_a_migration_whose_files_it_has` | It copied a running cluster while a router removed a temporary directory | It skips `.staging-*` (41c96333) |

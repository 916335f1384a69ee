# A volatile fence released an allowance that a restart resumed

**Found by.** A model that read the code; then scripted. Version 0.4.0 has no volatile fences.

**How it showed.** A router rebooted with a full disk beside silent witnesses, and accepted a [volatile fence](full-disk-loses-vote.md). After its next restart, its slice held 1.5 of an arc, against a share of 0.9.

**Cause.** The reply said that the router held nothing, but its quarantine was not saved. At the next start a witness verified the store, and the router resumed its plan.

**Fix.** A router refuses a volatile fence while a restart could end its quarantine.

**Cost.** If the quorum needs that router, the others get no plans until it can write or its quarantine has ended.

**Test.** `test_unsaved_quarantine_releases_no_allowance` in `tests/controller/test_resumption.py`.

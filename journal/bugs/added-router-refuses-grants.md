# An added router had no grants until `finish`

Found by a model that tested the running cluster.

**Symptom.** From the start of an added site's router until `migrate finish`, 77% of the traffic was delivered.

**Cause.** A grant's checksum covers the deployments that its owner has loaded. The added router cannot load the old one, so it hashed one ID where all others hashed two.
Each side discarded the other's grants, and the router's slice then acknowledged none.

**Fix.** It hashes both IDs. Its own arcs exist only in the new deployment, so its grants are valid under both.

**Cost.** None.

**Test.** `test_the_slice_of_an_added_site_lends_before_and_after_the_finish`, and the case `operations/added-router-refuses-grants-until-finish`.

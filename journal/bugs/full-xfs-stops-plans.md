# On a full XFS, a router took no plans despite its reserved space

- **Found by:** a model that tested the operator's tools.
- **How it showed:** every plan was refused with `store_failed`, and the router fell back after three cycles. On ext4 it did not.
- **Cause:** Each write creates a marker file. XFS creates no file, even an empty one, without free blocks for the worst case of its B-trees.
- **Fix:** On XFS a store keeps a file of 2 MiB, which it empties only to create a marker. Other file systems do without it, since 1,000 emulated routers would need 2 GiB.
  Another program can take those blocks in that instant; the store then reserves them again when there is room. `geltrun run` also deletes that file and the spare log of an earlier run.
- **Test:** `test_a_store_saves_on_a_file_system_that_needs_free_blocks_for_a_new_file`, and the case `tools/full-xfs-stops-plans`.

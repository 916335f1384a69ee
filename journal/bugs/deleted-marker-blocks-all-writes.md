# Deleting the write markers of a running router failed all of its writes

**Found by.** A model that tested the running cluster.

**How it showed.** The router refused every plan until its restart, and fell back beside a running controller.

**Cause.** The store remembered that it had created the next marker, and never checked that the file still existed.

**Fix.** Each write creates the marker if it is missing.

**Cost.** One `stat` per write.

**Test.** `test_write_succeeds_after_the_markers_of_an_open_store_are_deleted` in `tests/storage/test_store.py`, and the case of this name.

# A controller exited when its disk failed just after its start

**Found by.** A model that tested the running cluster, once. It was not repeated on processes.

**Cause.** The search for added routers' addresses first read the manifest after 3 s, outside its error handling.

**Fix.** A failed read is retried at the next probe.

**Test.** `tests/protocols/rpc/test_unreadable_manifest.py`.

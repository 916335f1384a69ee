# An observer's gRPC requests could fill a router's memory

**Found by** a model that reviewed the limits per caller.

**Symptom.** 150 concurrent requests of 8 MiB took a router from 76 MiB to 1.7 GiB, as in 0.6.0, although it refused them all.
An observer may have 1,024 calls, and every controller 128 on the routers of every slice.

**Cause.** gRPC buffered a window of 8 MiB for each call that waited for its turn. A refusal's traceback also retained the
request until the next garbage collection.

**Fix.** A server's window is 128 KiB, and an oversized request is deleted before its refusal. The same load now peaks at
127 MiB, or at 551 MiB with the window alone. One request of 60 MiB at a time still takes 261 MiB.

**Cost.** A gRPC request above 128 KiB needs about one more round trip per MiB. At a round trip of 100 ms, 380 kB took 0.21 s
instead of 0.11 s, and 11 MB 1.2 s instead of 0.26 s. Nodes and commands send theirs as frames, and responses are unchanged.

**Test.** `test_a_waiting_grpc_request_stays_with_its_sender`, `test_oversized_grpc_requests_are_freed_without_a_garbage_collection`.

# A paused router kept its links to routers on its own host

**Found by** a model that tested 0.6.0.

**Symptom.** Between `geltrun node` processes on one host, a `SIGSTOP` was noticed after 1.7 to 2.2 s, not 0.7 s.

**Cause.** Hellos within a host are rare, because a neighbour watches the process instead. But it learned the process
ID only from a Unix stream, which only the nodes of one supervisor have.

**Fix.** Every node also listens on a Unix socket that only shows its process ID. The pauses were noticed after 0.11
to 0.35 s. Frequent hellos were rejected: a neighbour of 0.6.0 would not send them, and they cost 0.6 ms each.

**Limit.** Routers with one host in the inventory, but different users or process namespaces, still rely on the hellos.

**Test.** `test_stream_over_tcp_finds_the_process_of_a_router_on_its_own_host`; the case of this name.

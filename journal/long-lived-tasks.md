# The long-lived tasks and readers of the adapters

The fault simulation runs none of this code. Each row was checked by reading, and the linked bugs on real sockets.
*Exit* means that the exception reaches the node's task group: the node logs it and exits with status 3, and its
supervisor restarts it. Only its owner cancels a task, unless the row says otherwise.

## Transport

| Task or reader | It raises | It returns | Its events stop |
| --- | --- | --- | --- |
| Listener (`accept_connections`) | A warning, and a retry after 0.5 s | Never | A listening socket has no `POLLERR` |
| A served connection (`FrameServer`) | The caller gets a status; an unexpected error is logged | The socket is closed. The peer's close, or its owner's limit, cancels it | Handshake timeout of 60 s; keepalive of 20 s; limit per owner |
| `Connection._read_socket` | The pending read raises | | After `POLLERR` it [reads to the end](bugs/frame-stream-hangs-after-reset.md); keepalive |
| `_wait_until_ready`, and a blocked `send` | The next call on the socket raises | One event, then it registers again, so `POLLERR` loses nothing | Connect timeout of 8 s; `TCP_USER_TIMEOUT` |
| `GrpcRelay`'s two copies | Both sockets are closed | The same | One event per `sock_recv`; tested with a reset after data |
| A name lookup | The attempt fails, or uses the previous addresses | | [Only that name waits](bugs/silent-nameserver-blocks-all-connections.md) |
| A stream or call over gRPC | `AioRpcError`. gRPC's own `CancelledError` is converted to one | The owner reopens it | gRPC's keepalive of 20 s |
| HTTP request (metrics) | Logged; status 500 | | Closed after 30 s |

## Router

| Task | It raises | It returns | Its events stop |
| --- | --- | --- | --- |
| `_run_timers`, `_run_flooding` | Exit, also for a failure inside a call's handler | Never | The first polls every 0.5 s; neighbours time out a hung router |
| `_save_records` | `StoreError` is logged and refused; otherwise exit | Never | A stalled disk blocks plans, and not polls or the lease |
| `_connect_neighbour`, its streams and synchronizations | Connection errors reopen the stream; otherwise exit | Never; cancelled by a migration or a new address | The hold timer, [also before the first message](bugs/empty-stream-keeps-paused-router-alive.md) |
| An inbound link-state stream | [It is closed](bugs/invalid-update-loses-advertisements.md), and its sender repeats the database | The hold time of 3 s starts | The hold timer |
| Share mailboxes | Connection errors reopen the stream; otherwise exit | 60 s after the last message; the next one starts a new task | Keepalive; grants expire |
| `SolverProcess.run_forever` | [Any failure of the child](bugs/solver-process-fails-silently.md) is logged, and the child replaced | Never | A job times out after 300 s |
| `_fetch_deployments`, `_fetch_steps`, `_follow_addresses` | A mirror's errors are retried; otherwise exit | Never | Each call has a timeout |
| `_cache_selections`, `log_heartbeats` | Disk errors are reported by the store and the log; otherwise exit | Never | Heartbeats continue during a stall |
| `_expire_first_report` | Exit | After its one action | |

A driver's tasks belong to `DriverAdapter`, and are not covered here.

## Controller and replayer

| Task | It raises | It returns | Its events stop |
| --- | --- | --- | --- |
| `_watch_router` | Call errors reopen the stream; otherwise exit | Never | Keepalive; the channel is replaced when its router returns |
| `_read_telemetry`, `_send_request`, `_log_idle_cycles` | Call errors are retried; otherwise exit | A request after its reply | Each call has a timeout |
| `_run_planning_job` | Exit | After the job | The routers' leases expire |
| `Announcer.run_forever` | A warning, and a retry | Never | Each call has a timeout |
| `log_heartbeats`, `log_pauses` | Exit. They had no owner, so an exception was lost | Never | |
| A replayer's condition streams and ingress watchers | Connection errors reopen the stream; otherwise exit | Never; cancelled by a migration or a clock correction | Keepalive |

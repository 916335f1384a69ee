# One light transport between nodes

## Problem

In 0.5.0 a router had 23 threads, 20 of them gRPC's. Only streams between the nodes of one supervisor avoided gRPC, on Unix sockets. Plans, status, counter reads and
everything between machines used it. [The profile](process-roofline.md) charged 5% of the routers' time and a fifth of the controllers' to gRPC's threads, and about as
much again to its calls on the event loop. Each call also verified its token and asked the kernel for its peer's user two or three times. With `pid_max` at 32,768,
1,000 routers would have used 23,000 IDs.

Whatever replaced it had to keep one port per node, the documented gRPC and gNMI services, a node-by-node upgrade, and the same authentication.

## Options

| Option | Result |
| --- | --- |
| gRPC in pure Python (`grpclib`, `h2`) | Not built. Its HTTP/2 state machine would run in Python for every hello. |
| Our own subset of HTTP/2 | Not built. It needs no negotiation, but third-party clients would face a hand-written server. |
| A second port for frames | Not built. Every inventory and firewall would change, and gRPC's threads would stay. |
| Frames with stream IDs on one connection | Not built. It needs flow control and cancellation of its own, and link state could queue behind flows. |
| **Frames, one call per connection at a time, on the node's port** | Chosen. Closing a connection cancels its call, and the socket's buffers are the flow control. |

The node owns its port, and reads the first eight bytes of each connection. Python cannot hand a socket to gRPC, so any other connection is copied to a gRPC server on a
private Unix socket, which starts with the first one. A router that no operator has called never starts it. The stubs and servicers are the same objects on both
transports, so authorization, pacing and the limits are written once. A server that does not echo the eight bytes is called by gRPC, one channel per connection, so its upgrade is noticed.

- **Plans stay on TCP.** A Unix socket proves only the user. That is enough for the streams, as before, but a plan needs the controller's token or certificate.
- **No asyncio transport.** In Python 3.11 it allocates 256 KiB for each TLS connection. A non-blocking `SSLSocket` needs no buffer.
- **The kernel sends the keepalives.** They wake nobody. Unlike gRPC's pings they do not end the connection to a paused process, which hellos and the controller's polls detect.
- **gNMI reads still use gRPC**, since their point is the standard protocol.

A cluster of 9 nodes of 0.5.0 and 11 new ones, with certificates, installed plans on every router and logged no warning. `status` of both versions reached all nodes.

## What it gained

36 routers, each on an address of its own with certificates, on two cores: 1,700 hellos per second. One run each, 20 s without a fault. The second row also has the other changes
of [the plumbing](process-plumbing.md), and of the routers' logic.

| | CPU per router and second | Threads | Changes of a link's status in the whole run |
| --- | --- | --- | --- |
| c1ce8338 | 51 ms, which saturated the cores | 24 | 108, all false |
| 613446b6 | 20 ms | 5 | 0 |

A hello now costs at most 0.4 ms for both ends, nearly all of it in building and reading the update. Under one supervisor, where the streams had avoided gRPC already, the gain was the
threads: 17 of the routers' 370 CPU seconds and 10 of the controllers' 62. We had expected three times that.

## What it costs

- The bytes of gRPC clients, and the TLS handshakes of nodes, now pass through the event loop, as those of the metrics port always did.
- A node of 0.5.0 sees one refused connection before each of ours. Under one supervisor, its streams use TCP until both ends are upgraded.
- A call that overlaps another opens a second connection, which takes three round trips once. Four idle connections are kept.

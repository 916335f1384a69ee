# The HTTP server

Metrics and the web page used a hand-written threaded server on `http.server`. A replacement must
expose the client's certificate and fit a router's 128 MiB. Resident MiB that the import adds to a
process with a router's modules (70.5 MiB), one run each:

| Library | MiB |
| --- | --- |
| `aiohttp.web` | 8.9 |
| cheroot | 5.4 |
| `tornado.web` | 5.2 |
| uvicorn with h11 | 4.1 |
| **`tornado.httpserver`** | **2.0** |

We built it on `tornado.web` first, then dropped that layer: three paths need no routing. Tornado has
no limit on connections, so a subclass keeps ours (32, for 30 s each). Handshakes now run on the event
loop and not in a thread. The largest hub of `backbone` then peaks at 92 MiB, and at 106 MiB with
100,000 flows (`python -m benchmarks.router_memory`).

Importing `cryptography.x509` for the expiry metric cost 11.5 MiB, so a node reads its certificate
from a TLS handshake with itself.

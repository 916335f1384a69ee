# Importing and draining single routers

## Import

0.5.0 ignored an inventory's device columns, so 42 routers in 18 sites became 18 routers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When devices become routers | Whenever some site has several. `--one-router-per-site` gives the old topology, and so does a file with one device per site | An option to turn it on. It keeps every script, but a new user's first import would again model a site as one router |
| One device name in several sites | `SITE/DEVICE`, with a warning, as for circuit IDs. NetBox's names are unique only within a site | An error |
| An empty device cell in a site that has devices | An error with its row | Attaching the circuit to the site's first router, which is a guess about what fails together |
| Two input shapes (device columns; routers as nodes, with `--routers`) | One path: read routers as nodes, then group them | A second reader |

## Drain

A router's drain is complete when no headend has a path through it or to it, and no traffic enters it.

- Routers already report the routers that they transit. The report now includes a drained router at which a path ends, so the command's wait and the filter against late plans needed no new message.
- For ingress, the command polls the router's offered rate. A fixed wait of 1 s would be right only for the emulator.
- The guard's model keeps each router's part with all siblings in service, and scales it by the routers in service under each combination of faults. Measured rates alone
  would count a stopped router's traffic twice once it returns: its siblings carry it now, and it would get its forecast.
- A safe plan still ends paths at a drained router, so without a controller the command times out. Dropping those paths would lose traffic while the router is still up.

`tests/ops/operations/test_router_drain.py` runs these on six routers as processes. Neither the command's duration nor the guard has been timed on `fleet`.

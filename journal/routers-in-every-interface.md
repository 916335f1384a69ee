# Several routers per site in the remaining interfaces

The model and the planner supported `routers.csv`, but the web page, `shadow`, gNMI reads, BGP and the report on drivers refused it.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The demo | The former network is the preset `small`, and `demo` is `small` on 17 routers. A site's only router has the site's name, so the manual's examples still work | Passing `router_count=14` in 30 tests and every benchmark |
| Which sites the map opens | Those of the selection, so the URL holds all state | A set of open sites that the user toggles; opening by zoom, which overlaps at the scale of a city |
| A line between two closed sites | The style of its worst bundle, and a tooltip with all | The mean utilization, which hides the full bundle |
| BGP endpoints | One anycast address per site, and `router_addresses.csv` for the route targets | One policy per egress router, which would need a second split above the policies |
| Live traffic in `shadow` | Summed by site, and divided by the same emulator of ingress moves as in `run`, so that a drain can be tried out | Offering each router its own series. It reproduces the operator's division, but a drain would move nothing, and the controllers assume equal parts |
| A site with some drivers | Each driver has its readings, and each emulated sibling its part of the scenario. Only a site whose routers all have drivers replaces the scenario's rows | Summing mixed sites, which would change the emulated routers' traffic after the fact |

`shadow` used to ignore an inventory's device columns. A cluster or a deployment without routers still does, so the command that created it resumes it.

On `fleet` (one simulated cycle, two cores, a single run) the page opens in 3.4 s, a site in 0.3 s, and `--output` writes 1 MB in 7 s.
The first version highlighted the 120 links inside an open site of 16 routers, which hid its links to other sites.

## A router whose only exit is a drained sibling

It stayed in service, and no path could transit the sibling, so it lost all of its traffic. Withdrawing it is not enough: in a site of two, nobody is left to take the traffic.
The routing now counts it as drained too. With a third router, that one takes everything. Without, the site is wholly drained, and such a site already relays its own traffic, so no path search changed.
`drain` does not return in that state, which is right, since the router cannot be switched off.

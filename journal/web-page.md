# A page that cannot mix two runs

## The problem

The first page was rendered once with its data, and then fetched part of them again. The server chose
between polling and the logs once. A stopped cluster therefore stayed "live" at 0 Mbps, a second run into
the directory mixed its routers with the first run's epoch ("lease left -629 s"), and a panel kept the
values it was opened with. Each was a second copy of some state that nothing invalidated.

## One answer per route

The browser now keeps only a route, which is in the URL, and asks for everything that the route displays in one
request. The answer comes from one snapshot. The server identifies a run by the modification time of `run.json`,
checks it before and after building an answer, and discards its source when it changes.

We rejected one endpoint per panel without building it: panels would show different instants, and each would
need its own staleness. A link's history is the exception, because its first read takes 2 s at 180 sites and 6 s at 1,000.

Panels take their labels from the route that was answered, not from the one in the URL. Otherwise cycle 7's
figures would carry the label of cycle 8 while that loads.

The detail panel renders a view by its field names, as the commands' tables do. A field added to `show` appears
without a change to the page.

## Libraries

| Library | Size | What it replaced |
| --- | --- | --- |
| Preact and htm | 16 KiB | Rebuilding each table every second, which discarded the keyboard focus. No build step is needed. |
| uPlot | 52 KiB | Our ticks, hover and SVG paths, which dropped a whole series for one unknown value. |
| Leaflet | 159 KiB | Our panning, zooming and hit testing, which had no keyboard or pinch support. |

We expected Leaflet to shorten `map.js`, and it did not: 218 lines became 246, with label placement and
zooming to a selection added. A redraw at 13,333 links, now with restyling, takes 64 ms on a saturated machine;
our own canvas took 12 ms on an idle one. We kept Leaflet for the input handling. It parses strings as HTML, so it
only gets elements.

The scripts are formatted with
`prettier --print-width 100 --object-wrap collapse --embedded-language-formatting off`. With embedded formatting,
Prettier starts templates with a space, which htm turns into a text node.

## The exported file

It has no server to ask, which leaves three options.

| Option | Result |
| --- | --- |
| Embed the policies and compute the views in the browser | A second implementation of the cause of a loss. Not built. |
| Embed every view | 32,220 demands per cycle at 180 sites. 2,222 views and 12 cycles already took 26 s and 5.2 MB. |
| Embed the most useful views, up to a limit | Chosen. The page says when a view is absent. |

Our first limit was spent entirely on the first cycle, so the other cycles' own lists led to absent views. What a cycle's
page links to is now always included.

The search runs in the browser, because the file needs it, and in Python, because `show find` does. The two had drifted
apart. A search endpoint would not remove the browser's copy, and a list of all results would have a million demands
at 1,000 sites. So Python alone lists what has a name, each side keeps a matcher of about 35 lines, and a test compares their results.

## Agreeing with the report

We paused the `demo` preset's largest router during a controller outage. The report had 75.1% of offered traffic delivered, and the
page 91.7%, because the router's own traffic had left the total. Just after the pause the page had 111.6%, because the
endpoints still counted that router's traffic.

| Option | Result |
| --- | --- |
| Keep the router's traffic in the total | It removes the error of the pause, but the endpoints' count still reached 102.3% when traffic fell. |
| Run the report's replay for each snapshot | Not built. Importing its kernel takes 1.0 s, against 0.8 s for all imports of `status`, and it ignores the routers' own drop counters. |
| Also bound the count by admitted traffic less drops | Chosen. The same logs give 75.1% and 74.2%, and none of 70 instants exceeds 100%. |

The drops also give each demand's loss in transit. On `demo` at 1.5 times the load in mode `lp`, with links at up to 206%, the end of each
of four cycles is within 0.1 points of the report's mean for that cycle.

A rollout used to be an event if it was its cycle's last and was unfinished. One that the next plan replaced after 7 ms was
therefore reported as a fault. A router must now stay behind for half a cycle.

## Found in screenshots

- The highlight of the selected cycle looked like a fault in every lane of the timeline. It is now an outline.
- The paths table hid its last three columns, which explain the bottleneck. The sites now have their own line.

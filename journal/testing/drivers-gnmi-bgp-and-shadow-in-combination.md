# Drivers, gNMI, BGP and shadow, combined with operations

A model tested 76a24948 as real processes, with GoBGP 3 and Prometheus, on three cores of a busy machine. It read the connectors' code,
and combined each connector with drains, freezes, migrations, classes, a policy and takeovers. The networks had two to seven routers.

## What broke

Each is a case under `tests/cases/connectors/`, whose README has the cause. Each showed at least twice, and its control passed.

| Case | Result |
| --- | --- |
| `cached-device-counters-throttle-traffic` | Devices that refresh their counters in turn, every 2 s, admit 80% of constant traffic. With 10 s it was 31 to 87%. |
| `drained-member-is-not-given-to-driver` | A driver never learns of a drained member of a bundle, so the member keeps its traffic. |
| `hung-driver-read-counts-as-idle` | A device whose reads hang counts as readable and idle. Its rate limit fell from over 50 Gbps to 37 and 41. |
| `circuit-command-discards-gnmi-rates` | With a declared cache, enlarging a circuit admits 59% for 52 s. |
| `cached-rates-undo-router-drain` | With a declared cache, a router's drain admits 79 to 88% for over a minute. |
| `restart-withdraws-drop-policies` | A restarted controller without telemetry withdraws the policies that keep excluded traffic off the IGP. |
| `inherited-policies-ignore-drains` | It also announces expired paths over a link whose drain is confirmed. |
| `shadow-baseline-uses-drained-router` | The baseline delivers to a drained router: 50% instead of 100%. |
| `shadow-cannot-remove-added-site` | No command takes a shadow cluster back from an added site. |
| `shadow-prepare-stops-samples` | Samples stop at `prepare`, and the advised restart does not help. |
| `shadow-accepts-replaced-topology` | A resume accepts the topology of a replaced deployment, and ignores it. |
| `classless-counters-break-gnmi` | A Get fails with an IndexError if policies have classes and counters have none. |

The first attempt at cached counters found nothing: counters that refresh together burst together, so no limit moves between policies.
The second showed 28%, but its device could lower a counter by one byte through rounding. That result was discarded, and the device corrected.

## What held

- **BGP with several routers per site, classes and an exclusion.** Two runs had 32 commands and faults in all: drains of routers, links and a site, freezes,
  `circuit`, `shares static`, and paused or killed leaders beside standbys. No preferred route crossed equipment whose drain was confirmed.
  Only a stopped router's policies were ever missing.
- **GoBGP's faults.** Every policy returned after its restart. After a pause of 35 s it had the paths of a drain made meanwhile.
- **gNMI's limits.** 33 paths or elements, intervals under 1 s, requests of 66 kB and 5 MB, and a ninth subscription were refused with the documented codes.
  Cancelled and closed streams freed their subscriptions. Polls were paced, and `--gnmi-max-updates` bound subscriptions.
- **Shadow** continued through `circuit add`, drains, SIGKILL and an added router, with classes and two slices.

## Earlier leads

| Lead | Result |
| --- | --- |
| Inherited BGP policies ignore drains | Confirmed, while the controller has no telemetry. |
| `shadow` accepts an outdated topology | Confirmed. |
| Its baseline ignores policies | True, and the guide says so. |
| A driver's slower counters are dated by the majority | Not so: each counter has its own time. With three counters of 1 s and one of 8 s the estimate was exact after 30 s, but up to 57% high before, in one run. |
| `shadow` printed no sample for 150 s | Not reproduced in 20 starts on one busy core each, which took under 45 s. |

## Leads without a test

- The limits of 5,000 and 8,000 leaves need a larger network. Paths whose keys match few rows scan every row without counting towards them, so eight streams may saturate a large router.
- No metric or alert covers a GoBGP that is down, while `drain` succeeds with the old paths announced.
- `GeltrunShadowTrafficStale` may stay silent while an ambiguous label stops all samples, because such a poll still counts.
- The shadow baseline penalizes a drained site's own traffic twice if it crosses a sibling.
- After a rollback and another added router, `read_emulated_network` may select the first deployment with that number of routers.
- A counter that falls by a few bytes, as a sum over line cards can, may throttle a driver's router; see the discarded result above.
- BGP at full size, behind a route reflector, and the connectors with TLS were not run.

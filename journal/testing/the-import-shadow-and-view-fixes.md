# Testing the fixes of importers, shadow mode and live views

By a model that tested the running cluster, on the changes since 64db8e5.

## Method

The model read the changes, and gave equal generated inputs to the new code and to release 0.4.0: 4,000 files of
timestamped polls, about 370 small networks for `plan`, 150 combinations of counters for `shadow`, and 16 gNMI counters.
Those library calls gave only leads. Each bug below was then shown with the unchanged commands, and `shadow` with a
real Prometheus. Each script showed its bug twice, and passed once with `--control` and once on 0.4.0.

## Bugs

All are regressions. Each is a directory of `tests/cases/clients/`, with the cause in its README.

| Case | Result |
| --- | --- |
| `megabytes-read-as-bytes` | A column `MBytes` gives a millionth of the traffic, without a warning. |
| `blank-row-hides-falling-traffic` | A router with blank rates keeps its pair at 90 Gbps for a day whose mean is 50. |
| `stopped-series-returns-with-probes` | `shadow` offers 57 Gbps for 30 polls, long after the traffic fell to 10. |
| `status-needs-temporary-directory` | `status` and `show` fail on a full disk. |
| `digit-groups-read-as-decimals` | `100.000` Mbps is 0.1 Gbps, without a warning. |
| `bursty-series-delays-its-pair` | `shadow` needs 29 polls, not 7, to follow a step completely. |
| `duplex-rows-read-as-directions` | Rows with a reverse capacity become single directions. |
| `provision-imports-working-directory` | `provision` executes `./signal.py`, and fails. |

## No bug found

- `plan` never crashed, or exceeded a capacity or its upper bound. Where it carried over 2% less than 0.4.0, its upper
  bound had fallen too, as in `duplex-rows-read-as-directions`. A site sweep of `longhaul` took 12 s, not 6 s, and an
  import of UsCarrier 15 s, not 6 s, in one run each on busy cores.
- On a live cluster of six routers, `status` was right after a drain, with two paused neighbours, and after a takeover.
  The past state of the pause agreed with the live one.

## Changed checks

No test of these areas was deleted. The files that are not listed only gained tests or imports.

| Check | As strict as before? |
| --- | --- |
| `test_incidents.py`, a fallback's end | Yes. It now ends at cycle 7, when the fixture stops the router. |
| `test_incidents.py`, a link's capacity | Yes, with other values. The expected 32.5 Gbps follows the load and is no circuit's capacity, so a drained link with any traffic reads 100%. |
| `test_pipeline.py`, the command's deployment | Yes for ignoring future traffic. It no longer compares the command with an in-process `provision_deployment`. |
| `test_share_metrics.py` | Yes. The same assertion uses a shared fixture. |
| `audit/cut-off-leader-still-reported` | Yes. It waits for the first election, and then for 50 s as before. |
| `tests/commands.py`, `clients/harness.py` | Yes. No assertion changed. |
| `open_cases.toml` | Fixed cases left the list, so CI no longer runs their scripts. |

## Leads

- With `NUMBA_CPU_NAME=generic`, `demo` got another deployment ID, in one run. With `haswell` it got the same. So a
  virtual CPU without AVX2 may still give another ID.
- `RateMeter` gave rate 0 for 60 s in all after a live counter began to be cached for 15 s, where 0.4.0 gave none. With a
  cache of 60 s it gave 0 for 530 s. Two real clusters with the 15 s cache lost no traffic; both had spare capacity.
- A tenfold rise behind a 10 s cache takes `RateMeter` 440 s, as in 0.4.0.
- Two to eight series of one pair that vary by 30% and are scraped at different times follow a step 2 to 8 polls later
  than in 0.4.0.
- Six polls that are 1 s apart are summed to one matrix of six times the traffic. That follows from the documented
  limit of 10 s.
- A sparse file of one to three pairs can get twice its interval, which would halve rates from bytes per bin.
- Not tested: the page in a browser, fetching a deployment from a mirror, `plan --deployment`, and the CPU time of 144
  retained polls with 30,000 slow series.

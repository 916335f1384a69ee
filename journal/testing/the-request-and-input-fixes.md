# Testing the fixes for requests and inputs

A model that tested the running cluster read the fixes since d2ec2f71 to the reading of gRPC requests, gNMI, drivers,
`verify --reference`, the importers and `plan`. It ran the unchanged programs on four cores of a busy machine.

## Bugs

Each is a case in `tests/cases/clients/`, and passes with `--control`.

| Case | Result | Regression |
| --- | --- | --- |
| `queued-calls-lock-out-controller` | One controller's 6,144 open calls made another slice's rollouts incomplete in 5 of 5 runs, with a fallback in 2. | Yes; 0.4.0 passed its one run |
| `subscribe-flood-stops-other-slice` | Streams are not paced. Another slice admitted 73 and 74 of 85 Gbps. | No, by reading |
| `drifting-polls-inflate-peak` | Two named routers and a drifting poller give a peak of 120 Gbps for a constant 80. | Only for files that 0.4.0 refused |

## Other results

- 40 clients sent 6,000 reads, of which 4,354 timed out on purpose. All 1,481 with a timeout of 5 s succeeded.
  Then `status`, `drain` and `undrain` of both releases succeeded, and so did `circuit resize`.
- With a driver that lacks one load, gNMI, the page's state, `status`, `show` and `verify` worked. The link's
  utilization metric is NaN, and `verify` printed 0.27 s without records, which was not traced.
- `verify --reference` held on `demo` with a killed controller and a restarted router, against processes and against a
  simulation. It refused a shorter reference.
- `plan` with classes carried more than 0.4.0 in three overloads of `demo`. On `backbone` at 1.3 times its load, it was
  within 0.01% of its bound.
- Of 700 generated traffic files with one to three routers per site, 611 were read within 8% (0.4.0: 257), 65 were refused,
  and 24 were misread. None that 0.4.0 read correctly is misread, but 4 of those are now refused as ambiguous.

## Leads

- 16 of the 24 misread files have an evenly spaced, named router that is added after 70% of the polls. Three were read at
  half of their interval. The others have peaks that are up to 66% too high, perhaps because one row spans the change.
- Without certificates, `RequestReader` selects its lock by the unverified `geltrun-caller` header. By reading, a client
  without a token can hold a controller's lock for 1 s per call that has no request.
- All observers share one lock, so by reading one observer's stalled requests delay `status` too.
- `status` lists a router whose driver cannot be read as unreachable, without its lease.
- With classes, `plan` on `demo` is 10.5% below its bound at three times the load (0.4.0: 10.9%). The README's figure for
  priorities is 0.9%, on `backbone` at twice its load.
- Not run: shadow mode (only read), errors of a driver's setters, the page's reload of certificates, and paused callers.

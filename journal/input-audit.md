# Auditing inputs, outputs and specifications

Every earlier test used generated scenarios or fixtures by the code's author. This audit used
hand-written scenarios and a trace reader with its own LP (HiGHS, multi-commodity flow), neither
sharing code with the product. The harnesses were disposable; the fixes have tests in
`tests/test_commands.py`, `tests/router/test_malformed_calls.py` and beside their modules.

## Hand-written scenarios

- 60 scenarios of 2 to 30 sites, simulated in all three modes, and 21 runs as processes: odd names,
  unequal bundles, degenerate demands and histories, other dtypes, cycles of 1 s to 1 day, links of
  100 kbps to 10 Pbps, every telemetry model, and every event at cycle 0, overlapping and unended.
- 200 random scenarios (seeds 101 to 300, up to 8 events). None crashed or beat the optimum, and none
  violated promises 1 to 4 in mode `budgeted`.

In that mode, without router outages or rogues, throughput, the optimum and utilization agreed with
the report to 0.001. Traces were equal on 1 and 3 cores. Under each of 8 controller faults the other
slice's changes equalled those of the fault-free run.

| Finding | Cause | Before | After |
| --- | --- | --- | --- |
| History of one pair, traffic of 30, worst link 19% | An idle arc has no price, so training kept a share of 0.5% | 83% of central | 100% |
| Ring of 30 cut once, worst link 13% | The same. The first guess, segment depth, was wrong | 91% | 100% |
| A pair starts, worst link 9% | No variance, so no claim on the slice's spare budget | 44% for a cycle | 99.9% |
| Cycles of 1 s, controller killed | Only `run` scaled the clock error | bridge 2.2 cycles before the lease ends | in its last cycle |
| Trace policies whose weights were all 0 | Written as the router held them | a reader divides by zero | omitted |
| History without rows | Checked like traffic | refused | 100% of central |

The first three share a remedy: what no estimate claims is divided evenly. Its cost elsewhere, as
percent of offered traffic (Abilene: 500 cycles, whose self pairs count as not delivered):

| Even division of | Abilene 0.3 | 0.6 | 0.9 | longhaul-failures | rf1755 |
| --- | --- | --- | --- | --- | --- |
| nothing | 80.867 | 80.439 | 77.949 | 92.135 | 98.614 |
| capacity beyond 4 times the load, among slices | 80.870 | 80.454 | 77.964 | 92.208 | 98.631 |
| and budget beyond 20 deviations, among headends | 80.868 | 80.452 | 77.964 | 92.208 | 98.628 |

The second step lowered the worst cycle of Abilene 0.3 from 93.1% to 92.2% of central, and left
`backbone` at half load (3 cycles, untrained shares) at 99.89%. No other constants were tried.

Left as it is:

- A history 1,000 times the traffic, or traffic 70 times what fits, gives 87% of central.
- As processes with cycles of 1 s, a router that returned after 6 cycles carried no traffic for one more
  (82% of central), and a restarted controller needed two. Reconnecting and starting take wall time.
- Modes `lp` and `regularized` carried 57% of a demand that needs 7 paths, with 4 candidates.
- Three figures cannot be derived from the trace alone, or depend on a convention: a dead router's
  traffic, a rogue's policer drops, and stretch, which compares with the intact topology.

## Malformed input

306 damaged files and 223 option values and paths each ran under 3 GiB and 12 s. Truncated files were
already refused. Size was the weakness:

- Size limits trusted `stat`, or were absent for stored files. One function now bounds the bytes read.
- Ten million links were parsed before being counted. Rows are now counted as they are read.
- Deep JSON, a 5,000-digit integer, a cycle of 0 s in `run.json` and a 70-bit option gave tracebacks.
- A refusal quoted its input whole: a 128 KiB deployment ID produced a 320 KiB reply and log record.
- An inventory accepted an empty host, or one with a port.

Two inputs still exhaust 3 GiB, with exit status 3: a TOML key of 30,000 dotted parts, and a CSV row of
10^8 cells. Both occur inside the standard library's parser. An event log that cannot be mapped, an
overlong path and `web --output` into a missing directory give status 3 and one line. Bytes that are not
protobuf end that call with `UNKNOWN`, and grpcio logs a traceback; the plan stays in force.

Of 306 spreadsheet variants of the five CSV inputs, one was misread: a Markdown fence below `sites.csv`
becomes an unconnected site. A matrix with recased site names, a moved label column or an extra column
is refused.

## Specifications

| Source | Result |
| --- | --- |
| gNMI 0.6.0, section 3.5 | 3.5.2.1 requires that bundling can be disabled: added `--gnmi-max-updates` |
| RFC 9256, sections 4 and 5.1, from quotations | Segment order and the omission of weight 0 conform |
| SQLite's Unix file layer, from copies | It syncs the directory of a new log, but not that directory's own entry. A commit that a killed process had not synced is also readable, and the router would report it. Opening a store now syncs both. Found by reading, not by a power loss |
| gRPC's keepalive guide | Pings every 10 s exceed the server's minimum of 5 s. All 16 option names occur in the installed binary |

RFC 9830 was not available, and GoBGP's API was not reread. They rest on the test with two real daemons.

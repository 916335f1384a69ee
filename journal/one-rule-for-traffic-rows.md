# One rule for the rows of a traffic file

## The problem

The importer of 0.5.0 (2586a361, `repeated_polls.py`, `blank_rates.py`, `poll_intervals.py`) read a file's structure from its rates: whether they
alternated, whether a sum was continuous, whether a router's rank was stable. Each heuristic repaired one reported file and misread a neighbour of it.
Five tests were expected failures, and four more files were misread without a message: a counter spike became the plan, `NoObject` became a site, two
providers' circuit 1001 became one link, and a distance in `km` was refused.

## Options

**Always require `--traffic-interval`.** Rejected on paper: every regular file would need an option.

**Always refuse a second row of a pair in one poll.** Built first. It gave no wrong answer for overlaps, but it refused two layouts that 0.5.0 documents and
that earlier bug reports had asked for (`contained-export-is-summed`, and two routers a second apart in `staggered-polls-split-the-matrix`). 102 of 511 tests
changed their outcome. That is a loss for users whose files are regular.

**Chosen: one row per series and interval, with two regular exceptions.** A series is told apart by declared columns. The interval comes from the times. Rows
repeat without an option only as (1) equally many adjacent, different rows in every poll, or (2) identical rows in an appended export; both only if no unread
column differs, since that may name a poller. Equality of two rows is the only use of a value. The first version of (1) had no limit on the span of a poll, and
summed a site that was polled every minute beside sites polled every five; an old test caught it.

A second reader found two wrong results in the first version, both with unnamed routers beside long blanks. The search for spikes took its quantile over all
routers' rows, so nine polls of one busy router were "impossible". And a blank standby router counted as 0. The quantile now uses each poll's largest row, and the
test of 0.5.0 for a stable order of rows is back. It affects only the estimate of a missing value.

## Results

`experiments/generated_exports.py 9000 500`, seeds not used while writing the rule, no options. Right / refused / wrong:

| Kind | 0.5.0 | Now |
| --- | --- | --- |
| plain, with jitter, drift, offsets and loss | 500 / 0 / 0 | 500 / 0 / 0 |
| named routers | 499 / 1 / 0 | 499 / 1 / 0 |
| flow bins that omit idle pairs | 460 / 38 / 2 | 457 / 40 / 3 |
| unnamed routers | 235 / 102 / 163 | 266 / 169 / 65 |
| overlapping exports | 237 / 226 / 37 | 196 / 304 / 0 |
| redundant pollers, named in a column | 0 / 53 / 447 | 0 / 435 / 65 |
| periodic bins | 0 / 208 / 292 | 0 / 261 / 239 |

The package lost about 180 lines, far fewer than a review expected: the handling of times, which needs no values, is most of what remains.

## What no rule can decide

- Two or three routers or pollers evenly in turn at 60 or 900 s give byte for byte the file of one router at 20, 30 or 300 s. These were all of the wrong
  unnamed routers in an earlier sample. Only odd intervals (75, 100, 150, 450 s) are refused, because few people poll at them.
- An export with rows only in every other bin is a regular file with twice the interval. The expected failure for it asked for 300 s from rows that a poll
  every 600 s also gives, so no reader can pass both it and the tests of regular files. It now asserts the literal reading, and the result of the option.
- The wrong periodic files of that sample all had 6 or 12 polls, so one or two gaps. Those look like missed polls, which are interpolated with a warning.
- A surge of one router just as its sibling becomes blank equals a failover. It counts as a failover, which never counts traffic twice.

## Impossible rates

A rate above a site's capacity may be a what-if demand, and a topology may have placeholder capacities that `--utilization` later scales to. So a rate is
skipped only if it is over twice the capacity and over twice 90% of its own series. By construction that is at most a tenth of a series. Other excesses are
reported and kept.

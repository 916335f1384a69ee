# Testing the connectors

A model that tested the running cluster reproduced three suspected bugs on commit 9ade125. Each case in
`tests/cases/clients/` failed in two of two runs, and passed once with `--control`.

| Case | Result |
| --- | --- |
| `frozen-drain-keeps-bgp-policies` | `drain` succeeds in a frozen slice, and the BGP peer keeps 2 policies over the link |
| `upgrade-adds-reverse-capacity` | `plan --upgrades` predicts a gain of 100 Gbps for a circuit that gains 10 |
| `traffic-option-ignores-latency-bound` | `plan --traffic` routes 80 of 180 Gbps above the scenario's latency bound |

None of 67 reformatted or damaged copies of `examples/links.csv` was misread.

gNMI, shadow mode, drivers, alerts and the traffic importer were only read. No load test with faults was run.

## Leads from reading the code

- With `--identifiers`, a site that a migration adds gets an address in 0.0.0.0/8. If its SIDs were listed, its policies
  may be announced with that address.
- A migration's commit starts a new announcer, which keeps inherited policies for a new lease. An unreachable router's
  policies may then outlive their plan.
- The gNMI reader calls a counter idle only after 30 s, so a pair that stops may keep its capacity for that long.
- A time column with an unknown header, and values such as `1736085600.0`, is not recognized as times. A pair's polls
  may then be summed, with only a warning.
- The announcer may repeat an unreachable router's old plan with a newer LOCAL_PREF.

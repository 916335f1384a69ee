# Testing the router and command fixes

By a model that tested the running cluster, on three shared cores.

## Finds

Each has a case in `tests/cases/operations`, repeats, and passes without its trigger.

- `upgraded-start-kills-surviving-nodes`, a regression. After the `start` of 0.4.0 is killed, the new one kills all of its nodes
  instead of adopting them, because their rows in `processes.json` have no `data_directory`.
- `adjacent-offline-sites-keep-bgp-policies`, the remainder of a fix. If two adjacent drained sites stop together, no router
  advertises the link between them as down, and their BGP policies stay on a circuit that is retired later.

## What held

- Two rolling upgrades from 0.4.0 with static shares, drains and a freeze: routers first, and controllers first with TLS and an
  open migration. No link exceeded 98%, and `verify` and `report` read the logs of mixed formats.
- Volatile fences, in one run. One router of three could not write (`RLIMIT_FSIZE`) while another was stopped or lost its store,
  and both controllers restarted or were paused in turn. Plans resumed within 16 s, and the unwritable router kept its allowance.
- 18 commands with static shares and an idle site: circuit changes beside a switched-off site, a repeated drain, a drain in a
  freeze, and going back over seven migrations. The only refusal was the documented one, of a site's last circuit.

## Changed checks

None seems to hide a broken promise that is not a known issue. These are looser:

- `checking/containment.py` exempts fewer routers, but trusts the returning member's lease. `checking/clock_invariant.py`
  exempts a provisional clock in a run's first 2 s.
- `test_router_waits_after_missing_a_step_of_another_slice` now expects prepared shares instead of no traffic.
  `test_migration_faults.py` checks the share itself.
- Two lifecycle cases pass `--force` to `migrate`, so they no longer show that their migration is accepted.
- `self-loop-crashes-router --static` reads its expected rate from the deployment.
- The audit accepts 64 paths and any restored plan that was sent, and reads past states without the `status` command.

## Leads

- With static shares on overloaded cores, `circuit retire` predicted no loss, and 12% was lost when it returned. The loss had ended
  9 s later, after another migration. Two repetitions lost nothing.
- During both upgrades, routers logged tracebacks of `CancelledError` from gRPC streams. Which version logs them was not checked.
- By reading: `Recovery.record_response` reverts to the saved record, which could drop a volatile fence without a restart.
- By reading: `ClusterModel.end_faults` keeps `held_share`, so the prediction for the end of a freeze still uses the frozen shares.
- Not run: a downgrade, an upgrade with dynamic shares, and skipped migration steps across a partition.

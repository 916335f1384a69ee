"""Audits a run's raw event logs without the package's verification or evaluation code.

    python -m experiments.audit_record OUTPUT_DIRECTORY

Times are seconds after the epoch, on each node's own clock. See journal/real-machines.md.
"""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from geltrun.model import events
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory


def select_events(log, event_type):
    return [event for event in log if isinstance(event, event_type)]


def audit_plans(site, log, controller_log, counts):
    sent, acknowledged = (
        {each.version: each for each in select_events(controller_log, kind) if each.headend == site}
        for kind in (events.PlanSent, events.PlanAcknowledged)
    )
    accepted = select_events(log, events.PlanAccepted)
    versions = [each.version for each in accepted]
    counts["acknowledged plans"] += len(acknowledged)
    counts["acknowledged, but not in the router's log"] += len(acknowledged.keys() - set(versions))
    counts["versions out of order"] += int((np.diff(versions) <= 0).sum())
    restarts = select_events(log, events.RouterStarted)[1:]
    for each in accepted + restarts:
        counts["held, but not in the controller's log"] += each.version not in sent
        counts["digest differs"] += each.digest != sent.get(each.version, each).digest
    for restart in restarts:
        last_sent, last_acknowledged = (
            max((key for key, each in plans.items() if each.time_s < restart.time_s), default=0)
            for plans in (sent, acknowledged)
        )
        counts["restarts"] += 1
        counts["restarts with a plan outstanding"] += last_sent > last_acknowledged
        counts["restarts with the outstanding plan"] += restart.version > last_acknowledged
        counts["restarts without the acknowledged plan"] += restart.version < last_acknowledged


def audit_leases(site, log, epoch_s, fallbacks):
    safe_at_s = {each.version: each.safe_at_s for each in select_events(log, events.PlanAccepted)}
    for change in select_events(log, events.ForwardingChanged):
        if change.kind == "safe" and change.version in safe_at_s:
            lease_end_s = safe_at_s[change.version]
            fallbacks[lease_end_s - epoch_s].append((site, change.time_s - lease_end_s))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    directory = RunDirectory(parser.parse_args().output_directory)
    network = read_network(directory.deployment_directory)
    epoch_s = directory.read_manifest().settings.epoch_s
    counts, fallbacks, refusals = Counter(), defaultdict(list), defaultdict(list)
    max_utilization = 0.0
    for index in range(network.slice_count):
        controller_log = list(read_events(directory.get_event_log_path(f"controller-{index}")))
        for site in network.find_slice_routers(index):
            log = list(read_events(directory.get_event_log_path(f"router-{site}")))
            audit_plans(site, log, controller_log, counts)
            audit_leases(site, log, epoch_s, fallbacks)
            for each in select_events(log, events.PlanRefused):
                refusals[each.refusal].append((round(each.time_s - epoch_s, 1), site))
            for each in select_events(log, events.LinkLoadChanged):
                is_live = each.capacity_gbps > 0
                utilization = each.slice_load_gbps.sum(0)[is_live] / each.capacity_gbps[is_live]
                max_utilization = utilization.max(initial=max_utilization)
                counts["readings"] += 1
                counts["readings with a policer drop"] += bool(each.policer_drop_gbps.any())
    for name, count in counts.items():
        print(f"{name}: {count}")
    print(f"highest reading: {max_utilization:.2%}")
    for refusal, items in refusals.items():
        print(f"{len(items)} refused as {refusal}; (time, site) {min(items)} to {max(items)}")
    for time_s, items in sorted(fallbacks.items()):
        sites, lateness_s = zip(*items, strict=True)
        slices = dict(Counter(network.router_slice[list(sites)].tolist()))
        lateness = f"{min(lateness_s):.3f} to {max(lateness_s):.3f} s late"
        print(f"fallbacks at {time_s:g} by slice: {slices}, {lateness}")


if __name__ == "__main__":
    main()

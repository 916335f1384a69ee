"""A run whose logs a test writes by hand, on a network small enough to solve by hand.

s0 --\\                 s0 is in slice 0, the other sites in slice 1, and each slice has half of
      s2 == s3         every link. Links 2 and 3 form the 100 Gbps bundle from s2 to s3. Link 4
s1 --/                 is a slow, direct link from s0 to s3.
"""

import itertools
from collections import defaultdict
from dataclasses import replace

import numpy as np

from geltrun.lab.evaluation.report import EvaluationOptions, evaluate_run
from geltrun.model import events
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import Deployment, Network, PlanningModel
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, ForwardingKind, PolicyTable, Routing
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from geltrun.ops.history.history import History
from geltrun.ops.history.node_logs import NodeLog, NodeLogs, summarize_router_log
from geltrun.storage.deployment import write_deployment
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.run_directory import RunDirectory, RunManifest
from geltrun.storage.run_replacement import delete_results
from tests.topologies import build_topology

LINKS = [(0, 2, 400, 1), (1, 2, 400, 1), (2, 3, 50, 1), (2, 3, 50, 1), (0, 3, 40, 6)]
TOPOLOGY = build_topology(LINKS)
SOURCE, TARGET = np.array([0, 1], np.int32), np.array([3, 3], np.int32)
CYCLE_S = 100.0


def build_table(rate_limit_gbps, *site_paths, weights=None, topology=TOPOLOGY):
    """Return one policy to s3."""
    arcs = {
        ends: arc for arc, ends in enumerate(zip(topology.arc_tail, topology.arc_head, strict=True))
    }
    paths = [[arcs[ends] for ends in itertools.pairwise(sites)] for sites in site_paths]
    return PolicyTable(
        np.array([3], np.int32),
        np.array([rate_limit_gbps], float),
        PathSet.from_lists([paths]),
        np.array(weights or [1] * len(paths), np.uint32),
    )


SAFE_TABLES = build_table(30, (0, 2, 3)), build_table(30, (1, 2, 3)), NO_POLICIES, NO_POLICIES


def build_history_from_events(deployment, manifest, events_by_writer):
    logs = {writer: NodeLog(log) for writer, log in events_by_writer.items()}
    topology = deployment.network.topology
    for site, routing in enumerate(deployment.safe_routings):
        log = events_by_writer.get(f"router-{site}", [])
        safe_digests = [compute_digest(routing.policies.paths)]
        logs[f"router-{site}"] = summarize_router_log(log, topology, site, safe_digests)
    networks = {deployment.deployment_id: deployment.network}
    return History.from_logs(networks, manifest, NodeLogs(logs))


def build_history(run):
    return build_history_from_events(run.deployment, run.manifest, run.events)


class RecordedRun:
    def __init__(
        self, root, rate_gbps, *, faults=(), is_simulated=True, rows_per_cycle=1, **settings
    ):
        """``rate_gbps[row]`` is the demand from s0 and from s1 to s3."""
        self.directory = RunDirectory(root)
        traffic = TrafficSeries(
            SOURCE, TARGET, np.array(rate_gbps, float), 0.0, CYCLE_S / rows_per_cycle
        )
        self.scenario = Scenario(
            TOPOLOGY, traffic, traffic, slice_count=2, faults=faults, rows_per_cycle=rows_per_cycle
        )
        self.settings = replace(ClusterSettings(cycle_s=CYCLE_S, interval_s=CYCLE_S), **settings)
        self.manifest = RunManifest(self.settings, self.scenario.cycle_count, is_simulated)
        self.events = defaultdict(list)
        self.versions = [0] * 4
        for site, table in enumerate(SAFE_TABLES):
            self.log_router(site, events.RouterStarted(self.settings.epoch_s - 5, True, 0, ""))
            self.change_table(site, self.settings.epoch_s - 5, table, ForwardingKind.SAFE)
        if not is_simulated:
            end_s = self.settings.get_cycle_start(self.scenario.cycle_count)
            self.events["supervisor-router-0"].append(events.NodesStopped(end_s))
        self.deployment = Deployment(
            "test",
            Network(TOPOLOGY, 2, np.array([0, 1, 1, 1], np.int32), 10, 100),
            np.full((2, TOPOLOGY.arc_count), 0.5),
            PlanningModel(
                traffic.get_demands(0), np.zeros(2), NO_POLICIES.paths, np.zeros(0, bool)
            ),
            tuple(Routing(table, NO_ALLOWANCE) for table in SAFE_TABLES),
        )

    def log_router(self, site, event):
        self.events[f"router-{site}"].append(event)

    def log_controller(self, slice_index, event):
        self.events[f"controller-{slice_index}"].append(event)

    def log_fault(self, kind, target, start_s, end_s=None, is_external=False):
        for time_s, is_active in (start_s, True), (end_s, False):
            if time_s is not None:
                event = events.FaultChanged(time_s, kind, target, is_active, is_external)
                self.events["supervisor"].append(event)

    def log_estimate(self, slice_index, cycle, rate_gbps, offset_s=0.0):
        demands = Demands(SOURCE, TARGET, np.array(rate_gbps, float))
        time_s = self.settings.get_time(cycle, offset_s)
        self.log_controller(
            slice_index, events.DemandEstimated.from_demands(time_s, cycle, demands)
        )

    def change_table(self, site, time_s, table, kind=ForwardingKind.REPAIR):
        self.log_router(site, events.ForwardingChanged(time_s, kind, self.versions[site], table))

    def install_plan(self, site, time_s, table, clock_offset_s=0.0, **accepted_fields):
        """``table`` may be a rate limit, for the path through s2."""
        if not isinstance(table, PolicyTable):
            table = build_table(table, (site, 2, 3))
        cycle = self.settings.get_cycle(time_s)
        safe_at_s = self.settings.get_cycle_start(cycle + 4)
        version = self.versions[site] = accepted_fields.pop("version", self.versions[site] + 1)
        fields = {"slice_index": site, "election_id": 1, "version": version, "cycle": cycle}
        fields |= {"bridge_at_s": safe_at_s, "safe_at_s": safe_at_s, "digest": f"d{version}"}
        self.log_controller(site, events.PlanSent(time_s - 0.01, site, 1, version, f"d{version}"))
        self.log_router(site, events.RecordSaved(time_s + clock_offset_s))
        self.log_router(
            site, events.PlanAccepted(time_s + clock_offset_s, **fields | accepted_fields)
        )
        self.change_table(site, time_s + clock_offset_s, table, ForwardingKind.PLAN)
        self.log_controller(site, events.PlanAcknowledged(time_s + 0.01, site, 1, version))

    def write_directory(self):
        self.directory.root.mkdir(exist_ok=True)
        delete_results(self.directory)
        write_scenario(self.scenario, self.directory.scenario_directory)
        write_deployment(self.deployment, self.directory.deployment_directory)
        self.directory.write_manifest(self.manifest)
        for writer_name, log in self.events.items():
            writer = EventLogWriter(self.directory.get_event_log_path(writer_name))
            for event in log:
                writer.append(event)
        return self.directory

    def compute_report(self, **options):
        return evaluate_run(self.write_directory(), True, EvaluationOptions(**options))

"""Pauses the easternmost quarter of the router processes, and times the others' reaction.

    python -m experiments.unresponsive_region SCENARIO --deployment DIRECTORY --cycles 3

Each node has its own loopback address, so routers send hellos as they do between machines.
See journal/failure-detection.md.
"""

import argparse
import asyncio
import json
import os
import signal
import time
from dataclasses import replace

import numpy as np

from geltrun.cli.run_options import add_integration_arguments, add_run_arguments, prepare_run
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.lab.supervisor.machine import supervise_nodes
from geltrun.model.events import ForwardingChanged, LinkStatusChanged, RolloutFinished
from geltrun.node.entry import NodeOptions
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.inventory import Inventory, list_nodes
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import write_json

CYCLE_S, CONNECT_TIME_S = 15, 8
PAUSE_AT_S, RESUME_AT_S, END_S = 5, 33, 44


async def run_with_pause(directory, nodes, paused_names):
    def set_epoch(_):
        manifest = directory.read_manifest()
        settings = replace(manifest.settings, epoch_s=time.time() + CONNECT_TIME_S)
        directory.write_manifest(replace(manifest, settings=settings))

    with reserve_loopback_ports(nodes) as reserved:
        inventory = Inventory(
            {
                name: replace(entry, host=f"127.1.{index // 250}.{index % 250 + 1}")
                for index, (name, entry) in enumerate(reserved.entries.items())
            }
        )
        write_json(inventory, directory.inventory_path)
        options = [NodeOptions(directory, inventory, node) for node in nodes]
        async with supervise_nodes(options, "supervisor", set_epoch) as supervisor:
            epoch_s = directory.read_manifest().settings.epoch_s
            for time_s, number in (PAUSE_AT_S, signal.SIGSTOP), (RESUME_AT_S, signal.SIGCONT):
                await asyncio.sleep(epoch_s + time_s - time.time())
                for node, process_id in supervisor.get_process_ids().items():
                    if str(node) in paused_names:
                        os.kill(process_id, number)
            await asyncio.sleep(epoch_s + END_S - time.time())


def summarize_run(directory, topology, is_paused):
    epoch_s = directory.read_manifest().settings.epoch_s

    def list_events(event_type):
        paths = directory.log_directory.glob("*.events")
        events = (event for path in paths for event in read_events(path, [event_type]))
        return [event for event in events if isinstance(event, event_type)]

    def find_last_time(events, since_s):
        return round(max((e.time_s for e in events), default=np.nan) - epoch_s - since_s, 2)

    changes = list_events(LinkStatusChanged)
    failures = [event for event in changes if not event.is_up]
    is_affected = is_paused[topology.link_source] | is_paused[topology.link_target]
    detections = [event for event in failures if event.time_s < epoch_s + RESUME_AT_S]
    replans = [event for event in list_events(RolloutFinished) if event.trigger != "telemetry"]
    return {
        "detection_s": find_last_time(detections, PAUSE_AT_S),
        "false_failure_count": sum(not is_affected[event.link] for event in failures),
        "links_up_s": find_last_time(changes, RESUME_AT_S),
        "last_rollout_s": find_last_time(replans, RESUME_AT_S),
        "replan_count": len(replans),
        "repair_count": sum(event.kind == "repair" for event in list_events(ForwardingChanged)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_arguments(parser)
    add_integration_arguments(parser)
    run = prepare_run(parser.parse_args())
    run.write_cluster_files(CYCLE_S)
    network = run.deployment.network
    is_paused = network.topology.longitude > np.quantile(network.topology.longitude, 0.75)
    paused_names = {f"router-{site}" for site in np.flatnonzero(is_paused)}
    raise_descriptor_limit()
    asyncio.run(run_with_pause(run.run_directory, list_nodes(network), paused_names))
    print(json.dumps(summarize_run(run.run_directory, network.topology, is_paused)))


if __name__ == "__main__":
    main()

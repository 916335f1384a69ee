"""Count what flooding costs when a router or a region stops and returns, and time its CPU work.

    python -m experiments.flooding_costs record DEPLOYMENT TRACE_FILE
    python -m experiments.flooding_costs replay TRACE_FILE

``record`` simulates only link state, and stores the encoded updates that some routers receive.
During the region's return each slice also floods a copy of its grants per second. ``replay`` passes
the updates through the codec and the flooder of the installed release. See journal/flooding-cpu.md.
"""

import argparse
import multiprocessing
import pickle
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from geltrun.lab.simulation.flooding import LinkLayer, TransitSpeaker
from geltrun.lab.simulation.scheduler import Scheduler
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import Generation, GrantReset, LinkStateUpdate, ShareRecord
from geltrun.model.settings import ClusterSettings
from geltrun.protocols.rpc.forwarding_messages import decode_link_state, encode_link_state
from geltrun.protocols.rpc.generated import forwarding_pb2
from geltrun.router.bundles import find_bundles
from geltrun.router.flooding import Flooder
from geltrun.router.shares.flooded import RecordKind
from geltrun.router.synchronization import Synchronizer
from geltrun.storage.deployment import read_network

TRACED_ROUTER_COUNT = 10


class RecordedNetwork(LinkLayer):
    def __init__(self, topology, traced_routers) -> None:
        self.topology, self.scheduler = topology, Scheduler(0.0)
        super().__init__(topology, self.scheduler)
        self.counts, self.traces = Counter(), {router: [] for router in traced_routers}
        self.start_routers(range(topology.router_count), is_first_start=True)

    def start_routers(self, routers, is_first_start: bool = False) -> None:
        def build_speaker(router: int) -> TransitSpeaker:
            synchronizer = Synchronizer(self.topology, router, ClusterSettings(), is_first_start)
            return TransitSpeaker(router, synchronizer, self, self.scheduler)

        self.attach_speakers({router: build_speaker(router) for router in routers})

    def run_seconds(self, duration_s: float) -> None:
        self.scheduler.run_until(self.scheduler.now_s + duration_s)

    def print_counts(self, event: str) -> None:
        print(event, dict(self.counts), flush=True)
        self.counts.clear()

    def _send_update(self, sender, receiver, advertisements, is_throttled=True) -> None:
        if (sender, receiver) in self._adjacencies:
            copy_count = sum(isinstance(each, ShareRecord) for each in advertisements)
            self.counts.update(updates=1, entries=len(advertisements), copies=copy_count)
            if receiver in self.traces:
                message = encode_link_state(LinkStateUpdate(tuple(advertisements)))
                entry = self.scheduler.now_s, sender, message.SerializeToString()
                self.traces[receiver].append(entry)
        super()._send_update(sender, receiver, advertisements, is_throttled)


def record_traces(deployment: Path, trace_file: Path, skips_return: bool) -> None:
    layout, generator = read_network(deployment), np.random.default_rng(0)
    topology, is_in_region = layout.topology, layout.router_slice < 2
    region, others = (np.flatnonzero(each).tolist() for each in (is_in_region, ~is_in_region))
    network = RecordedNetwork(topology, others[:: len(others) // TRACED_ROUTER_COUNT])
    responders = np.unique(layout.router_slice, return_index=True)[1].tolist()
    network.run_seconds(10)
    for name, routers in ("one router", region[-1:]), ("region", region):
        network.counts.clear()
        for router in routers:
            network.detach_speaker(router)
        network.run_seconds(2)
        if routers is region:
            generation = Generation(0, 1, 1000.0, tuple(region))
            network.speakers[others[1]].originate_advertisements([generation])
        network.run_seconds(18)
        network.print_counts(f"{name} stops")
        if routers is region and skips_return:
            break
        for router in routers:
            network.start_routers([router])
            network.run_seconds(1 / len(routers))
        for router in routers:
            reset = GrantReset(router, network.scheduler.now_s)
            network.speakers[router].originate_advertisements([reset])
        for sequence in range(5 if routers is region else 0):
            for router in responders:
                payload = generator.bytes(2 * topology.arc_count + 16 * topology.router_count)
                record = ShareRecord(router, int(RecordKind.COPY), sequence, payload)
                network.speakers[router].originate_advertisements([record])
            network.run_seconds(1)
        network.run_seconds(15)
        network.print_counts(f"{name} returns")
    trace_file.write_bytes(pickle.dumps((deployment.resolve(), network.traces)))


def replay_trace(topology, router: int, trace, cpu_s) -> int:
    """Return the number of advertisements that it merged."""

    def time_call(stage: str, function, *arguments):
        start_s = time.thread_time()
        result = function(*arguments)
        cpu_s[stage] += time.thread_time() - start_s
        return result

    def decode_update(content: bytes) -> LinkStateUpdate:
        return decode_link_state(forwarding_pb2.LinkStateUpdate.FromString(content))

    def encode_update(advertisements) -> bytes:
        return encode_link_state(LinkStateUpdate(tuple(advertisements))).SerializeToString()

    flooder, merged_count = Flooder(router, LinkStateDatabase(topology)), 0
    flooder.set_neighbours(find_bundles(topology, router))
    for now_s, sender, content in trace:
        update = time_call("decode", decode_update, content)
        time_call("receive", flooder.receive_advertisements, sender, update.advertisements, now_s)
        for neighbour in time_call("schedule", flooder.take_receivers, now_s):
            time_call("encode", encode_update, flooder.take_backlog(neighbour))
        if batch := flooder.take_batch(now_s):
            time_call("merge", flooder.merge_advertisements, batch)
            merged_count += len(batch)
    return merged_count


def replay_traces(trace_file: Path) -> None:
    deployment, traces = pickle.loads(trace_file.read_bytes())
    topology = read_network(deployment).topology
    context = multiprocessing.get_context("fork")
    totals = Counter()
    for router, trace in traces.items():  # Each router needs its own cache of encodings.
        with context.Pool(1) as pool:
            totals.update(pool.apply(measure_router, (topology, router, trace)))
    print("per router:", {name: round(value / len(traces), 1) for name, value in totals.items()})


def measure_router(topology, router: int, trace) -> dict[str, float]:
    cpu_s = defaultdict(float)
    merged_count = replay_trace(topology, router, trace, cpu_s)
    return {
        "updates": len(trace),
        "kB": sum(len(content) for *_, content in trace) / 1000,
        "merged": merged_count,
        **{f"{stage} ms": 1000 * value for stage, value in cpu_s.items()},
        "total ms": 1000 * sum(cpu_s.values()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["record", "replay"])
    parser.add_argument("paths", type=Path, nargs="+")
    parser.add_argument("--skip-return", action="store_true", help="it takes over 5 min on fleet")
    options = parser.parse_args()
    if options.command == "record":
        record_traces(*options.paths, options.skip_return)
    else:
        replay_traces(*options.paths)


if __name__ == "__main__":
    main()

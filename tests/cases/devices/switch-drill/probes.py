"""The drill's two processes. Each runs in the workspace, and prints one JSON line per sample."""

import io
import json
import os
import sys
import time
from contextlib import redirect_stdout
from itertools import count
from pathlib import Path

import numpy as np
from checking.kernel_counters import KernelCounters

from geltrun.cli.main import main
from geltrun.lab.packets.layout import LAYOUT_FILE_NAME, Layout
from geltrun.lab.packets.sender import BATCH_INTERVAL_S, PacketSender
from geltrun.lab.packets.system import schedule_packet_process
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import read_json

BATCHES_PER_SAMPLE = 10
STATUS_INTERVAL_S = 0.5


def send_traffic(layout_directory, rates):
    """Read the kernel's counters just before a batch, when few packets are in flight."""
    schedule_packet_process(os.getpid())
    layout = read_json(Path(layout_directory, LAYOUT_FILE_NAME), Layout)
    topology = read_network(Path("deployment")).topology
    senders = [PacketSender(layout, topology, router) for router in range(topology.router_count)]
    for sender, rate_gbps in zip(senders, json.loads(rates), strict=True):
        sender.set_rates(np.array(rate_gbps))
    counters, sent_at_s = KernelCounters(layout, topology), time.monotonic()
    for index in count():
        time.sleep(BATCH_INTERVAL_S - time.monotonic() % BATCH_INTERVAL_S)
        if index % BATCHES_PER_SAMPLE == 0:
            print(json.dumps({k: v.tolist() for k, v in vars(counters.read_sample()).items()}))
        previous_s, sent_at_s = sent_at_s, time.monotonic()
        for sender in senders:
            sender.send_packets(sent_at_s - previous_s)


def poll_status():
    while True:
        started_at_s = time.time()
        with redirect_stdout(io.StringIO()) as output:
            main(["status", "cluster", "--json"])
        times = {"started_at_s": started_at_s, "ended_at_s": time.time()}
        print(json.dumps(json.loads(output.getvalue()) | times))
        time.sleep(STATUS_INTERVAL_S)


{"traffic": send_traffic, "status": poll_status}[sys.argv[1]](*sys.argv[2:])

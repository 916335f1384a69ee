"""The process that solves a relay's jobs: ``python -m geltrun.te.shares.worker PRIORITY``.

It reads pickled jobs from its standard input, and writes pickled results. It exits at the end of
the input, so it never outlives its router by more than one job.
"""

import os
import pickle
import signal
import sys
import time
from contextlib import suppress

import numpy as np

from geltrun.model.classes import CLASS_COUNT, LatencyBound
from geltrun.model.deployment import Network
from geltrun.model.shares import ClassPriority
from geltrun.model.topology import Topology
from geltrun.te.shares.bidder import BidSolver
from geltrun.te.shares.jobs import BidderConfig, BidJob, NetworkTraffic


def load_kernels() -> None:
    """Solve an overloaded triangle, so that no real job waits for a compilation."""
    routers, values = np.arange(3, dtype=np.int32), np.ones(3)
    topology = Topology(
        ("a", "b", "c"), values, values, routers, np.roll(routers, 1), values, values
    )
    network = Network(topology, 3, routers, 2, 3, LatencyBound())
    share, rate_gbps = np.full((3, 6), 1 / 3), np.tile(np.diag([9.0, 0], 1), (CLASS_COUNT, 1, 1))
    traffic = NetworkTraffic(
        rate_gbps, np.ones(6), network.build_path_constraints(), np.ones(3, bool)
    )
    job = BidJob(BidderConfig(0, network, 0, share), 0, traffic, share[0], False)
    BidSolver(ClassPriority.NETWORK).run_job(job)


def serve_jobs(priority: ClassPriority) -> None:
    output = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # A printed line would damage a result.
    solver = BidSolver(priority)
    load_kernels()
    with suppress(EOFError, pickle.UnpicklingError, ConnectionError):  # The router has exited.
        while True:
            job, start_s = pickle.load(sys.stdin.buffer), time.process_time()
            result = solver.run_job(job)
            output.write(
                pickle.dumps(result and result._replace(cpu_s=time.process_time() - start_s))
            )
            output.flush()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # A terminal's Ctrl-C prints no traceback.
    serve_jobs(ClassPriority(sys.argv[1]))

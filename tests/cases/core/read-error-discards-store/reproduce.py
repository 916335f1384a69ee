"""B2, C14: one failed read at a start must not make a router discard its intact store.

The slice's controller is stopped. A router restarts with a preloaded library that fails one read of
its store with EIO, and then restarts without the library. This repeats for each index of the failed
read. With --control no read fails.
"""

import os
import sys
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import (
    IS_CONTROL,
    measure_delay,
    require_condition,
    run_program,
    run_reproduction,
)

SITE = 3
ROUTER = f"router-{SITE}"
READ_COUNT = 12
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    static __typeof__(pread64) *next;
    static int read_index;
    char link_path[64], path[512] = {0};
    if (!next) next = dlsym(RTLD_NEXT, "pread64");
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    int is_store = readlink(link_path, path, 511) > 0 && strstr(path, "store.sqlite");
    if (is_store && read_index++ == atoi(getenv("FAILED_READ_INDEX"))) { errno = EIO; return -1; }
    return next(descriptor, buffer, length, offset);
}
"""


def restart_router(cluster, **environment):
    """Return the router's state once it admits traffic, or after a timeout; None if it exits."""
    cluster.kill_node(ROUTER)
    with mock.patch.dict(os.environ, environment):
        cluster.start_node(ROUTER)
    process = cluster.processes[ROUTER]
    require_condition(
        lambda: process.poll() is not None or cluster.get_state(SITE), 30, f"{ROUTER} starts"
    )
    measure_delay(lambda: process.poll() is not None or cluster.has_plan(SITE), 6)
    return cluster.get_state(SITE)


def run_test(workspace):
    with RingCluster(workspace, cycle_s=120) as cluster:
        library_path = cluster.root / "failed_read.so"
        compiler_options = "-shared", "-fPIC", "-x", "c", "-", "-o", library_path, "-ldl"
        run_program("cc", *compiler_options, input=LIBRARY_SOURCE)
        cluster.start_cluster()
        cluster.kill_node(f"controller-{cluster.network.site_slice[SITE]}")
        expected_version = restart_router(cluster).status.version
        for read_index in [-1] * 3 if IS_CONTROL else range(READ_COUNT):
            restart_router(cluster, LD_PRELOAD=str(library_path), FAILED_READ_INDEX=str(read_index))
            status = restart_router(cluster).status
            print(f"read {read_index} failed; then {status.kind}, version {status.version}")
            if status.version < expected_version:
                print(*cluster.read_log_entries(ROUTER, "store "), sep="\n")
                break
        return status.version < expected_version, (
            f"expected: {ROUTER} keeps version {expected_version}; "
            f"observed: it is {status.kind} with version {status.version}"
        )


run_reproduction(run_test)

"""Wall-clock offsets and link latency for the unmodified nodes of ``harness.Cluster``."""

import fcntl
import heapq
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from pathlib import Path

import harness

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile int64_t *offset_ns;
__attribute__((constructor)) static void map_offset(void) {
    offset_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *value) {
    static __typeof__(clock_gettime) *next;
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next(clock, value);
    if (offset_ns && clock == CLOCK_REALTIME) {
        int64_t time_ns = value->tv_sec * 1000000000LL + value->tv_nsec + *offset_ns;
        value->tv_sec = time_ns / 1000000000; value->tv_nsec = time_ns % 1000000000;
    }
    return result;
}
"""


def delay_packets(descriptor, delays_s, loss_probability):
    """Return each packet to the TUN device after ``delays_s[source, target]``, by node index."""
    packets = []
    while True:
        timeout_s = max(packets[0][0] - time.monotonic(), 0) if packets else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet = os.read(descriptor, 65536)
            delay_s = delays_s.get((packet[14] - 1, packet[18] - 1), 0)
            if random.random() >= loss_probability:
                heapq.heappush(packets, (time.monotonic() + delay_s, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(packets)[1])


class Cluster(harness.Cluster):
    def get_prefix(self, node):
        path, prefix = self.directory / f"{node}.clock", super().get_prefix(node)
        if not path.exists():
            return prefix
        library_path = self.directory / "clock.so"
        return [*prefix, "env", f"LD_PRELOAD={library_path}", f"CLOCK_OFFSET_PATH={path}"]

    def enable_clock_offsets(self):
        (self.directory / "clock.c").write_text(CLOCK_LIBRARY_SOURCE)
        command = ["cc", "-shared", "-fPIC", "-O2", "-o", "clock.so", "clock.c", "-ldl"]
        subprocess.run(command, cwd=self.directory, check=True)
        for node in self.nodes:
            (self.directory / f"{node}.clock").write_bytes(bytes(8))

    def set_clock_offset(self, node, offset_s):
        with (self.directory / f"{node}.clock").open("r+b") as file:
            file.write(struct.pack("<q", int(offset_s * 1e9)))

    def enable_latency(self, loss_probability=0.0):
        """Delay each packet by its sites' shortest path. Other nodes are in their slice."""
        from scipy import sparse

        topology, sites = self.network.topology, []
        for node in self.nodes:
            role, index, instance = f"{node}-0".split("-")[:3]
            is_router, index = role == "router", int(index)
            candidates = [index] if is_router else self.network.find_slice_routers(index)
            sites.append(candidates[int(instance) % len(candidates)])
        graph = sparse.csr_array((topology.arc_latency_ms, (topology.arc_tail, topology.arc_head)))
        latency_ms = sparse.csgraph.dijkstra(graph)
        print(f"the longest one-way latency is {latency_ms.max():.0f} ms", flush=True)
        delays_s = {
            (source, target): float(latency_ms[source_site, target_site]) / 1000
            for source, source_site in enumerate(sites)
            for target, target_site in enumerate(sites)
        }
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN_NO_PI))
        Path("/proc/sys/net/ipv4/conf/delay/rp_filter").write_text("0")
        rules = [f"rule add priority 32000 iif hub{n + 1} lookup 77" for n in range(len(sites))]
        routes = ["link set delay up txqueuelen 20000", "route add default dev delay table 77"]
        harness.run_ip(routes + rules)
        context = multiprocessing.get_context("fork")
        arguments = descriptor, delays_s, loss_probability
        context.Process(target=delay_packets, args=arguments, daemon=True).start()

import sys
import time

from shadow_run import BYTES_PER_GIGABIT, measure_offered_gbps

STARTED_AT_S = time.time() - 4000


def build_counter(rate_gbps):
    return lambda time_s: (time_s - STARTED_AT_S) * rate_gbps * BYTES_PER_GIGABIT


offered_gbps, output = measure_offered_gbps(
    [
        ({"exporter": "192.0.2.1"}, build_counter(20)),
        ({"exporter": "192.0.2.2"}, build_counter(20.2)),
    ]
)
print(f"{output}offered Gbps: {offered_gbps}")
sys.exit(not (36 < offered_gbps < 44 or (not offered_gbps and "'exporter'" in output)))

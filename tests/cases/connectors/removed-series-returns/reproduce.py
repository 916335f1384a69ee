"""K34: a series without a rate in the last 12 polls adds nothing, whatever other series do."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
CYCLE_S = 3


def check_promise(workspace):
    removed_at_s, repeat_count, last_gigabits = float("inf"), 0, 0.0

    def list_series(time_s):
        nonlocal repeat_count, last_gigabits
        if time_s < removed_at_s:
            yield {"source": "a", "target": "b", "policy": "old"}, 80 * time_s
            yield {"source": "a", "target": "c", "policy": "old"}, 70 * time_s
        else:
            yield {"source": "a", "target": "c", "policy": "new"}, 20 * (time_s - removed_at_s)
        if repeat_count:
            repeat_count -= 1
        else:
            last_gigabits = 10 * time_s
        yield {"source": "b", "target": "c", "policy": "other"}, last_gigabits

    def sample_rates(sample_count):
        samples = []
        for _ in range(sample_count):
            time.sleep(1)
            samples.append(
                (round(shadow.fetch_offered_gbps(0, 1)), round(shadow.fetch_offered_gbps(0, 2)))
            )
        return samples

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, LINKS, prometheus, CYCLE_S)
    require_condition(lambda: sample_rates(1) == [(80, 70)], 30, "the initial rates")
    removed_at_s = exporter.read_time()
    require_condition(lambda: sample_rates(1) == [(0, 20)], 28, "the removed series to expire")
    time.sleep(max(removed_at_s + 12 + 3 * CYCLE_S + 3 - exporter.read_time(), 0))
    print_log(
        f"{exporter.read_time() - removed_at_s:.0f} polls after the removal:", sample_rates(1)
    )
    repeat_count = 0 if IS_CONTROL else 1  # b > c repeats its value in one scrape
    samples = sample_rates(15)
    print_log("(a > b, a > c) in Gbps, once a second:", samples)
    wrong = [sample for sample in samples if sample[0] > 1 or abs(sample[1] - 20) > 2]
    return wrong, (
        f"expected (a > b, a > c) = (0, 20) Gbps in 15 samples; observed {len(wrong)} wrong "
        "samples,"
        f" maximum {max(samples)}"
    )


run_reproduction(check_promise)

"""Limits on the size of a scenario, each several times the largest tested value."""

from geltrun.model.errors import InputError

MAX_SITE_COUNT = 5000
MAX_LINK_COUNT = 200_000
MAX_PAIR_COUNT = 2_000_000
MAX_RATE_COUNT = 250_000_000  # rows times pairs of one traffic series
MAX_SITE_NAME_LENGTH = 128
MAX_PATHS_PER_DEMAND = 64
MAX_PATHS_PER_POLICY = 64
# A plan exceeds this only if it would lose traffic otherwise.
PREFERRED_PATHS_PER_POLICY = 16
MAX_RATE_GBPS = 1e9  # of a link or a demand
MIN_CAPACITY_GBPS = 1e-9  # of a link that has any; the square of a far smaller one underflows
MAX_LATENCY_MS = 1e6
MAX_COST = 1e15  # of a circuit, in any unit
MAX_TIME_S = 1e11
MIN_INTERVAL_S = 1e-3
MAX_CONTROLLERS_PER_SLICE = 8
MAX_PORT = 65535
MAX_LOAD = 1000
MAX_FILE_BYTES = 256 * 2**20
# The largest message is one cycle's counter reads, at 24 bytes per pair.
MAX_MESSAGE_BYTES = 64 * 2**20
# The largest advertisement is a copy of a slice's grants, at 2 bytes per arc and 16 per router.
MAX_ADVERTISEMENT_BYTES = 2 * 2**20


def check_count(origin: object, noun: str, count: int, minimum: int, maximum: int) -> None:
    if not minimum <= count <= maximum:
        raise InputError(f"{origin} has {count:,} {noun}; expected {minimum:,} to {maximum:,}")


def check_traffic_size(origin: object, row_count: int, pair_count: int) -> None:
    check_count(origin, "pairs", pair_count, 0, MAX_PAIR_COUNT)
    check_count(origin, "rows of traffic", row_count, 1, MAX_RATE_COUNT // max(pair_count, 1))


def check_load(load: float) -> None:
    if not 0 < load <= MAX_LOAD:
        raise InputError(f"load is {load}; expected a factor above 0 and at most {MAX_LOAD}")

"""Select one of the series that several collectors export for the same counter."""

import math
import re
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from itertools import islice

from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.shadow.prometheus.counters import ByteCounter

# These labels name what was scraped. Two such targets may export one counter or two.
TARGET_LABEL = re.compile(r"instance|job|pod|.*(?:collector|poller|exporter|prometheus).*")
# Two routers that share a load evenly have counters that differ by more than this fraction.
MAX_REPLICA_DIFFERENCE = 1e-4
MAX_VALUE_AGE_UPDATES = 1.5  # the largest delay of one replica's values behind another's
COMPARED_INCREMENT_COUNT = 9

LabelledCounter = tuple[dict[str, str], ByteCounter]
# The value at which two series last agreed, by their labels. After a reset, 0.01% is too little.
ReplicaPairs = dict[frozenset[frozenset[tuple[str, str]]], float]


@lru_cache(maxsize=1024)
def is_collector_label(name: str) -> bool:
    return "replica" in name or bool(TARGET_LABEL.fullmatch(name))


def select_replicas(
    members: Iterable[LabelledCounter], known_pairs: ReplicaPairs
) -> list[ByteCounter]:
    """Of each set of replicas, return the one with the newest traffic. Add to ``known_pairs``."""
    groups = defaultdict[object, list[LabelledCounter]](list)
    for labels, counter in sorted(members, key=_rank_replica, reverse=True):
        names = (name for name in labels if not is_collector_label(name))
        group = groups[frozenset((name, labels[name]) for name in names)]
        for index, (kept_labels, kept) in enumerate(group):
            if any("replica" not in name for name, _ in labels.items() ^ kept_labels.items()):
                pair = frozenset(frozenset(each.items()) for each in (labels, kept_labels))
                newest = counter.increments[-1:] + kept.increments[-1:]
                value = min((each.start_bytes for each in newest), default=0.0)
                agreed_value = known_pairs.get(pair, 0.0)
                if not _has_same_value(counter, kept, has_reset=value < agreed_value):
                    continue
                known_pairs[pair] = max(value, agreed_value)
            first_sample_s = min(kept.first_sample_s, counter.first_sample_s)
            selected = counter if _has_final_value(counter, kept) else kept
            group[index] = kept_labels, selected._replace(first_sample_s=first_sample_s)
            break
        else:
            group.append((labels, counter))
    return [counter for group in groups.values() for _, counter in group]


def _rank_replica(member: LabelledCounter) -> tuple[bool, bool, float, float]:
    """A removed series has an infinite ``end_s``. A stall reads as a pause until just after it."""
    _, counter = member
    ends_s = (each.end_s for each in counter.increments[-1:] if each.rate_gbps)
    is_present = counter.end_s < math.inf
    return bool(counter.increments), is_present, next(ends_s, -math.inf), counter.last_change_s


def _has_final_value(counter: ByteCounter, replica: ByteCounter) -> bool:
    """Return whether ``counter`` ends in a pause, and ``replica`` shows that it is no stall."""
    if not (counter.increments and counter.last_change_s < counter.end_s < math.inf):
        return False
    if counter.last_bytes == replica.last_bytes:
        return counter.end_s > replica.end_s
    max_change_s = counter.last_change_s + MAX_VALUE_AGE_UPDATES * replica.update_s
    return counter.last_bytes > replica.last_bytes and replica.last_change_s < max_change_s


def _has_same_value(first: ByteCounter, second: ByteCounter, has_reset: bool) -> bool:
    """Return whether most of the newest increments in which both grew have about equal values."""
    pairs = (
        (own, other)
        for own in reversed(first.increments)
        if own.rate_gbps and (other := second.find_increment(own.end_s)) and other.rate_gbps
    )
    max_age_s = MAX_VALUE_AGE_UPDATES * max(first.update_s, second.update_s)
    is_equal = []
    for own, other in islice(pairs, COMPARED_INCREMENT_COUNT):
        bytes_per_s = other.rate_gbps * BYTES_PER_GIGABIT
        error = other.start_bytes + bytes_per_s * (own.start_s - other.start_s) - own.start_bytes
        max_difference = math.inf if has_reset else MAX_REPLICA_DIFFERENCE * own.start_bytes
        max_error = min(bytes_per_s * max_age_s, max_difference)
        is_equal.append(abs(error) <= max_error)
    return 2 * sum(is_equal) > len(is_equal)

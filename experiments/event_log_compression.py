"""Bytes per event under each way of compressing a log. See journal/event-log.md.

uv run python -m experiments.event_log_compression OUTPUT_DIRECTORY/logs/*-1.events
"""

import argparse
import zlib
from collections import Counter, defaultdict
from pathlib import Path

import zstandard
from tabulate import tabulate

from geltrun.model.codec import encode_value
from geltrun.storage.event_log import KEYFRAME_INTERVAL, read_events


def measure_log(path, totals):
    stream = zstandard.ZstdCompressor().compressobj()
    contents = defaultdict(list)
    for event in read_events(path):
        name, content = type(event).__name__, encode_value(event)
        base = contents[name][-1] if len(contents[name]) % KEYFRAME_INTERVAL else b""
        contents[name].append(content)
        dictionary = zstandard.ZstdCompressionDict(base, zstandard.DICT_TYPE_RAWCONTENT)
        encodings = {
            "plain": content,
            "zlib": zlib.compress(content),
            "zstd": zstandard.compress(content),
            "zstd stream": stream.compress(content)
            + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK),
            "zstd on previous": zstandard.ZstdCompressor(dict_data=dictionary).compress(content),
        }
        totals[name].update({key: len(value) for key, value in encodings.items()}, events=1)


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path)
    totals = defaultdict(Counter)
    for path in parser.parse_args(argv).logs:
        measure_log(path, totals)
    rows = []
    for name, total in totals.items():
        event_count = total.pop("events")
        mean_bytes = {key: byte_count // event_count for key, byte_count in total.items()}
        rows.append({"type": name, "events": event_count, **mean_bytes})
    print(tabulate(rows, "keys", "github"))


if __name__ == "__main__":
    main()

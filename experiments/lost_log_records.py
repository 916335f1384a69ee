"""Copy a run without the records that a fault would drop. See journal/incomplete-logs.md.

python -m experiments.lost_log_records power-loss RUN COPY && geltrun verify COPY
"""

import argparse
import random
import shutil
import zlib
from pathlib import Path

from geltrun.storage.event_log import HEADER, PREFIX
from geltrun.storage.run_directory import RunDirectory

TYPE_NAMES = {zlib.crc32(name.encode()): name for name in ("RouterStarted", "PlanAccepted")}


def split_records(content):
    """Yield the type name, the time and the bytes of each record."""
    offset = 0
    while offset < len(content):
        type_id, time_s, *_, length = HEADER.unpack_from(content, offset + PREFIX.size)
        end = offset + PREFIX.size + HEADER.size + length
        yield TYPE_NAMES.get(type_id), time_s, content[offset:end]
        offset = end


def drop_unsynced_records(content, torn_bytes):
    """Release 0.3 syncs the log after a plan's forwarding change, and at no other time."""
    kept, synced_count = [], 0
    for name, _, record in split_records(content):
        if name == "RouterStarted" and synced_count:
            kept[synced_count:-1] = [torn_bytes]  # the new process has logged one reading
        kept.append(record)
        if name == "PlanAccepted":
            synced_count = len(kept) + 1
    return b"".join(kept)


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["power-loss", "torn-power-loss", "early-copy"])
    parser.add_argument("run", type=Path)
    parser.add_argument("copy", type=Path)
    parser.add_argument("--cycle", type=float, default=8.05, help="when an early copy starts")
    arguments = parser.parse_args(argv)
    directory, rng = RunDirectory(shutil.copytree(arguments.run, arguments.copy)), random.Random(1)
    copied_at_s = directory.read_manifest().settings.get_cycle_start(arguments.cycle)
    for path in sorted(directory.log_directory.iterdir()):
        content = path.read_bytes()
        if arguments.fault == "early-copy":
            end_s = copied_at_s + rng.uniform(0, 0.3)
            content = b"".join(each for _, time_s, each in split_records(content) if time_s < end_s)
        else:
            content = drop_unsynced_records(content, bytes(100 * ("torn" in arguments.fault)))
        path.write_bytes(content)


if __name__ == "__main__":
    main()

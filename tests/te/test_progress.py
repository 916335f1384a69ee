"""Progress bars whose output cannot be written."""

import os
import subprocess
import sys

PROGRAM = """
import threading
from geltrun.te.progress import ProgressBar

thread = threading.Thread(target=lambda: list(ProgressBar(range(3))))
thread.start()
thread.join()
print(sum(ProgressBar(range(3))))
"""


def test_a_closed_standard_error_stops_no_computation():
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with os.fdopen(write_descriptor, "w") as pipe:
        output = subprocess.check_output([sys.executable, "-c", PROGRAM], stderr=pipe, timeout=60)
    assert output == b"3\n"

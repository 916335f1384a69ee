"""`simulate` exits if the reader of its standard error ends. With --control the reader stays."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import GELTRUN, IS_CONTROL, HarnessError, run_reproduction

TIMEOUT_S = 70


def check_promise(workspace):
    process = subprocess.Popen(
        [GELTRUN, "simulate", "--cycles", "8"],  # Progress appears only after 3 s.
        cwd=workspace.root,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        start_new_session=True,
    )
    output = b""
    while b"Simulating" not in output:
        if not (chunk := process.stderr.read1()):
            raise HarnessError(f"the command printed no progress: {output[-300:]}")
        output += chunk
    try:
        if IS_CONTROL:
            process.communicate(timeout=TIMEOUT_S)
        else:
            process.stderr.close()
            process.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return True, f"expected an exit; observed none within {TIMEOUT_S} s"
    return False, f"it exited with status {process.returncode}"


run_reproduction(check_promise)

"""Run the geltrun command as a new process."""

import subprocess
import sys

from geltrun.cli.exit_status import ExitStatus

GELTRUN = [sys.executable, "-m", "geltrun"]


def run_geltrun(*arguments: object) -> None:
    """Send the output to standard error. A violated promise is a result, so it does not raise."""
    result = subprocess.run([*GELTRUN, *map(str, arguments)], stdout=sys.stderr, check=False)
    if result.returncode != ExitStatus.PROMISE_VIOLATED:
        result.check_returncode()

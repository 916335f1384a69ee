"""``provision`` does not execute a Python file of the working directory.

With --control the file has a name that no standard module has. --default-workers omits --workers 1.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction


def check_promise(workspace):
    workspace.run_geltrun("generate", "small", "scenario")
    script_path = workspace.root / ("my_signal.py" if IS_CONTROL else "signal.py")
    script_path.write_text("open('executed', 'w').close()\n")
    options = () if "--default-workers" in sys.argv else ("--workers", 1)
    result = workspace.run_geltrun(
        "provision", "scenario", "deployment", "--training-samples", 8, *options, check=False
    )
    print_log(result.stderr[-400:])
    is_executed = (workspace.root / "executed").exists()
    if result.returncode and not is_executed:
        raise HarnessError(f"provision exited with {result.returncode}")
    return is_executed, (
        f"expected status 0; observed status {result.returncode},"
        f" and {script_path.name} was {'' if is_executed else 'not '}executed"
    )


run_reproduction(check_promise)

"""Dispatch to a subcommand, and map its outcome to the exit status.

Subcommand ``name`` lives in ``geltrun.cli.name_command``, which defines ``add_arguments(parser)``
and ``run_command(arguments)``. The latter may be a coroutine function, and returns an exit status,
or None for success. ``undrain`` and ``unfreeze`` share the modules of their opposites. Only the
selected module is imported, so a router process never loads the solver.
"""

import argparse
import asyncio
import importlib
import io
import os
import signal
import sys
import traceback
from collections.abc import Sequence

from geltrun.cli.exit_status import ExitStatus
from geltrun.cli.parser import StrictParser, UsageExit
from geltrun.model.errors import InputError, RunError, is_bad_input
from geltrun.model.software import SOFTWARE_VERSION

COMMAND_SUMMARIES = {
    "run": "run a scenario with one process per node",
    "simulate": "run a scenario on a virtual clock",
    "shadow": "run on live counters from Prometheus, without programming any device",
    "generate": "write a synthetic scenario",
    "import": "convert topology and traffic files to a scenario",
    "plan": "compute splits and link loads for one matrix, with failures or growth",
    "provision": "compute a deployment from a topology and its traffic history",
    "configure": "write the directory from which a cluster of machines starts",
    "certify": "issue a cluster's TLS certificates",
    "start": "start and supervise this machine's nodes",
    "node": "run one controller, router or replayer in the foreground",
    "status": "summarize a running cluster or a finished run",
    "show": "describe one router, link or demand",
    "events": "list the faults, commands, drains, freezes and fallbacks of a period",
    "web": "serve the read-only web page, or write it as one file",
    "drain": "move traffic off links, shared-risk groups, sites or routers",
    "undrain": "let traffic return to links, shared-risk groups, sites or routers",
    "freeze": "keep a slice on its current plan",
    "unfreeze": "let a slice plan again",
    "circuit": "add, resize or retire a circuit of a running cluster",
    "shares": "switch a running cluster between static and dynamic shares",
    "migrate": "move a running cluster to another deployment",
    "report": "compute the report and trace from the nodes' logs",
    "verify": "check the five promises from the nodes' logs",
}
OPERATOR_COMMANDS = {"drain", "undrain", "freeze", "unfreeze", "circuit", "shares", "migrate"}


def build_parser(selected_command: str | None) -> argparse.ArgumentParser:
    """Return the parser, with the options of ``selected_command`` only."""
    parser = StrictParser(prog="geltrun", description="Traffic engineering for a sliced backbone.")
    parser.add_argument("--version", action="version", version=SOFTWARE_VERSION)
    subparsers = parser.add_subparsers(required=True, metavar="COMMAND")
    for name, summary in COMMAND_SUMMARIES.items():
        subparser = subparsers.add_parser(name, help=summary, description=summary)
        if name == selected_command:
            module = importlib.import_module(f"geltrun.cli.{name.removeprefix('un')}_command")
            subparser.set_defaults(command=name, run_command=module.run_command)
            module.add_arguments(subparser)
    return parser


def _parse_arguments(argv: Sequence[str]) -> argparse.Namespace:
    command = argv[0] if argv else None
    try:
        return build_parser(command).parse_args(argv)
    except UsageExit as error:
        if command in OPERATOR_COMMANDS and "--json" in argv:
            from geltrun.cli.operation_options import print_refusal  # not in a node's process

            print_refusal(argv, error.message)
        raise


def main(argv: Sequence[str] | None = None) -> int:
    # Parallelism is by process. BLAS reads these variables when numpy is first imported.
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    # Otherwise gRPC's C library prints a line whenever a peer closes its connection.
    os.environ.setdefault("GRPC_VERBOSITY", "ERROR")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # for site names outside the locale
    argv = sys.argv[1:] if argv is None else argv
    # A `start` that ended while loading would leave an earlier supervisor's nodes running.
    deferred_signals = (signal.SIGINT, signal.SIGTERM) if "start" in argv[:1] else ()
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, deferred_signals)
    try:
        arguments = _parse_arguments(argv)
        result = arguments.run_command(arguments)
        status = asyncio.run(result) if asyncio.iscoroutine(result) else result
        return int(status or ExitStatus.SUCCESS)
    except BrokenPipeError:
        # The reader has exited, as `head` does. The flush at exit must not fail again.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return ExitStatus.BROKEN_PIPE
    except (InputError, RunError, OSError) as error:
        if is_bad_input(error):
            print(f"geltrun: error: {error}", file=sys.stderr)
            return ExitStatus.BAD_INPUT
        print(f"geltrun: failed: {error}", file=sys.stderr)
        return ExitStatus.RUN_FAILED
    except KeyboardInterrupt:
        return ExitStatus.INTERRUPTED
    except Exception:  # noqa: BLE001 (Python's default status, 1, means a violated promise)
        traceback.print_exc()
        return ExitStatus.RUN_FAILED
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)

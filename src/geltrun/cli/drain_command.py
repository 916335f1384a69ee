"""``geltrun drain``: move traffic off links or sites."""

from functools import partial

from geltrun.cli.operation_options import add_drain_arguments, run_drain

add_arguments = add_drain_arguments
run_command = partial(run_drain, is_drained=True)

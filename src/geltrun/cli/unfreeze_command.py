"""``geltrun unfreeze``: let a slice plan again."""

from functools import partial

from geltrun.cli.operation_options import add_freeze_arguments, run_freeze

add_arguments = add_freeze_arguments
run_command = partial(run_freeze, is_frozen=False)

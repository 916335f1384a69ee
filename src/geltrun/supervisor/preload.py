"""What the fork server imports once, so that all nodes share its memory pages."""

import gc

import geltrun.cli.main
import geltrun.router.service
import geltrun.supervisor.processes  # noqa: F401 (imported for the children)

# A collection in a child would otherwise write to every inherited object and copy its page.
gc.freeze()

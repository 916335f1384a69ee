"""What the fork server imports once, so that all nodes share its memory pages."""

# ruff: noqa: F401 (imported for the children)
import gc

import geltrun.cli.main
import geltrun.lab.dataplane.emulated
import geltrun.lab.supervisor.processes
import geltrun.router.service

# A collection in a child would otherwise write to every inherited object and copy its page.
gc.freeze()

"""What the fork server imports once, so that all nodes share its memory pages."""

# ruff: noqa: F401 (imported for the children)
import gc

# numpy and Tornado import these on first use, which costs each router up to 80 ms.
import numpy.ma
import tornado.platform.asyncio

import geltrun.cli.main
import geltrun.lab.dataplane.service
import geltrun.lab.supervisor.fork_server
import geltrun.router.role
from geltrun.router.native.loader import load_kernels

load_kernels()

# A collection in a child would otherwise write to every inherited object and copy its page.
gc.freeze()

"""What each fork server imports at its start, so that all nodes share its memory pages."""

# ruff: noqa: F401 (imported for the children)

# numpy and Tornado import these on first use, which costs each router up to 80 ms.
import numpy.ma
import tornado.platform.asyncio

import geltrun.cli.main
import geltrun.lab.supervisor.fork_server

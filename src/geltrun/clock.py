"""The node clock of this process (see ``model.clock``). A node reads no other time of day."""

import time
from functools import partial

from geltrun.model.clock import NodeClock

node_clock = NodeClock(partial(time.clock_gettime, time.CLOCK_BOOTTIME), time.time)

"""The roles of a shadow cluster: those of an emulated one, with a replayer of live traffic."""

from collections.abc import Sequence
from functools import partial

from geltrun.lab.supervisor.roles import load_emulated_role
from geltrun.model.node import Role
from geltrun.model.scenario import Fault
from geltrun.node.entry import NodeOptions, Serve


def load_shadow_role(options: NodeOptions, rogue_faults: Sequence[Fault]) -> Serve:
    if options.node.role is not Role.REPLAYER:
        return load_emulated_role(options, rogue_faults)
    from geltrun.shadow.replayer import serve_live_replayer  # routers do not need its imports

    return partial(serve_live_replayer, source_path=options.directory.traffic_source_path)

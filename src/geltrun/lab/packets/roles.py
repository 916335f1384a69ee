"""The roles of a cluster on a packet network. A role's modules are imported only for that role."""

from collections.abc import Sequence
from functools import partial

from geltrun.lab.packets.layout import read_layout
from geltrun.lab.supervisor.roles import load_emulated_role
from geltrun.model.node import Role
from geltrun.model.scenario import Fault
from geltrun.node.entry import NodeOptions, Serve


def load_packet_role(options: NodeOptions, rogue_faults: Sequence[Fault] = ()) -> Serve:
    layout = read_layout(options.directory.root)
    match options.node.role:
        case Role.ROUTER:
            from geltrun.drivers.ovs.driver import OvsDriver
            from geltrun.router.role import load_router
            from geltrun.router.service import RouterService

            build_driver = partial(OvsDriver, switch=layout.get_switch(options.node.index))
            return load_router(
                options,
                lambda context, locked_at_s: RouterService(context, locked_at_s, build_driver),
            )
        case Role.CONTROLLER:
            return load_emulated_role(options, rogue_faults)
        case Role.REPLAYER:
            from geltrun.lab.packets.replayer import serve_packet_replayer
            from geltrun.ops.formats.scenario import read_scenario

            scenario = read_scenario(options.directory.scenario_directory)
            return partial(serve_packet_replayer, scenario=scenario, layout=layout)

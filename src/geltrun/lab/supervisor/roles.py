"""The roles of an emulated cluster. A role's modules are imported only for that role."""

from collections.abc import Callable, Sequence
from functools import partial
from importlib import import_module

from geltrun.model.node import Role
from geltrun.model.scenario import Fault
from geltrun.node.causal_context import add_context_interceptor
from geltrun.node.entry import NodeOptions, Serve
from geltrun.protocols.rpc.deployment_repair import repair_first_deployment
from geltrun.storage.run_directory import RunDirectory

# Called in the node's process with its options and its controller_rogue faults.
RoleLoader = Callable[[NodeOptions, Sequence[Fault]], Serve]


def preload_role(role: Role, directory: RunDirectory) -> None:
    """Load in a fork server what all nodes of ``role`` need."""
    match role:
        case Role.ROUTER:
            import_module("geltrun.lab.dataplane.service")
            import_module("geltrun.router.role")
            import_module("geltrun.router.native.loader").load_kernels()
            import_module("geltrun.router.role").preload_inputs(directory)
        case Role.CONTROLLER:
            import_module("geltrun.controller.role")
        case Role.REPLAYER:
            import_module("geltrun.lab.emulator.replayer")
            import_module("geltrun.ops.formats.scenario")


def load_emulated_role(options: NodeOptions, rogue_faults: Sequence[Fault] = ()) -> Serve:
    match options.node.role:
        case Role.ROUTER:
            from geltrun.lab.dataplane.service import EmulatedRouterService
            from geltrun.router.role import load_router

            return load_router(options, EmulatedRouterService)
        case Role.CONTROLLER:
            from geltrun.controller.role import load_controller

            serve_controller = load_controller(options)
            if rogue_faults:
                from geltrun.lab.supervisor.rogue_periods import serve_rogue_periods

                serve_controller = partial(serve_rogue_periods, faults=rogue_faults)
            return lambda context: serve_controller(add_context_interceptor(context))
        case Role.REPLAYER:
            from geltrun.lab.emulator.replayer import serve_replayer
            from geltrun.ops.formats.scenario import read_scenario

            with repair_first_deployment(options):
                scenario = read_scenario(options.directory.scenario_directory)
            return partial(serve_replayer, scenario=scenario)

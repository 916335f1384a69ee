"""A program that writes a substitute for a router's file of a deployment to standard output.

Another version of the software can compute other safe plans than the one that provisioned. The
controller's file has the original safe allowances, which are all that other nodes rely on. So the
substitute has those, with the forecast's candidate paths.

Its arguments are those of ``te.provision.rebuild``.
"""

import sys
from pathlib import Path

from geltrun.controller.interim_routing import build_interim_routing
from geltrun.model.deployment import Deployment
from geltrun.model.link_state import LinkState
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.storage.deployment import (
    encode_router_file,
    read_controller_config,
    read_planning_inputs,
)
from geltrun.te.parallel import exit_with_parent


def build_substitute_file(directory: Path, router: int) -> bytes:
    network, share, model = read_planning_inputs(directory)
    config = read_controller_config(directory, int(network.router_slice[router]))
    routings = [
        Routing(NO_POLICIES, config.safe_allowances.get(each, NO_ALLOWANCE))
        for each in range(network.topology.router_count)
    ]
    policies = build_interim_routing(config, router, LinkState()).policies
    routings[router] = Routing(policies, config.safe_allowances[router])
    return encode_router_file(Deployment("", network, share, model, tuple(routings)), router)


def main() -> None:
    directory, router, parent_pid = sys.argv[1:]
    exit_with_parent(int(parent_pid))
    sys.stdout.buffer.write(build_substitute_file(Path(directory), int(router)))


if __name__ == "__main__":
    main()

"""A program that recomputes a router's file of a deployment, and writes it to standard output.

Its arguments are the deployment's directory, the site and the ID of the calling process.
"""

import os
import sys
from pathlib import Path

from geltrun.model.deployment import Deployment
from geltrun.storage.deployment import encode_router_file, read_planning_inputs
from geltrun.te.parallel import exit_with_parent
from geltrun.te.provision.reproducible import call_reproducibly
from geltrun.te.provision.safe_plans import compute_safe_routings
from geltrun.te.provision.workers import Workers


def main() -> None:
    directory, site, parent_pid = sys.argv[1:]
    exit_with_parent(int(parent_pid))
    os.nice(19)  # The machine's other nodes are running.
    network, share, model = read_planning_inputs(Path(directory))
    routings = call_reproducibly(compute_safe_routings, network, model, share, Workers())
    deployment = Deployment("", network, share, model, routings)
    sys.stdout.buffer.write(encode_router_file(deployment, int(site)))


if __name__ == "__main__":
    main()

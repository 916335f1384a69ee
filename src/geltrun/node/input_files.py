"""Makes the files that a node needs for a restart durable."""

from contextlib import suppress

from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.node.transport import list_credential_paths
from geltrun.storage.deployment import list_node_files, read_network
from geltrun.storage.files import sync_path
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.selection import DeploymentCatalog


def sync_input_files(directory: RunDirectory, node: NodeId) -> None:
    """The tool that copied ``directory`` to this machine may not have synced it."""
    paths = [directory.manifest_path, directory.inventory_path, directory.key_path]
    paths += [directory.identifier_path, directory.traffic_source_path, directory.fault_list_path]
    paths += list_credential_paths(directory.certificate_directory, str(node))
    if node.role is Role.REPLAYER:
        paths += directory.scenario_directory.glob("*")
    for each in DeploymentCatalog(directory.deployment_directory).list_directories():
        with suppress(InputError):  # The node fetches a damaged deployment once it needs it.
            paths += [each / name for name in list_node_files(read_network(each), node)]
    paths = [path.resolve() for path in paths]
    for path in [*paths, *{parent for each in paths for parent in each.parents}]:
        with suppress(OSError):  # Some are optional, and a node also runs on a failing disk.
            sync_path(path)

"""Read the circuits that can be ordered for a network."""

from dataclasses import replace
from pathlib import Path

from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.spelling import fold_spelling
from geltrun.model.topology import Topology
from geltrun.ops.formats.router_import import list_device_names
from geltrun.ops.formats.topology_csv import parse_link_costs, read_link_costs, read_topology
from geltrun.ops.formats.topology_import import TopologyOptions, import_topology_rows
from geltrun.te.offline.circuits import Circuit, list_circuits


def read_circuits(
    path: Path, options: TopologyOptions | None, added_gbps: float | None, network: Topology | None
) -> tuple[list[Circuit], FloatArray | None]:
    """Return a circuit like each link of ``path``, and the links' costs if it states any.

    The name of a router depends on its file's other rows, so the ends are those of ``network``.
    """
    devices: dict[str, str] = {}  # by the name of a router of ``source``
    if path.is_dir():
        source, cost = read_topology(path), read_link_costs(path)
    else:
        source, rows = import_topology_rows(path, options)
        cost = parse_link_costs(rows)
        for link, row in enumerate([] if options and options.ignores_devices else rows):
            ends = zip(source.get_link_routers(link), list_device_names(row), strict=True)
            devices |= {name: device for name, device in ends if device}
    circuits = list_circuits(source, cost, added_gbps)
    if network is None:
        return circuits, cost
    names = {
        name: _resolve_router(path, network, source, name, devices.get(name, ""))
        for name in sorted({end for each in circuits for end in (each.source, each.target)})
    }
    circuits = [replace(e, source=names[e.source], target=names[e.target]) for e in circuits]
    return [each for each in circuits if each.source != each.target], cost


def _resolve_router(path: Path, network: Topology, source: Topology, name: str, device: str) -> str:
    """Return the router of ``network`` that the router ``name`` of ``source`` stands for."""
    site = source.site_names[source.router_site[source.get_router_index(name)]]
    if site not in network.site_names:
        return name
    routers = [
        network.router_names[e] for e in network.find_site_routers(network.get_site_index(site))
    ]
    spellings = set(map(fold_spelling, (device, f"{site}/{device}") if device else (name,)))
    if matches := [each for each in routers if fold_spelling(each) in spellings]:
        return matches[0]
    if routers == [site] or (len(routers) == 1 and not device and name == site):
        return routers[0]
    raise InputError(
        f"{path}: a circuit ends at {device or name!r}; "
        f"expected a router of the site {site!r}: {', '.join(routers)}"
    )

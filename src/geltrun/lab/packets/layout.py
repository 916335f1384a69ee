"""Where the parts of a packet network are, and how its rates are scaled."""

from pathlib import Path

import msgspec

from geltrun.drivers.ovs.switch import Switch
from geltrun.model.scenario import Scenario
from geltrun.storage.run_directory import read_json

LINK_NAME = "packets"  # in a run's directory, of the symbolic link to ``Layout.directory``
LAYOUT_FILE_NAME = "layout.json"
FRAME_BYTES = 1000  # of the scenario's traffic, with the Ethernet header
DEFAULT_PACKET_RATE_PER_ROUTER = 1500


class Layout(msgspec.Struct, frozen=True):
    directory: str
    kbps_per_gbps: float  # the rate of packets that represents 1 Gbps of the scenario

    def get_switch(self, router: int) -> Switch:
        return Switch(Path(self.directory, f"router-{router}"), self.kbps_per_gbps)

    def get_host_namespace(self, site: int) -> Path:
        return Path(self.directory, f"site-{site}")


def read_layout(run_directory: Path) -> Layout:
    return read_json(run_directory / LINK_NAME / LAYOUT_FILE_NAME, Layout)


def get_host_interface(router: int) -> str:
    """In the namespace of the router's site; the peer of its access port."""
    return f"router{router}"


def compute_scale(scenario: Scenario, packet_rate: int | None) -> float:
    """Return the ``kbps_per_gbps`` at which the peak is about ``packet_rate`` packets a second."""
    packet_rate = packet_rate or DEFAULT_PACKET_RATE_PER_ROUTER * scenario.topology.router_count
    peak_gbps = float(scenario.traffic.rate_gbps.sum(axis=1).max()) or 1.0
    return float(f"{packet_rate * FRAME_BYTES * 8e-3 / peak_gbps:.2g}")

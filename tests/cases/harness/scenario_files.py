"""Writers of a scenario's files, which do not use the product's own."""

import numpy as np


def write_table(path, header, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in [(header,), *rows]))


def write_sites(directory, sites, coordinates=None):
    """``coordinates`` has (latitude, longitude) for each site."""
    coordinates = coordinates or [("", "")] * len(sites)
    rows = [(site, *position) for site, position in zip(sites, coordinates, strict=True)]
    write_table(directory / "sites.csv", "site,latitude,longitude", rows)


def write_rates(path, demands, rate_gbps, start_time, interval_s):
    """A demand is (source, target[, class]). ``rate_gbps`` has the shape (rows, demands)."""
    columns = zip(("source", "target", "traffic_class"), zip(*demands, strict=True), strict=False)
    np.savez(
        path,
        rate_gbps=np.array(rate_gbps, float),
        start_time=float(start_time),
        interval_s=float(interval_s),
        **{name: np.array(values) for name, values in columns},
    )


def write_settings(directory, slice_count, settings=""):
    (directory / "scenario.toml").write_text(
        f"format_version = 3\nslice_count = {slice_count}\n{settings}"
    )


def list_site_pairs(sites):
    return [(source, target) for source in sites for target in sites if source != target]


def list_ring_bundles(site_count):
    """Return the site indexes of a ring, and of a chord between each two opposite sites."""
    bundles = [(index, (index + 1) % site_count) for index in range(site_count)]
    return bundles + [(index, index + site_count // 2) for index in range(site_count // 2)]


def format_link_failure(link, start_cycle, end_cycle=None):
    """Return an event of scenario.toml. ``link`` is a row index or a circuit ID."""
    end = "" if end_cycle is None else f"end_cycle = {end_cycle}\n"
    link = f'"{link}"' if isinstance(link, str) else link
    return f'[[events]]\nkind = "link_down"\nlink = {link}\nstart_cycle = {start_cycle}\n{end}'

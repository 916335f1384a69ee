"""Propagation delay from coordinates."""

import numpy as np

from geltrun.model.arrays import FloatArray

EARTH_RADIUS_KM = 6371.0
FIBER_KM_PER_MS = 200.0
ROUTE_FACTOR = 1.3  # fiber length over great-circle distance


def estimate_latency_ms(
    source_latitude: FloatArray,
    source_longitude: FloatArray,
    target_latitude: FloatArray,
    target_longitude: FloatArray,
) -> FloatArray:
    """Return the one-way fiber delay. The arguments are in degrees and are broadcast."""
    haversine = (
        np.sin(np.radians(target_latitude - source_latitude) / 2) ** 2
        + np.cos(np.radians(source_latitude))
        * np.cos(np.radians(target_latitude))
        * np.sin(np.radians(target_longitude - source_longitude) / 2) ** 2
    )
    distance_km: FloatArray = 2 * EARTH_RADIUS_KM * np.arcsin(np.sqrt(np.minimum(haversine, 1)))
    return distance_km * ROUTE_FACTOR / FIBER_KM_PER_MS

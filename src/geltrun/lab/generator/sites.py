"""Sites in and around real cities."""

from collections import Counter
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.geography import estimate_latency_ms

SCATTER_DEGREES = 1.5  # standard deviation of a further site's offset from its city


class City(NamedTuple):
    name: str
    latitude: float
    longitude: float
    weight: float  # relative probability of a further site


CITIES = (
    City("new-york", 40.71, -74.01, 3.0),
    City("london", 51.51, -0.13, 3.0),
    City("frankfurt", 50.11, 8.68, 3.0),
    City("san-jose", 37.34, -121.89, 3.0),
    City("tokyo", 35.68, 139.69, 2.5),
    City("singapore", 1.35, 103.82, 2.5),
    City("chicago", 41.88, -87.63, 2.5),
    City("dallas", 32.78, -96.8, 2.0),
    City("paris", 48.86, 2.35, 2.0),
    City("seattle", 47.61, -122.33, 2.0),
    City("hong-kong", 22.32, 114.17, 2.0),
    City("mumbai", 19.08, 72.88, 1.5),
    City("sao-paulo", -23.55, -46.63, 1.5),
    City("sydney", -33.87, 151.21, 1.5),
    City("ashburn", 39.04, -77.49, 3.0),
    City("amsterdam", 52.37, 4.9, 2.5),
    City("los-angeles", 34.05, -118.24, 2.0),
    City("atlanta", 33.75, -84.39, 2.0),
    City("miami", 25.76, -80.19, 1.5),
    City("denver", 39.74, -104.99, 1.5),
    City("toronto", 43.65, -79.38, 1.5),
    City("dublin", 53.35, -6.26, 1.5),
    City("madrid", 40.42, -3.7, 1.5),
    City("milan", 45.46, 9.19, 1.5),
    City("stockholm", 59.33, 18.07, 1.5),
    City("osaka", 34.69, 135.5, 1.5),
    City("seoul", 37.57, 126.98, 1.5),
    City("marseille", 43.3, 5.37, 1.0),
    City("warsaw", 52.23, 21.01, 1.0),
    City("vienna", 48.21, 16.37, 1.0),
    City("istanbul", 41.01, 28.98, 1.0),
    City("taipei", 25.03, 121.57, 1.0),
    City("jakarta", -6.21, 106.85, 1.0),
    City("chennai", 13.08, 80.27, 1.0),
    City("dubai", 25.2, 55.27, 1.0),
    City("phoenix", 33.45, -112.07, 1.0),
    City("kansas-city", 39.1, -94.58, 1.0),
    City("mexico-city", 19.43, -99.13, 1.0),
    City("bangkok", 13.76, 100.5, 0.7),
    City("santiago", -33.45, -70.67, 0.7),
    City("buenos-aires", -34.6, -58.38, 0.7),
    City("bogota", 4.71, -74.07, 0.7),
    City("johannesburg", -26.2, 28.05, 0.7),
    City("cairo", 30.04, 31.24, 0.5),
    City("lagos", 6.52, 3.38, 0.5),
    City("nairobi", -1.29, 36.82, 0.5),
    City("perth", -31.95, 115.86, 0.5),
    City("auckland", -36.85, 174.76, 0.5),
)


@dataclass(frozen=True, eq=False)
class Sites:
    names: tuple[str, ...]
    latitude: FloatArray  # [site], degrees
    longitude: FloatArray  # [site]

    @cached_property
    def latency_ms(self) -> FloatArray:
        """[site, site], over a direct fiber."""
        return estimate_latency_ms(
            self.latitude[:, None], self.longitude[:, None], self.latitude, self.longitude
        )


def generate_sites(rng: np.random.Generator, site_count: int) -> Sites:
    """Use each city once, in order, then scatter the remaining sites around the cities."""
    cities = list(CITIES[:site_count])
    further_count = site_count - len(cities)
    offset = np.zeros((site_count, 2))
    offset[len(cities) :] = rng.normal(0, SCATTER_DEGREES, (further_count, 2))
    weight = np.array([city.weight for city in CITIES])
    cities += [CITIES[i] for i in rng.choice(len(CITIES), further_count, p=weight / weight.sum())]

    names = []
    use_count: Counter[City] = Counter()
    for city in cities:
        use_count[city] += 1
        names.append(city.name if use_count[city] == 1 else f"{city.name}-{use_count[city]}")
    latitude, longitude = (offset + np.array([city[1:3] for city in cities])).round(2).T
    return Sites(tuple(names), latitude, longitude.clip(-180, 180))

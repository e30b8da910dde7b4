"""Distances between WGS 84 positions."""
import math
from collections.abc import Mapping

SEMI_MAJOR_M = 6378137.0
FLATTENING = 1 / 298.257223563
ECCENTRICITY_2 = FLATTENING * (2 - FLATTENING)


def earth_centred_m(lat_deg: float, lon_deg: float, height_m: float) -> tuple[float, float, float]:
    lat, lon = math.radians(lat_deg), math.radians(lon_deg)
    normal_m = SEMI_MAJOR_M / math.sqrt(1 - ECCENTRICITY_2 * math.sin(lat) ** 2)
    from_axis_m = (normal_m + height_m) * math.cos(lat)
    return (from_axis_m * math.cos(lon), from_axis_m * math.sin(lon),
            (normal_m * (1 - ECCENTRICITY_2) + height_m) * math.sin(lat))


def errors_m(fix: Mapping[str, float], truth: Mapping[str, float]) -> tuple[float, float]:
    """The horizontal and the vertical error. The first is the chord at the true height."""
    ends = [earth_centred_m(place["lat_deg"], place["lon_deg"], truth["height_m"]) for place in (fix, truth)]
    return math.dist(*ends), abs(fix["height_m"] - truth["height_m"])

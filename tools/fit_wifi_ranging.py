#!/usr/bin/env python3
"""Fits the world's Wi-Fi ranging errors to measured ones, and prints src/sim/world/hardware/wifi_fit.h.

The folder has Office*_80MHz.csv from Intel's WiFi-Location-Core-PE-and-Measurement-Database (commit 9f9bc00,
BSD-3-Clause). A row has the time, the client's true place, the range, the responder's place and its id.
"""

import argparse
import bisect
import csv
import math
import statistics
from dataclasses import dataclass
from pathlib import Path

BAND_M = 5.0
BANDS = 9
# The excess is tabulated at these quantiles of a Gaussian. Rarer ones would rest on a handful of ranges.
SIGMAS = [-2.5 + 0.5 * step for step in range(12)]
# The correlation is matched between ranges whose client has moved this far.
MOVED_M = 5.0
GAUSSIAN = statistics.NormalDist()


@dataclass
class Range:
    place_m: tuple[float, ...]
    distance_m: float
    error_m: float

    @property
    def band(self) -> int:
        return min(int(self.distance_m / BAND_M), BANDS - 1)


def read_series(folder: Path) -> list[list[Range]]:
    """The ranges of each walk to each responder, in the order of time."""
    series: dict[tuple[Path, float], list[Range]] = {}
    for path in sorted(folder.glob("Office*_80MHz.csv")):
        with path.open(newline="") as file:
            for text in csv.reader(file):
                row = [float(cell) for cell in text]
                distance_m = math.dist(row[1:4], row[5:8])
                measured = Range(tuple(row[1:4]), distance_m, row[4] - distance_m)
                series.setdefault((path, row[8]), []).append(measured)
    return list(series.values())


def noise_m(series: list[list[Range]]) -> float:
    """The deviation of what is new in each range, from the median change between two in a row."""
    changes_m = [abs(b.error_m - a.error_m) for ranges in series for a, b in zip(ranges, ranges[1:])]
    return statistics.median(changes_m) / GAUSSIAN.inv_cdf(0.75) / math.sqrt(2)


def correlation_after_a_move(series: list[list[Range]], bands: list[list[float]]) -> float:
    """Of the errors' ranks within their bands of distance, each taken as a quantile of a Gaussian."""

    def score(each: Range) -> float:
        errors_m = bands[each.band]
        return GAUSSIAN.inv_cdf((bisect.bisect_left(errors_m, each.error_m) + 0.5) / len(errors_m))

    before: list[float] = []
    after: list[float] = []
    for ranges in series:
        for index, first in enumerate(ranges):
            away = (each for each in ranges[index:] if math.dist(each.place_m, first.place_m) >= MOVED_M)
            if moved := next(away, None):
                before.append(score(first))
                after.append(score(moved))
    return statistics.correlation(before, after)


def header(series: list[list[Range]]) -> str:
    measured = [each for ranges in series for each in ranges]
    bands = [sorted(each.error_m for each in measured if each.band == band) for band in range(BANDS)]
    shares = [GAUSSIAN.cdf(sigmas) for sigmas in SIGMAS]
    rows = [", ".join(f"{band[int(share * len(band))]:.1f}" for share in shares) for band in bands]
    table = "".join(f"    {{{row}}},\n" for row in rows)
    correlation = correlation_after_a_move(series, bands)
    # The world's field correlates by exp(-(pi d / 2 L)^2 / 2) after a move of d.
    period_m = math.pi / 2 * MOVED_M / math.sqrt(-2 * math.log(correlation))
    return f"""\
// Written by tools/fit_wifi_ranging.py, from {len(measured):,} ranges at 80 MHz in Intel's
// WiFi-Location-Core-PE-and-Measurement-Database (Copyright (c) 2018 Intel Corporation, BSD-3-Clause).
#pragma once

#include <array>

namespace canopy::world::wifi_fit {{

// A range's error, by bands of distance and then by its quantile, in deviations of a Gaussian.
inline constexpr double kBandM = {BAND_M:g};
inline constexpr double kFirstSigmas = {SIGMAS[0]:g};
inline constexpr double kStepSigmas = {SIGMAS[1] - SIGMAS[0]:g};
inline constexpr std::array<std::array<double, {len(SIGMAS)}>, {BANDS}> kErrorsM{{{{
{table}}}}};
// The deviation of the part that is new in each exchange.
inline constexpr double kNoiseM = {noise_m(series):.2f};
// Quantiles correlate by {correlation:.2f} over a move of {MOVED_M:g} m, as wander() does with this period.
inline constexpr double kPeriodM = {period_m:.1f};

}}  // namespace canopy::world::wifi_fit"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    series = read_series(folder)
    if not series:
        parser.error(f"{folder} has no Office*_80MHz.csv")
    print(header(series))


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Draws error and availability against C/N0, beside the truth-fed limit, and reads the gain and the loss.

Needs Debian's python3-matplotlib, and build/bin/limit_bench.
"""

import argparse
import csv
import io
import math
import subprocess
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore

ROOT = Path(__file__).resolve().parent.parent
COLOURS = {1: "#555555", 20: "#e69f00", 60: "#0072b2", 200: "#009e73"}
STYLES: dict[str, dict[str, object]] = {
    "limit": {"linestyle": "--", "linewidth": 1},
    "device": {"marker": "o", "markersize": 3},
}
ERRORS_READ_M = (5, 7, 10, 12, 15, 20)


@dataclass
class Point:
    cn0_dbhz: float
    median_m: float
    availability: float


Curves = dict[tuple[str, int], list[Point]]


def parse(table: str) -> Curves:
    curves: Curves = {}
    for row in csv.DictReader(io.StringIO(table)):
        point = Point(float(row["cn0_dbhz"]), float(row["median_m"]), float(row["availability"]))
        curves.setdefault((row["receiver"], int(row["devices"])), []).append(point)
    return curves


def needed_dbhz(curve: list[Point], error_m: float) -> float:
    """The C/N0 above which the median error stays under `error_m`, or NaN if that is off the curve."""
    for stronger, weaker in pairwise(reversed(curve)):
        if stronger.median_m <= error_m < weaker.median_m < math.inf:
            share = math.log(error_m / stronger.median_m) / math.log(weaker.median_m / stronger.median_m)
            return stronger.cn0_dbhz + share * (weaker.cn0_dbhz - stronger.cn0_dbhz)
    return math.nan


def readings(curves: Curves) -> str:
    gaps = "Gain | Gain over the solo limit | Loss to the limit"
    lines = [f"| Median error | Solo needs | 60 devices need | {gaps} |", "|---" * 6 + "|"]
    for error_m in ERRORS_READ_M:
        needs = {key: needed_dbhz(curve, error_m) for key, curve in curves.items()}
        solo, pooled = needs["device", 1], needs["device", 60]
        levels = [f"{value:.1f} dB-Hz" for value in (solo, pooled)]
        gains = [solo - pooled, needs["limit", 1] - pooled]
        losses = [pooled - needs["limit", 60]]
        cells = ["" if "nan" in text else text for text in levels + [f"{db:.1f} dB" for db in gains + losses]]
        lines.append(f"| {error_m} m | {' | '.join(cells)} |")
    return "\n".join(lines)


def draw(curves: Curves, path: Path) -> None:
    figure = Figure(figsize=(10, 4.7), layout="constrained")
    errors, availability = figure.subplots(1, 2)
    for (receiver, devices), curve in curves.items():
        style: dict[str, object] = {"color": COLOURS[devices], **STYLES[receiver]}
        label = None if receiver != "device" else "solo" if devices == 1 else f"{devices} devices"
        levels = [point.cn0_dbhz for point in curve]
        errors.plot(levels, [point.median_m for point in curve], label=label, **style)
        availability.plot(levels, [100 * point.availability for point in curve], **style)
    errors.plot([], [], "k--", linewidth=1, label="truth-fed limit")
    errors.set(yscale="log", ylim=(1.5, 100), ylabel="Median horizontal error (m)")
    errors.set_yticks([2, 3, 5, 10, 20, 30, 50, 100], labels=["2", "3", "5", "10", "20", "30", "50", "100"])
    errors.minorticks_off()
    figure.legend(loc="lower center", ncols=6, frameon=False)
    figure.get_layout_engine().set(rect=(0, 0.07, 1, 0.93))
    availability.set(ylim=(-2, 102), ylabel="Availability (%)")
    for axes in (errors, availability):
        axes.set(xlim=(0, 30), xlabel="C/N0 (dB-Hz), the middle of a range 5 dB wide")
        axes.grid(alpha=0.3)
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bench", type=Path, default=ROOT / "build" / "bin" / "limit_bench")
    parser.add_argument("--out", type=Path, default=ROOT / "runs" / "fusion-limit.png")
    parser.epilog = "Other options go to limit_bench. The numbers are written beside the figure, as CSV."
    args, passed_on = parser.parse_known_args()
    bench = subprocess.run([args.bench, "curve", *passed_on], check=True, stdout=subprocess.PIPE, text=True)
    args.out.with_suffix(".csv").write_text(bench.stdout)
    curves = parse(bench.stdout)
    draw(curves, args.out)
    print(readings(curves))


if __name__ == "__main__":
    main()

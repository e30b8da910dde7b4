#!/usr/bin/python3
"""Plots error against bound, and calibration, from `canopy sweep --out`."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes  # type: ignore
from matplotlib.colors import LogNorm  # type: ignore
from matplotlib.figure import Figure  # type: ignore

# Fewer fixes than this say little about a tenth of confidence.
LEAST_FIXES = 1000


def plot_errors(axes: Axes, totals: dict[str, Any]) -> None:
    cells = {(bound, error): count
             for (bound, error), count in totals["tally"]["plot"]}
    if not cells:
        raise ValueError("it has no covered fix")
    bounds = range(min(b for b, _ in cells), max(b for b, _ in cells) + 2)
    errors = range(min(e for _, e in cells), max(max(c) for c in cells) + 2)
    per_decade = totals["plot_cells_per_decade"]
    bounds_m = [10 ** (cell / per_decade) for cell in bounds]
    errors_m = [10 ** (cell / per_decade) for cell in errors]
    counts = [[cells.get((bound, error), 0) for bound in bounds[:-1]]
              for error in errors[:-1]]
    mesh = axes.pcolormesh(bounds_m, errors_m, counts, norm=LogNorm(vmin=1))
    axes.figure.colorbar(mesh, ax=axes, label="covered fixes")
    axes.plot(bounds_m, bounds_m, color="crimson", label="error = bound")
    axes.set(xscale="log", yscale="log", xlabel="horizontal bound (m)",
             ylabel="horizontal error (m)")
    axes.legend(loc="upper left")


def plot_calibration(axes: Axes, totals: dict[str, Any]) -> None:
    claimed, found = [], []
    for tenth in totals["tally"]["calibration"]:
        within, fixes = tenth["within_15_m"]
        if fixes >= LEAST_FIXES:
            claimed.append(tenth["confidence_sum"] / fixes)
            found.append(within / fixes)
    axes.fill_between([0, 1], [-0.05, 0.95], [0.05, 1.05], color="0.88",
                      label="within 5 points")
    axes.plot(claimed, found, "o-", label="tenths of confidence")
    axes.set(xlim=(0, 1), ylim=(0, 1), xlabel="mean confidence",
             ylabel="share within 15 m")
    axes.legend(loc="upper left")


def draw(totals: dict[str, Any]) -> Figure:
    figure = Figure(figsize=(11, 4.6), layout="constrained")
    left, right = figure.subplots(1, 2, width_ratios=[3, 2])
    plot_errors(left, totals)
    plot_calibration(right, totals)
    tally = totals["tally"]
    figure.suptitle(
        f"{len(totals['seeds']):,} random scenarios, "
        f"{totals['setup']['signal']} signal: "
        f"{tally['fixes'] - tally['uncovered_fixes']:,} covered fixes, "
        f"{tally['violations']:,} violations")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("totals", type=Path, help="the sweep's JSON file")
    parser.add_argument("image", type=Path, help="a .png or .svg to write")
    arguments = parser.parse_args()
    try:
        figure = draw(json.loads(arguments.totals.read_bytes()))
    except (OSError, ValueError, KeyError, TypeError) as error:
        parser.exit(2, f"cannot plot {arguments.totals}: {error}\n")
    try:
        figure.savefig(arguments.image, dpi=110)
    except (OSError, ValueError) as error:
        parser.exit(2, f"cannot write {arguments.image}: {error}\n")


if __name__ == "__main__":
    main()

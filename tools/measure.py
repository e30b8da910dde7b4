#!/usr/bin/python3
"""Runs scenarios on many seeds, each with its own start time, and prints the median and worst of each figure.

A case is a scenario's name with any of these after a plus sign: solo, noncoherent, standing, far.
For example: tools/measure.py station station+solo abyss+standing --seeds 1 10
"""

import argparse
import json
import math
import random
import re
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
OPTIONS = {"solo", "noncoherent"}
CHANGES = {"standing", "far"}
# The heading, the path into the checker's figures, the scale, and which end is the worst.
COLUMNS = (
    ("Good, %", "good_fix_rate", 100, min),
    ("Available, %", "availability", 100, min),
    ("Error p50, m", "error_h_m/p50", 1, max),
    ("Error p95, m", "error_h_m/p95", 1, max),
    ("Bound p50, m", "bound_h_m/p50", 1, max),
    ("Code p95, m", "code_phase_m/p95", 1, max),
    ("Doppler p95, Hz", "doppler_hz/p95", 1, max),
    ("First fix p95, s", "first_fix_s/p95", 1, max),
    ("Start, s", "cluster_start_s", 1, max),
    ("Link, kbit/s", "link_kbit_s/value", 1, max),
)
Figures = dict[str, Any]


def scenario_text(case: str, seed: int) -> str:
    name, *changes = case.split("+")
    text = (ROOT / "scenarios" / f"{name}.toml").read_text()
    if "standing" in changes:
        text = re.sub(r"^walking.*\n", "", text, flags=re.M).replace("[[venue]]", "[[venue]]\nwalking = 0")
    start = datetime(2024, 1, 1) + timedelta(seconds=random.Random(seed).randrange(366 * 86400))
    assist = "assist = {position_m = 3000, time_ms = 2000}\n" if "far" in changes else ""
    return f"start = {start.isoformat()}Z\n{assist}{text}"


def run(arguments: argparse.Namespace, case: str, seed: int) -> Figures:
    kept = arguments.keep / f"{case}-{seed}.json"
    if not kept.exists():
        with tempfile.TemporaryDirectory() as folder:
            scenario, out = Path(folder, "scenario.toml"), Path(folder, "run")
            scenario.write_text(scenario_text(case, seed))
            options = [f"--{word}" for word in case.split("+") if word in OPTIONS]
            options += ["--audit"] if arguments.real_time else ["--virtual"]
            options += ["--signal", arguments.signal]
            options += ["--seed", str(seed), "--jobs", str(arguments.threads), "--quiet"]
            ran = subprocess.run([arguments.canopy, "run", scenario, "--out", out, *options],
                                 stdout=subprocess.DEVNULL)
            if ran.returncode not in (0, 1):
                sys.exit(f"{case}, seed {seed}: canopy run ended with status {ran.returncode}")
            checked = subprocess.run([arguments.canopy, "check", "--json", out], stdout=subprocess.PIPE)
            kept.write_bytes(checked.stdout)
    figures: Figures = json.loads(kept.read_text())
    return figures


def read(figures: Figures, path: str) -> float:
    value: Any = figures
    for key in path.split("/"):
        value = value[key]
    return math.nan if value is None else float(value)


def row(case: str, runs: list[Figures]) -> str:
    cells = [f"`{case}`"]
    for _, path, scale, worst in COLUMNS:
        values = [value * scale for figures in runs if not math.isnan(value := read(figures, path))]
        digits = 2 if scale == 100 else 1
        cells.append(f"{statistics.median(values):.{digits}f} / {worst(values):.{digits}f}" if values else "")
    cells += [f"{sum(figures[key] for figures in runs):,}" for key in ("fixes", "breaches")]
    return f"| {' | '.join(cells)} |"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--seeds", nargs=2, type=int, required=True, metavar=("FIRST", "LAST"))
    parser.add_argument("--real-time", action="store_true", help="real processes, with an audit")
    parser.add_argument("--signal", choices=("samples", "correlator"), default="samples")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    parser.add_argument("--threads", type=int, default=2, help="for each run")
    parser.add_argument("--keep", type=Path, help="a folder for each run's figures; those there are reused")
    parser.add_argument("--canopy", type=Path, default=ROOT / "build/bin/canopy")
    arguments = parser.parse_args()
    for case in arguments.cases:
        name, *changes = case.split("+")
        if not (ROOT / "scenarios" / f"{name}.toml").exists() or set(changes) - OPTIONS - CHANGES:
            parser.error(f"{case} is not a scenario in scenarios/ with known changes")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    seeds = range(arguments.seeds[0], arguments.seeds[1] + 1)
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(arguments.jobs) as pool:
        arguments.keep = arguments.keep or Path(scratch)
        arguments.keep.mkdir(parents=True, exist_ok=True)
        pending = {c: [pool.submit(run, arguments, c, seed) for seed in seeds] for c in arguments.cases}
        results = {case: [future.result() for future in futures] for case, futures in pending.items()}
    print(f"| Case | {' | '.join(column[0] for column in COLUMNS)} | Fixes | Broken promises |")
    print("|---" * (len(COLUMNS) + 3) + "|")
    for case, runs in results.items():
        print(row(case, runs))
    return 0 if all(figures["passed"] for runs in results.values() for figures in runs) else 1


if __name__ == "__main__":
    sys.exit(main())

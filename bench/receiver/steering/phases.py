#!/usr/bin/env python3
"""Runs a scenario on real daemons, checks every answer, and prints their CPU by what they were doing.

A daemon is cold until its first fix, in a tunnel while the truth gives it no signal, and otherwise tracking.
Given several builds, each as the path of its `canopy`, it runs them in turn on the same seeds. It reads the
CPU from /proc and the fixes from the outputs, so it can judge earlier releases too.
"""

import argparse
import bisect
import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

GOOD_BOUND_M = 75
SAMPLE_EVERY_S = 0.25

# Readings of the monotonic clock, each with a daemon's CPU seconds so far.
Readings = list[tuple[float, float]]


def children_of(parent: int) -> list[Path]:
    tasks = Path(f"/proc/{parent}/task").glob("*/children")
    return [Path("/proc", child) for task in tasks for child in task.read_text().split()]


def read_cpu(parent: int, readings: dict[str, Readings]) -> None:
    for process in children_of(parent):
        if device := re.search(r"/devices/(\d+)", (process / "cmdline").read_text()):
            cpu_ns = sum(int(each.read_text().split()[0]) for each in process.glob("task/*/schedstat"))
            readings[device[1]].append((time.monotonic(), cpu_ns * 1e-9))


def cpu_at(readings: Readings, at_s: float) -> float:
    after = min(max(bisect.bisect(readings, (at_s, 0.0)), 1), len(readings) - 1)
    (from_s, from_cpu), (to_s, to_cpu) = readings[after - 1:after + 1]
    return from_cpu + (to_cpu - from_cpu) * min(max((at_s - from_s) / (to_s - from_s), 0), 1)


def lines_of(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def figures_of(out: Path, readings: dict[str, Readings]) -> dict[str, list[float]]:
    run = json.loads((out / "run.json").read_text())
    zero_s = run["machine"]["start_monotonic_ns"] * 1e-9 - run["start_epoch"]
    figures: dict[str, list[float]] = defaultdict(list)
    for device, cpu in readings.items():
        truth = lines_of(out / "truth" / f"{device}.jsonl")
        outputs = lines_of(out / "outputs" / f"{device}.jsonl")
        fixes = {line["epoch"]: line for line in outputs if line["status"] == "fix"}
        if not truth or len(cpu) < 2:
            continue
        first = min(fixes, default=truth[-1]["epoch"])
        figures["first fix, s"].append(first + 1 - truth[0]["epoch"])
        figures["cold start, ms in all"].append(1e3 * cpu_at(cpu, zero_s + first + 1.25))
        for last, line in zip(truth, truth[1:]):
            epoch = line["epoch"]
            if epoch > first:
                spent_s = cpu_at(cpu, zero_s + epoch + 1) - cpu_at(cpu, zero_s + epoch)
                figures["tracking, ms" if line["signal"] else "tunnel, ms"].append(1e3 * spent_s)
            if line["signal"] and not last["signal"]:
                waits = {each + 1 - epoch: fix for each, fix in fixes.items() if each >= epoch}
                good = (wait for wait, fix in waits.items() if fix["sound_bound_h_m"] <= GOOD_BOUND_M)
                figures["fix after a tunnel, s"].append(min(waits, default=math.inf))
                figures["sound fix after a tunnel, s"].append(min(good, default=math.inf))
    return figures


def measure(canopy: str, scenario: str, seed: int) -> None:
    readings: dict[str, Readings] = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as report:
        out = Path(folder, "run")
        command = [canopy, "run", scenario, "--seed", str(seed), "--out", str(out), "--quiet", "--jobs", "2"]
        with subprocess.Popen(command, stdout=report, stderr=subprocess.STDOUT) as run:
            while run.poll() is None:
                try:
                    read_cpu(run.pid, readings)
                except OSError:  # a process has just ended
                    pass
                time.sleep(SAMPLE_EVERY_S)
        if run.returncode != 0:
            report.seek(0)
            sys.exit(f"{canopy} failed on seed {seed}:\n{report.read()}")
        figures = figures_of(out, readings)
    print(f"{canopy}, seed {seed}")
    for name, values in sorted(figures.items()):
        print(f"  {name:28} mean {statistics.mean(values):7.1f}, median {statistics.median(values):7.1f}",
              flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("builds", nargs="+", metavar="CANOPY")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        for build in arguments.builds:
            measure(build, arguments.scenario, seed)


if __name__ == "__main__":
    main()

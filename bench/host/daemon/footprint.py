#!/usr/bin/env python3
"""Runs a scenario in real time, and prints the CPU and private memory of its daemons at intervals."""

import argparse
import statistics
import subprocess
import time
from pathlib import Path
from typing import NamedTuple


class Reading(NamedTuple):
    cpu_ms: float
    wakes: int
    private_mb: float
    files: int


def read(pid: int) -> Reading:
    process = Path(f"/proc/{pid}")
    threads = [(task / "schedstat").read_text().split() for task in (process / "task").iterdir()]
    lines = (process / "smaps_rollup").read_text().splitlines()
    private_kb = sum(int(line.split()[1]) for line in lines if line.startswith("Private_"))
    return Reading(sum(int(t[0]) for t in threads) / 1e6, sum(int(t[2]) for t in threads),
                   private_kb * 1024 / 1e6, len(list((process / "fd").iterdir())))


def read_daemons(parent: int) -> dict[int, Reading]:
    children = subprocess.run(["pgrep", "-P", str(parent), "-x", "canopyd"], capture_output=True, check=False)
    readings = {}
    for pid in map(int, children.stdout.split()):
        try:
            readings[pid] = read(pid)
        except OSError:
            continue  # it has just left
    return readings


def row(before: dict[int, Reading], after: dict[int, Reading], seconds: float) -> str:
    pids = before.keys() & after.keys()
    if not pids:
        return "no daemon ran throughout"
    cpu = [(after[pid].cpu_ms - before[pid].cpu_ms) / seconds for pid in pids]
    wakes = [(after[pid].wakes - before[pid].wakes) / seconds for pid in pids]
    memory = [after[pid].private_mb for pid in pids]
    return (f"{len(pids):7} {statistics.median(cpu):9.2f} {max(cpu):6.2f} {statistics.median(memory):10.2f} "
            f"{max(memory):6.2f} {statistics.median(wakes):7.1f} {max(after[pid].files for pid in pids):5}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--every-s", type=float, default=300)
    parser.add_argument("command", nargs=argparse.REMAINDER, help="canopy run SCENARIO --out DIR")
    arguments = parser.parse_args()
    with subprocess.Popen(arguments.command) as run:
        start = time.monotonic()
        time.sleep(30)  # past the cold start
        before, then = read_daemons(run.pid), time.monotonic()
        print("   at s daemons  CPU ms/s    max private MB    max wakes/s files", flush=True)
        while True:
            try:
                raise SystemExit(run.wait(arguments.every_s))
            except subprocess.TimeoutExpired:
                after, now = read_daemons(run.pid), time.monotonic()
            print(f"{now - start:7.0f} {row(before, after, now - then)}", flush=True)
            before, then = after, now


if __name__ == "__main__":
    main()

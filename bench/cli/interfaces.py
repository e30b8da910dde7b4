#!/usr/bin/env python3
"""Times each command of `canopy` on a small and on a large input, and prints its CPU and its wall time."""

import argparse
import json
import resource
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple


class Size(NamedTuple):
    keys: int
    snapshots: int
    receivers: int  # of a pooled trial
    venues: int  # of a run, each with 20 devices
    skies: int


SIZES = {"small": Size(10, 1, 2, 1, 1), "large": Size(100_000, 100, 12, 30, 8)}
SECONDS = 35


class Bench:
    def __init__(self, canopy: Path, folder: Path) -> None:
        self.canopy, self.folder = canopy, folder

    def run(self, words: str) -> None:
        subprocess.run([self.canopy, *words.split()], cwd=self.folder, check=True, capture_output=True)

    def time(self, words: str, count: int, unit: str) -> None:
        before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
        self.run(words)
        after, wall_s = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic() - began
        cpu_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
        name = " ".join(words.split()[:2 if words.startswith(("keys", "export")) else 1])
        print(f"{name}, {count} {unit}: {cpu_s:.2f} s CPU, {wall_s:.2f} s", flush=True)

    def scenario(self, name: str, seconds: int, venue: str) -> None:
        (self.folder / name).write_text(f"duration_s = {seconds}\nvenue = [{{name = 'site', {venue}}}]\n")

    def keys(self, size: Size) -> None:
        self.time(f"keys certify keys 1-{size.keys}", size.keys, "keys")
        self.time("keys revoke keys 7", size.keys, "keys")
        self.time("keys roll keys", size.keys, "keys")

    def solve(self, size: Size) -> None:
        self.scenario("roof.toml", size.snapshots, "devices = 1, cn0_dbhz = [42, 42], churn_per_min = 0")
        self.run("generate roof.toml --out roof")
        self.time("solve roof.sigmf-meta --nav roof.rnx", size.snapshots, "snapshots")

    def pool(self, size: Size) -> None:
        self.scenario("site.toml", SECONDS, f"devices = {size.receivers}, churn_per_min = 0")
        ids = range(1, size.receivers + 1)
        with ThreadPoolExecutor() as threads:
            list(threads.map(self.run, [f"generate site.toml --device {k} --out {k}" for k in ids]))
        truth = json.loads((self.folder / "1.truth.jsonl").read_text().splitlines()[0])
        trial = f"navigation = '1.rnx'\nposition = {[truth['lat_deg'], truth['lon_deg'], 20]}\n"
        for k in ids:
            trial += f"[[receiver]]\nsamples = '{k}.sigmf-meta'\nsensors = '{k}.sensors.jsonl'\n"
        (self.folder / "trial.toml").write_text(trial)
        self.time("pool trial.toml --out pooled", size.receivers * SECONDS, "device-s")

    def plan(self, size: Size) -> None:
        self.scenario("plan.toml", SECONDS, "devices = 20")
        self.time(f"plan plan.toml --skies {size.skies}", size.skies * 20 * SECONDS, "device-s")

    def records(self, size: Size) -> None:
        self.scenario("run.toml", SECONDS, f"devices = 20, copies = {size.venues}")
        for words in ("run run.toml --virtual --signal correlator --out run", "check run", "report run",
                      "export nmea run --device 1", "export rinex run --device 1", "export geojson run"):
            self.time(words, size.venues * 20 * SECONDS, "device-s")


def main() -> None:
    groups = ["keys", "solve", "pool", "plan", "records"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("canopy", type=Path)
    parser.add_argument("--only", nargs="+", choices=groups, default=groups)
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    arguments = parser.parse_args()
    for group in arguments.only:
        for size in arguments.sizes:
            with tempfile.TemporaryDirectory() as folder:
                try:
                    getattr(Bench(arguments.canopy.resolve(), Path(folder)), group)(SIZES[size])
                except subprocess.CalledProcessError as error:
                    raise SystemExit(f"{error}\n{(error.stdout + error.stderr).decode()}") from error


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs one machine's share of a run, and keeps what metro_figures.py and time_table.py need.

Start it on every machine, and again after a power cut. Other options go to `canopy run`. KEPT gets the
machine's summary and log, its CPU times in each second, a row for each second of each device, and with --perf
a profile.
"""

import argparse
import csv
import gzip
import json
import math
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterator

from machine_probe import Probe

METRES_PER_DEGREE = 111_200
TRUTH_FIELDS = ("venue", "running", "signal", "cluster", "link_bytes")


def lines(path: Path) -> Iterator[dict[str, Any]]:
    if path.exists():
        yield from (json.loads(line) for line in path.open() if line.endswith("\n"))


def error_m(fix: dict[str, Any], truth: dict[str, Any]) -> float:
    east = (fix["lon_deg"] - truth["lon_deg"]) * math.cos(math.radians(truth["lat_deg"]))
    return METRES_PER_DEGREE * math.hypot(east, fix["lat_deg"] - truth["lat_deg"])


def next_phase(phase: str, truth: dict[str, Any], line: dict[str, Any]) -> str:
    """A cold start and a return each last until the next fix."""
    if not truth["running"]:
        return "cold start"
    if not truth["signal"]:
        return "tunnel"
    if line["status"] == "fix":
        return "tracking"
    return "return" if phase == "tunnel" else phase


def rows(folder: Path, start_epoch: int) -> Iterator[list[object]]:
    yield ["device", "second", "age_s", *TRUTH_FIELDS, "phase", "state", "latency_ms", "error_m", "bound_m",
           "peers", "sound_bound_m"]
    for path in sorted((folder / "truth").iterdir()):
        outputs = {line["epoch"]: line for line in lines(folder / "outputs" / path.name)}
        phase = "cold start"
        for truth in lines(path):
            line = outputs.get(truth["epoch"], {"status": "absent"})
            phase = next_phase(phase, truth, line)
            row = [path.stem, truth["epoch"] - start_epoch, int(truth["age_s"]),
                   *(truth.get(field, True) for field in TRUTH_FIELDS), phase,
                   line["reason_code"] if line["status"] == "no_fix" else line["status"],
                   round(line.get("latency_ms", 0))]
            if line["status"] == "fix":
                row += [math.ceil(error_m(line, truth)), math.ceil(line["bound_h_m"]), line["peers"],
                        math.ceil(line["sound_bound_h_m"])]
            yield row


def keep(folder: Path, kept: Path, probe: Probe) -> None:
    run = json.loads((folder / "run.json").read_text())
    terms = ("commit", "seed", "host_index", "cpu", "machine", "down", "duration_s")
    (kept / "run.json").write_text(json.dumps({term: run[term] for term in terms}))
    headings, *seconds = rows(folder, run["start_epoch"])
    with gzip.open(kept / "seconds.csv.gz", "wt") as table:
        csv.writer(table).writerows([headings, *seconds])
    phases = {(str(row[0]), int(str(row[1]))): str(row[headings.index("phase")]) for row in seconds}
    probe.keep(run["machine"]["start_monotonic_ns"] / 1e9, run["duration_s"], phases)
    if (folder / "summary.json.gz").exists():
        shutil.copy(folder / "summary.json.gz", kept)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("canopy")
    parser.add_argument("kept", type=Path, metavar="KEPT")
    parser.add_argument("--out", type=Path, required=True, help="the run's folder")
    parser.add_argument("--perf", metavar="PROGRAM", help="profile this process's cores with Linux's perf")
    arguments, options = parser.parse_known_args()
    for folder in (arguments.kept, arguments.out.parent):
        folder.mkdir(parents=True, exist_ok=True)
    with (arguments.kept / "log").open("a") as log:
        run = subprocess.Popen([arguments.canopy, "run", "--quiet", "--out", arguments.out, *options],
                               stdout=log, stderr=log)
    probe = Probe(run.pid, arguments.kept, arguments.perf, Path(f"{arguments.out}.perf"))
    while run.poll() is None:
        probe.sample()
        # Half way through the wall clock's second, by which --start-at counts, no answer is being made.
        time.sleep(1 - (time.time() + 0.5) % 1)
    probe.stop()
    if (arguments.out / "run.json").exists():
        keep(arguments.out, arguments.kept, probe)
    sys.exit(run.returncode)


if __name__ == "__main__":
    main()

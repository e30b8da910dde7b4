#!/usr/bin/env python3
"""Plays a scenario to hand-started daemons, and then in the simulator under the same sky and seed.

It prints the waits of both, and when gpsd first had a position. It needs root, for the network namespaces.
"""

import argparse
import datetime
import json
import math
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any


def verdict_of(canopy: Path, folder: Path) -> Any:
    return json.loads(subprocess.run([canopy, "check", "--json", folder], stdout=subprocess.PIPE).stdout)


def read_lines(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().splitlines() if line.endswith("}")]


def gpsd_seconds(field: Path, venue: str, start: datetime.datetime) -> list[list[float]]:
    """For each device that began in the venue, the times of the run for which gpsd gave a position."""
    devices = [file.stem for file in field.glob("truth/*.jsonl") if read_lines(file)[0]["venue"] == venue]
    return [[(datetime.datetime.fromisoformat(report["time"]) - start).total_seconds()
             for report in read_lines(field / "runner" / device / "gpsd.jsonl")
             if report["class"] == "TPV" and "lat" in report and "time" in report] for device in devices]


def describe(waits: Any) -> str:
    return ", ".join(f"{float(waits[key]):.0f}" for key in ("p50", "p90"))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path, help="a folder for both runs")
    parser.add_argument("--bin", type=Path, default=Path(__file__).resolve().parents[3] / "build/bin")
    parser.add_argument("--jobs", default="4", help="threads for the simulator")
    arguments = parser.parse_args()
    canopy, field, simulated = arguments.bin / "canopy", arguments.out / "field", arguments.out / "simulated"
    subprocess.run([arguments.bin / "field_bench", arguments.scenario, field], check=True)
    run = json.loads((field / "run.json").read_text())
    same_sky = arguments.out / arguments.scenario.name
    same_sky.write_text(run["scenario_toml"])
    subprocess.run([canopy, "run", same_sky, "--virtual", "--quiet", "--jobs", arguments.jobs,
                    "--out", simulated], stdout=subprocess.DEVNULL)

    real, virtual = verdict_of(canopy, field), verdict_of(canopy, simulated)
    for name, verdict in ("daemons", real), ("simulator", virtual):
        print(f"{name}: any-age rate {verdict['any_age_rate']:.1%}, missed {verdict['missed_share']:.2%}, "
              f"{verdict['violations']} violations, broken promises {verdict['broken']}")
    print("Waits in seconds, median and 90%:")
    for venue, riders in real["riders_by_venue"].items():
        print(f"  {venue}: daemons {describe(riders['wait_s'])}; "
              f"simulator {describe(virtual['riders_by_venue'][venue]['wait_s'])}")
    start = datetime.datetime.fromisoformat(run["scenario"]["start"])
    for ours, theirs in zip(real["waits_by_start"], virtual["waits_by_start"], strict=True):
        if ours["at_s"] is None or ours["cause"] == "return":
            continue
        shown = [min((time - ours["at_s"] for time in times if time > ours["at_s"]), default=math.inf)
                 for times in gpsd_seconds(field, ours["venue"], start)]
        print(f"  {ours['venue']} from {ours['at_s']:.0f} s: daemons {describe(ours['wait_s'])}; simulator "
              f"{describe(theirs['wait_s'])}; gpsd's median {statistics.median(shown):.0f}")
    return 0 if real["passed"] and virtual["passed"] else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Prints what `canopy check` does not, from the folders that metro_share.py kept on each machine.

Rates count eligible seconds with signal. A good fix here is within 15 m with a bound of at most 75 m;
`canopy check` holds it against its bounds and its deadline.
"""

import argparse
import csv
import gzip
import json
import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Iterable, Sequence

WARM_UP_S, ELIGIBLE_AGE_S, FAIR_WAIT_S = 30, 10, 10
BUDGET_KBIT_S, BUDGET_WINDOW_S = 300, 5


@dataclass
class Second:
    machine: int
    second: int
    age_s: int
    venue: str
    has_signal: bool
    cluster: int
    link_bytes: int
    state: str
    latency_ms: int
    bound_m: int
    peers: int
    is_good: bool

    @property
    def is_eligible(self) -> bool:
        return self.has_signal and self.second >= WARM_UP_S and self.age_s >= ELIGIBLE_AGE_S


def read_devices(folder: Path) -> list[list[Second]]:
    machine = json.loads((folder / "run.json").read_text())["host_index"]
    devices = defaultdict(list)
    with gzip.open(folder / "seconds.csv.gz", "rt") as table:
        for row in csv.DictReader(table):
            bound_m = int(row["bound_m"] or 0)
            devices[row["device"]].append(Second(
                machine, int(row["second"]), int(row["age_s"]), re.sub(r"\W\d+$", "", row["venue"]),
                row["running"] == row["signal"] == "True", int(row["cluster"]), int(row["link_bytes"]),
                row["state"], int(row["latency_ms"]), bound_m, int(row["peers"] or 0),
                row["state"] == "fix" and int(row["error_m"]) <= 15 and bound_m <= 75))
    return list(devices.values())


def quantiles(values: Iterable[float], *shares: float) -> str:
    ordered = sorted(values)
    found = (ordered[math.ceil(share * len(ordered)) - 1] for share in shares if ordered)
    return "/".join(f"{round(value, 2):g}" for value in found)


def describe(name: str, seconds: Sequence[Second]) -> None:
    if not seconds:
        return
    fixes = [each for each in seconds if each.state == "fix"]
    states = Counter(each.state for each in seconds if each.state != "fix")
    print(f"{name:28} {len(seconds):7} s, good {sum(each.is_good for each in seconds) / len(seconds):7.2%},",
          f"bound {quantiles((each.bound_m for each in fixes), 0.5, 0.9)} m,",
          f"peers {quantiles((each.peers for each in fixes), 0.5)},",
          f"latency {quantiles((each.latency_ms for each in fixes), 0.5, 0.999)} ms,",
          *(f"{state} {count / len(seconds):.2%}" for state, count in states.most_common(3)))


def describe_waits(devices: Sequence[list[Second]]) -> None:
    waits: dict[tuple[str, int], list[float]] = defaultdict(list)
    for seconds in devices:
        for k in range(1, len(seconds) - FAIR_WAIT_S):
            back = seconds[k]
            if back.has_signal and not seconds[k - 1].has_signal:
                good = (each.second + 1 - back.second for each in seconds[k:] if each.is_good)
                waits[back.venue, back.second].append(next(good, math.inf))
    for (venue, second), each in sorted(waits.items()):
        print(f"{venue} at {second} s: {len(each)} riders wait {quantiles(each, 0.5, 0.9)} s")


def describe_loads(devices: Sequence[list[Second]]) -> None:
    def load(window: Sequence[Second]) -> float:
        return sum(each.link_bytes for each in window) * 8 / 1000 / BUDGET_WINDOW_S

    def window_from(seconds: list[Second], k: int) -> list[Second]:
        end = seconds[k].second + BUDGET_WINDOW_S
        return [each for each in seconds[k:k + BUDGET_WINDOW_S] if each.second < end]

    peaks = [max((window_from(seconds, k) for k in range(len(seconds))), key=load) for seconds in devices]
    over = sorted((window for window in peaks if load(window) > BUDGET_KBIT_S), key=load, reverse=True)
    print(f"link: at most {max(map(load, peaks)):.0f} kbit/s, and {len(over)} devices pass the budget")
    for window in over[:12]:
        first = window[0]
        print(f"  {load(window):.0f} kbit/s at {first.second} s, age {first.age_s} s, {first.venue},",
              f"machine {first.machine}:", *(each.link_bytes for each in window))


def describe_machines(folders: Sequence[Path]) -> None:
    figures = defaultdict(list)
    for folder in folders:
        run = json.loads((folder / "run.json").read_text())
        machine, cpu, duration_s = run["machine"], run["cpu"], run["duration_s"]
        if run["down"] or not cpu["device_seconds"]:
            continue
        times = [[float(word) for word in line.split()] for line in (folder / "cpu").open()]
        times = [each for each in times if WARM_UP_S <= each[0] - machine["start_unix_s"] <= duration_s]
        ticks = [last - first for first, last in zip(times[0][1:], times[-1][1:])]
        for name, value in {
                "devices": cpu["device_seconds"] / duration_s,
                "canopyd, ms a device-second": 1000 * cpu["canopyd_s"] / cpu["device_seconds"],
                "world, ms a device-second": 1000 * cpu["world_s"] / cpu["device_seconds"],
                "canopyd and world, cores": (cpu["canopyd_s"] + cpu["world_s"]) / duration_s,
                "idle, %": 100 * (ticks[3] + ticks[4]) / sum(ticks), "stolen, %": 100 * ticks[7] / sum(ticks),
                "sent, kB/s": machine["bytes_sent"] / duration_s / 1000,
                "sent, packets/s": machine["packets_sent"] / duration_s,
                "late datagrams, %": 100 * machine["datagrams_late"] / max(machine["datagrams_received"], 1),
                "lost signal, %": 100 * machine["signal_ms_lost"] / machine["signal_ms_made"]}.items():
            figures[name].append(value)
    for name, values in figures.items():
        print(f"{name}: {quantiles(values, 0.1, 0.5, 0.9)} on the machines at 10, 50 and 90%")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kept", type=Path, nargs="+")
    parser.add_argument("--faults", type=int, nargs=2, default=(0, 0), metavar=("FROM_S", "TO_S"))
    parser.add_argument("--failed", type=int, nargs="*", default=[], help="the machines that failed")
    parser.add_argument("--follow", help="a venue to describe in steps of 5 s")
    arguments = parser.parse_args()
    folders = [folder for folder in arguments.kept if (folder / "seconds.csv.gz").exists()]
    print(f"{len(folders)} of {len(arguments.kept)} machines")
    devices = [device for folder in folders for device in read_devices(folder)]
    eligible = [each for device in devices for each in device if each.is_eligible]
    calm = [each for each in eligible if each.second not in range(*arguments.faults)]
    describe("all", eligible)
    describe("on unharmed machines", [each for each in eligible if each.machine not in arguments.failed])
    describe("in the faults", [each for each in eligible if each.second in range(*arguments.faults)])
    describe("outside the faults", calm)
    describe("  among ten or more", [each for each in calm if each.cluster >= 10])
    describe("  among fewer", [each for each in calm if each.cluster < 10])
    for venue in sorted({each.venue for each in calm}):
        describe(f"  {venue}", [each for each in calm if each.venue == venue])
    steps = defaultdict(list)
    for each in (each for device in devices for each in device if each.venue == arguments.follow):
        if each.has_signal:
            steps[each.second // 5 * 5].append(each)
    for second, step in sorted(steps.items()):
        describe(f"{arguments.follow} from {second} s", step)
    describe_waits(devices)
    describe_loads(devices)
    describe_machines(folders)


if __name__ == "__main__":
    main()

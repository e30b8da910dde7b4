#!/usr/bin/env python3
"""Prints where the time of a real run goes, as Markdown tables.

On one machine, with Linux's perf:  time_table.py build kept --run scenarios/lines.toml --scale 0.0034
On many, start metro_share.py with --perf on each, and then:  time_table.py build KEPT...

BUILD is the build that ran, whose object files say which stage a function belongs to.
"""

import argparse
import csv
import gzip
import json
import math
import subprocess
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Callable, Iterable, Sequence

import stages
from metro_figures import FAIR_WAIT_S, WARM_UP_S

PHASES = ("cold start", "tracking", "tunnel", "return")
# A second each to search, to find the time, and for the fix. After a tunnel a device has the time.
LEAST_WAIT_S = {"cold start": 3, "return": 2}
# A grid that leaves 0.88 s into its window may take 300 ms.
LEAST_LATENCY_MS = 180


@dataclass
class Second:
    machine: int
    second: int
    venue: str
    phase: str
    state: str
    is_counted: bool
    is_good: bool
    latency_ms: int
    peers: int
    ran_ms: float = 0
    waited_ms: float = 0


def table_of(path: Path) -> Iterable[dict[str, str]]:
    with gzip.open(path, "rt") as file:
        yield from csv.DictReader(file)


def read_devices(folder: Path, machine: int) -> list[list[Second]]:
    devices: dict[str, dict[int, Second]] = defaultdict(dict)
    for row in table_of(folder / "seconds.csv.gz"):
        devices[row["device"]][int(row["second"])] = Second(
            machine, int(row["second"]), row["venue"], row["phase"], row["state"],
            row["running"] == row["signal"] == "True",
            row["state"] == "fix" and int(row["error_m"]) <= 15 and int(row["bound_m"]) <= 75,
            int(row["latency_ms"]), int(row["peers"] or 0))
    for row in table_of(folder / "threads.csv.gz"):
        # The answer for second n is made by n + 1.25, so it lies in the sample that ends next.
        second = devices.get(row["device"], {}).get(math.floor(float(row["until_s"]) - 1.25))
        if second:
            second.ran_ms += (int(row["main_us"]) + int(row["others_us"])) / 1000
            second.waited_ms += int(row["waited_us"]) / 1000
    return [list(seconds.values()) for seconds in devices.values()]


def show(title: str, headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    for row in (headings, ["---"] * len(headings), *rows):
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def quantile(values: Iterable[float], share: float) -> str:
    ordered = sorted(values)
    found = ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan
    return "never" if math.isinf(found) else f"{round(found, 1):g}"


def commonest(names: Sequence[str], count: int = 2) -> str:
    return ", ".join(f"{name} {times / len(names):.0%}" for name, times in Counter(names).most_common(count))


def show_stages(profile: Sequence[dict[str, str]], seconds: Sequence[Second], build: Path) -> None:
    sorter = stages.Stages(build)
    ms: dict[tuple[str, str], float] = defaultdict(float)
    for row in profile:
        if row["program"] == "canopyd":
            stage = sorter.of_daemon(row["library"], row["symbol"])
            for key in ((stage, row["part"]), (stage, "all"), ("canopyd", row["part"]), ("canopyd", "all")):
                ms[key] += int(row["ms"])
        elif row["program"] == "world":
            ms[stages.stage_of_world(row["part"]), "all"] += int(row["ms"])
        ms["together", "all"] += int(row["ms"]) * (row["program"] != "other")
    counts = Counter(second.phase for second in seconds) + Counter(all=len(seconds))
    world = [stages.GENERATOR, stages.RELAY]
    daemon = [stage for stage in stages.ROOFLINE_MS if stage not in world]
    least = stages.ROOFLINE_MS | {"canopyd": sum(stages.ROOFLINE_MS[stage] for stage in daemon),
                                  "together": sum(stages.ROOFLINE_MS.values())}
    rows: list[list[object]] = [
        ["Share of seconds", *(f"{counts[phase] / len(seconds):.0%}" for phase in PHASES), "", "", ""]]
    for stage in (*daemon, "canopyd", *world, "together"):
        each = [ms[stage, phase] / counts[phase] if ms[stage, phase] else "" for phase in (*PHASES, "all")]
        times = f"{ms[stage, 'all'] / len(seconds) / least[stage]:.1f}" if least[stage] else ""
        rows.append([stage if stage in stages.ROOFLINE_MS else f"**{stage}**", *each, least[stage], times])
    show("CPU, in ms for each device-second:", ["Stage", *PHASES, "all", "roofline", "times"], rows)


def show_machines(folders: Sequence[Path]) -> None:
    shares = defaultdict(list)
    for folder in folders:
        run = json.loads((folder / "run.json").read_text())
        times = [[float(word) for word in line.split()] for line in (folder / "cpu").open()]
        times = [each for each in times if 0 <= each[0] - run["machine"]["start_unix_s"] <= run["duration_s"]]
        ticks = [last - first for first, last in zip(times[0][1:], times[-1][1:])]
        idle, on_disk, stolen = (ticks[k] / sum(ticks) for k in (3, 4, 7))
        busy: Counter[str] = Counter()
        for row in table_of(folder / "profile.csv.gz"):
            activity = stages.activity_of(row["program"], row["part"], row["library"], row["symbol"])
            busy[activity] += int(row["ms"])
        for activity in ("computing", "sending", "disk", "other kernel", "other programs"):
            shares[activity].append((1 - idle - on_disk - stolen) * busy[activity] / busy.total())
        for activity, share in (("idle, with a disk busy", on_disk), ("idle", idle), ("stolen", stolen)):
            shares[activity].append(share)
    show("The machines' cores, in percent of the run:", ["", "least", "median", "90%", "most"],
         ([name, *(quantile((100 * value for value in values), share) for share in (1e-9, 0.5, 0.9, 1))]
          for name, values in shares.items()))


def waits_of(devices: Sequence[list[Second]], phase: str) -> list[list[Second]]:
    """Each stretch of signal that begins with the phase, if it is long enough to be fair."""
    stretches: list[list[Second]] = []
    for seconds in devices:
        for before, second in zip([None, *seconds], seconds):
            if not second.is_counted:
                continue
            if before is None or not before.is_counted:
                is_wanted = (before is not None and before.phase == "tunnel") == (phase == "return")
                if is_wanted:
                    stretches.append([])
            if is_wanted:
                stretches[-1].append(second)
    return [stretch for stretch in stretches if len(stretch) >= FAIR_WAIT_S]


def show_waits(devices: Sequence[list[Second]]) -> None:
    goals: dict[str, Callable[[Second], bool]] = {"a fix": lambda second: second.state == "fix",
                                                  "a good fix": lambda second: second.is_good}
    rows: list[list[object]] = []
    for phase, least_s in LEAST_WAIT_S.items():
        stretches = waits_of(devices, phase)
        for goal, is_reached in goals.items():
            waits = [next((k + 1 for k, second in enumerate(stretch) if is_reached(second)), math.inf)
                     for stretch in stretches]
            by_machine: dict[int, list[float]] = defaultdict(list)
            for wait, stretch in zip(waits, stretches):
                by_machine[stretch[0].machine].append(wait)
            medians = [sorted(each)[len(each) // 2] for each in by_machine.values()]
            last = sorted(zip(waits, stretches), key=lambda pair: -pair[0])[:math.ceil(len(waits) / 10)]
            states = ["wide" if second.state == "fix" else second.state
                      for wait, stretch in last for k, second in enumerate(stretch) if k + 1 < wait]
            venues = [stretch[0].venue.split(".")[0] for _, stretch in last]
            ends = [", ".join(quantile(each, share) for share in (0.5, 0.9, 1)) for each in (waits, medians)]
            if waits:
                rows.append([f"{phase}, to {goal}", len(waits), least_s, *ends, commonest(venues),
                             commonest(states)])
    show("Waits, in seconds. A machine has finished when half of its devices have:",
         ["Phase", "waits", "limit", "devices: half, 90%, last", "machines: half, 90%, last",
          "the last tenth were in", "and were"], rows)


def show_answers(seconds: Sequence[Second]) -> None:
    def row(name: str, some: Sequence[Second]) -> list[object]:
        on_worst = sum(second.machine in worst for second in some) / len(some)
        latencies_ms = [second.latency_ms for second in some]
        return [name, len(some), quantile(latencies_ms, 0.5), quantile(latencies_ms, 0.99),
                fmean(second.ran_ms for second in some), fmean(second.waited_ms for second in some),
                round(fmean(second.peers for second in some)), f"{on_worst:.0%}"]

    answers = sorted((second for second in seconds if second.state not in ("missed", "absent")),
                     key=lambda second: second.latency_ms)
    slowest = answers[-math.ceil(len(answers) / 100):]
    machines = len({second.machine for second in seconds})
    worst = dict(Counter(each.machine for each in slowest).most_common(math.ceil(machines / 10)))
    groups = {phase: [second for second in answers if second.phase == phase] for phase in PHASES}
    missed = [each for each in seconds if (each.state, each.phase) == ("missed", "tracking")]
    groups |= {"all": answers, "the slowest 1%": slowest, "missed while tracking": missed}
    show(f"Answers, in ms. One that waits for every grid takes at least {LEAST_LATENCY_MS}. For the rest of "
         "its second a daemon sleeps, until samples or grids come:",
         ["", "count", "latency", "at 99%", "on a core", "waiting for one", "peers",
          "on the worst tenth of machines"],
         (row(name, some) for name, some in groups.items() if some))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("build", type=Path, metavar="BUILD")
    parser.add_argument("kept", type=Path, nargs="+", metavar="KEPT")
    parser.add_argument("--run", nargs=argparse.REMAINDER, help="first run this scenario, with these options")
    arguments = parser.parse_args()
    if arguments.run:
        kept = arguments.kept[0]
        subprocess.call([Path(__file__).with_name("metro_share.py"), arguments.build / "bin/canopy", kept,
                         "--perf", "perf", "--out", kept / "run", *arguments.run])
    for folder in arguments.kept:
        if not (folder / "profile.csv.gz").exists():
            sys.exit(f"{folder} has no profile: see its log, and give metro_share.py the option --perf")
    devices = [device for k, folder in enumerate(arguments.kept) for device in read_devices(folder, k)]
    seconds = [second for device in devices for second in device]
    counted = [second for second in seconds if second.is_counted and second.second >= WARM_UP_S]
    duration_s = 1 + max(second.second for second in seconds)
    print(f"Machines: {len(arguments.kept)}. Devices: {len(seconds) / duration_s:.0f}, for {duration_s} s.")
    if counted:
        print(f"From {WARM_UP_S} s on, {fmean(each.is_good for each in counted):.1%} of the seconds with",
              "signal had a good fix, and",
              f"{fmean(each.state == 'missed' for each in counted):.1%} were missed.")
    show_stages([row for folder in arguments.kept for row in table_of(folder / "profile.csv.gz")], seconds,
                arguments.build)
    show_machines(arguments.kept)
    show_waits(devices)
    show_answers(seconds)


if __name__ == "__main__":
    main()

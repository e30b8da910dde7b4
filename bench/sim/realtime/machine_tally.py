#!/usr/bin/env python3
"""Boils a folder that metro_share.py kept down to a tally of a few kilobytes.

metro_figures.py and time_table.py take the tally's folder in place of the whole one. Run this on each machine
of a large run, so that there is little to fetch and to merge.
"""

import argparse
import csv
import gzip
import itertools
import json
import lzma
import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator, Sequence

import stages

FILE_NAME = "tally.json.xz"
WARM_UP_S, ELIGIBLE_AGE_S, FAIR_WAIT_S = 30, 10, 10
GOOD_ERROR_M, GOOD_BOUND_M, LEAST_CROWD = 15, 75, 10
BUDGET_WINDOW_S = 5
NEVER = 10**6  # as a wait


@dataclass
class Second:
    second: int
    age_s: int
    venue: str
    has_signal: bool
    cluster: int
    link_bytes: int
    phase: str
    state: str
    latency_ms: int
    bound_m: int
    peers: int
    is_good: bool
    is_sound: bool
    ran_us: int = 0
    waited_us: int = 0


@dataclass
class Tally:
    """Counts that add up over machines. Each has a name of several words, and bins such as seconds."""

    counts: dict[tuple[str, ...], Counter[int]] = field(default_factory=lambda: defaultdict(Counter))
    machine: int = 0
    was_down: bool = False
    figures: dict[str, float] = field(default_factory=dict)  # of the machine as a whole
    cores: dict[str, float] = field(default_factory=dict)  # their share in each activity

    def named(self, *start: str) -> Iterator[tuple[tuple[str, ...], Counter[int]]]:
        """The counts whose names start so, with the rest of each name."""
        return ((name[len(start):], bins) for name, bins in self.counts.items() if name[:len(start)] == start)

    def total(self, *start: str) -> Counter[int]:
        found: Counter[int] = Counter()
        for _, bins in self.named(*start):
            found.update(bins)
        return found


def merged(tallies: Iterable[Tally]) -> Tally:
    whole = Tally()
    for tally in tallies:
        for name, bins in tally.counts.items():
            whole.counts[name].update(bins)
    return whole


def quantile(bins: "Counter[Any]", share: float) -> float:
    """By nearest rank, and not a number if nothing was counted."""
    left = share * bins.total()
    for value in sorted(bins):
        left -= bins[value]
        if left <= 0:
            return float(value)
    return math.nan


def quantiles(bins: "Counter[Any]", *shares: float, joint: str = "/") -> str:
    found = (quantile(bins, share) for share in shares)
    return joint.join("never" if value == NEVER else f"{round(value, 2):g}" for value in found)


def table_of(path: Path) -> Iterator[dict[str, str]]:
    with gzip.open(path, "rt") as file:
        yield from csv.DictReader(file)


def read_devices(folder: Path) -> list[list[Second]]:
    devices: dict[str, dict[int, Second]] = defaultdict(dict)
    for row in table_of(folder / "seconds.csv.gz"):
        is_near = row["state"] == "fix" and int(row["error_m"]) <= GOOD_ERROR_M
        bound_m = int(row["bound_m"] or 0)
        devices[row["device"]][int(row["second"])] = Second(
            int(row["second"]), int(row["age_s"]), re.sub(r"\.\d+$", "", row["venue"]),
            row["running"] == row["signal"] == "True", int(row["cluster"]), int(row["link_bytes"]),
            row["phase"], row["state"], int(row["latency_ms"]), bound_m, int(row["peers"] or 0),
            is_near and bound_m <= GOOD_BOUND_M,
            is_near and int(row.get("sound_bound_m") or bound_m) <= GOOD_BOUND_M)
    for row in table_of(folder / "threads.csv.gz"):
        # The answer for second n is made by n + 1.25, so it lies in the sample that ends next.
        second = devices.get(row["device"], {}).get(math.floor(float(row["until_s"]) - 1.25))
        if second:
            second.ran_us += int(row["main_us"]) + int(row["others_us"])
            second.waited_us += int(row["waited_us"])
    return [list(seconds.values()) for seconds in devices.values()]


def outcome_of(second: Second) -> str:
    if second.state == "fix":
        return "good" if second.is_good else "only sound" if second.is_sound else "wide"
    if second.state == "missed" and second.phase == "cold start":
        return "missed before a first fix"
    return second.state


def count_outcomes(seconds: Sequence[Second], tally: Tally) -> None:
    for each in seconds:
        if not each.has_signal:
            continue
        age = "settled" if each.age_s >= ELIGIBLE_AGE_S else "new"
        company = "crowd" if each.cluster >= LEAST_CROWD else "few"
        tally.counts["outcome", age, each.venue, company, outcome_of(each)][each.second] += 1
        if each.state == "fix" and each.second >= WARM_UP_S:
            tally.counts["bound", each.venue][int(float(f"{each.bound_m:.2g}"))] += 1
            tally.counts["peers", each.venue][each.peers] += 1


def count_answers(seconds: Sequence[Second], tally: Tally) -> None:
    for each in seconds:
        tally.counts["seconds", each.phase][0] += 1
        is_missed = each.state in ("missed", "absent")
        if is_missed and (each.state, each.phase) != ("missed", "tracking"):
            continue
        kind = "missed" if is_missed else "answer"
        tally.counts["latency", kind, each.phase][each.latency_ms] += 1
        for name, value in (("ran_us", each.ran_us), ("waited_us", each.waited_us), ("peers", each.peers)):
            tally.counts["sum by phase", name, kind, each.phase][0] += value
            if not is_missed:
                tally.counts["sum by latency", name][each.latency_ms] += value


def count_waits(seconds: Sequence[Second], tally: Tally) -> None:
    """A wait begins with a stretch of signal, if that is long enough to be fair."""
    goals: dict[str, Callable[[Second], bool]] = {"a fix": lambda second: second.state == "fix",
                                                  "a good fix": lambda second: second.is_good}
    phase = "cold start"
    for has_signal, group in itertools.groupby(seconds, lambda second: second.has_signal):
        stretch = list(group)
        if not has_signal:
            phase = "return" if stretch[-1].phase == "tunnel" else "cold start"
        elif len(stretch) >= FAIR_WAIT_S:
            first = stretch[0]
            for goal, is_reached in goals.items():
                wait = next((each.second + 1 - first.second for each in stretch if is_reached(each)), NEVER)
                tally.counts["wait", phase, goal, first.venue][wait] += 1
                for each in itertools.filterfalse(is_reached, stretch[:wait]):
                    state = "wide" if each.state == "fix" else each.state
                    tally.counts["waiting", phase, goal, state][wait] += 1
                if (phase, goal) == ("return", "a good fix"):
                    tally.counts["arrival", first.venue, str(first.second)][wait] += 1


def count_link(seconds: Sequence[Second], tally: Tally) -> None:
    def kbit_s(k: int) -> float:
        end = seconds[k].second + BUDGET_WINDOW_S
        size = sum(each.link_bytes for each in seconds[k:k + BUDGET_WINDOW_S] if each.second < end)
        return size * 8 / 1000 / BUDGET_WINDOW_S

    peak = max(range(len(seconds)), key=kbit_s)
    tally.counts["link", seconds[peak].venue][math.ceil(kbit_s(peak))] += 1


def shares_of_ticks(folder: Path, run: dict[str, Any], from_s: float) -> dict[str, float]:
    times = [[float(word) for word in line.split()] for line in (folder / "cpu").open()]
    start_s = run["machine"]["start_unix_s"]
    times = [each for each in times if from_s <= each[0] - start_s <= run["duration_s"]]
    if len(times) < 2:
        return {}
    ticks = [last - first for first, last in zip(times[0][1:], times[-1][1:])]
    return {name: ticks[k] / sum(ticks) for name, k in (("idle, with a disk busy", 4), ("idle", 3),
                                                        ("stolen", 7))}


def figures_of(folder: Path, run: dict[str, Any]) -> dict[str, float]:
    machine, cpu, duration_s = run["machine"], run["cpu"], run["duration_s"]
    if not cpu or not cpu["device_seconds"]:
        return {}
    return {"devices": cpu["device_seconds"] / duration_s,
            "canopyd, ms a device-second": 1000 * cpu["canopyd_s"] / cpu["device_seconds"],
            "world, ms a device-second": 1000 * cpu["world_s"] / cpu["device_seconds"],
            "canopyd and world, cores": (cpu["canopyd_s"] + cpu["world_s"]) / duration_s,
            **{f"{name}, %": 100 * share for name, share in shares_of_ticks(folder, run, WARM_UP_S).items()},
            "sent, kB/s": machine["bytes_sent"] / duration_s / 1000,
            "sent, packets/s": machine["packets_sent"] / duration_s,
            "late datagrams, %": 100 * machine["datagrams_late"] / max(machine["datagrams_received"], 1),
            "lost signal, %": 100 * machine["signal_ms_lost"] / max(machine["signal_ms_made"], 1),
            **{term: machine[term] for term in ("partners", "world_peak_mb") if term in machine}}


def count_profile(folder: Path, run: dict[str, Any], sorter: stages.Stages, tally: Tally) -> None:
    busy: Counter[str] = Counter()
    for row in table_of(folder / "profile.csv.gz"):
        program, part, ms = row["program"], row["part"], int(row["ms"])
        busy[stages.activity_of(program, part, row["library"], row["symbol"])] += ms
        if program == "canopyd":
            tally.counts["cpu", program, sorter.of_daemon(row["library"], row["symbol"]), part][0] += ms
        elif program == "world":
            tally.counts["cpu", program, stages.stage_of_world(part), ""][0] += ms
    rest = shares_of_ticks(folder, run, 0)
    if rest and busy:
        tally.cores = {activity: (1 - sum(rest.values())) * busy[activity] / busy.total()
                       for activity in stages.ACTIVITIES} | rest


def tally_of(folder: Path, sorter: stages.Stages | None) -> Tally:
    run = json.loads((folder / "run.json").read_text())
    tally = Tally(machine=run["host_index"], was_down=bool(run["down"]), figures=figures_of(folder, run))
    for seconds in read_devices(folder):
        for count in (count_outcomes, count_answers, count_waits, count_link):
            count(seconds, tally)
    if sorter and (folder / "profile.csv.gz").exists():
        count_profile(folder, run, sorter, tally)
    return tally


def write(tally: Tally, path: Path) -> None:
    """Bins are stored as the steps between them, which compress well."""
    counts = [[name, [high - low for low, high in itertools.pairwise([0, *sorted(bins)])],
               [bins[key] for key in sorted(bins)]] for name, bins in sorted(tally.counts.items())]
    text = json.dumps(vars(tally) | {"counts": counts}, separators=(",", ":"))
    path.write_bytes(lzma.compress(text.encode()))


def read(folder: Path, sorter: stages.Stages | None = None) -> Tally | None:
    """From either kind of folder. None if the machine left no record."""
    if not (folder / FILE_NAME).exists():
        return tally_of(folder, sorter) if (folder / "seconds.csv.gz").exists() else None
    stored = json.loads(lzma.decompress((folder / FILE_NAME).read_bytes()))
    counts = {tuple(name): Counter(dict(zip(itertools.accumulate(steps), values)))
              for name, steps, values in stored["counts"]}
    return Tally(**stored | {"counts": counts})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kept", type=Path, metavar="KEPT")
    parser.add_argument("small", type=Path, metavar="SMALL", help=f"the folder that gets {FILE_NAME}")
    parser.add_argument("--stages", type=Path, metavar="BUILD",
                        help="for a profile: the build that ran, or a file of what stages.py prints for it")
    arguments = parser.parse_args()
    arguments.small.mkdir(parents=True, exist_ok=True)
    sorter = stages.Stages(arguments.stages) if arguments.stages else None
    write(tally_of(arguments.kept, sorter), arguments.small / FILE_NAME)


if __name__ == "__main__":
    main()

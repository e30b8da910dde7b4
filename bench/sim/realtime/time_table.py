#!/usr/bin/env python3
"""Prints where the time of a real run goes, as Markdown tables.

On one machine, with Linux's perf:  time_table.py build kept --run scenarios/lines.toml --scale 0.0034
On many, start metro_share.py with --perf on each, and then:  time_table.py build KEPT...
A folder of machine_tally.py may stand for a KEPT.

BUILD is the build that ran, whose object files say which stage a function belongs to.
"""

import argparse
import math
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterable, Sequence

import machine_tally
import stages
from machine_tally import WARM_UP_S, Tally, merged, quantile, quantiles

PHASES = ("cold start", "tracking", "tunnel", "return")
# A second each to search, to find the time, and for the fix. After a tunnel a device has the time.
LEAST_WAIT_S = {"cold start": 3, "return": 2}
# A grid that leaves 0.88 s into its window may take 300 ms.
LEAST_LATENCY_MS = 180
SUMS = ("ran_us", "waited_us", "peers")


def show(title: str, headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    for row in (headings, ["---"] * len(headings), *rows):
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def from_bin(bins: Counter[int], least: float) -> Counter[int]:
    return Counter({key: count for key, count in bins.items() if key >= least})


def show_stages(tally: Tally) -> None:
    ms: dict[tuple[str, str], float] = defaultdict(float)
    for (program, stage, phase), bins in tally.named("cpu"):
        ms[stage, "all"] += bins.total()
        ms["together", "all"] += bins.total()
        if program == "canopyd":
            for key in ((stage, phase), ("canopyd", phase), ("canopyd", "all")):
                ms[key] += bins.total()
    seconds = tally.total("seconds").total()
    counts = {phase: tally.total("seconds", phase).total() for phase in PHASES} | {"all": seconds}
    world = [stages.GENERATOR, stages.RELAY]
    daemon = [stage for stage in stages.ROOFLINE_MS if stage not in world]
    least = stages.ROOFLINE_MS | {"canopyd": sum(stages.ROOFLINE_MS[stage] for stage in daemon),
                                  "together": sum(stages.ROOFLINE_MS.values())}
    rows: list[list[object]] = [
        ["Share of seconds", *(f"{counts[phase] / seconds:.0%}" for phase in PHASES), "", "", ""]]
    for stage in (*daemon, "canopyd", *world, "together"):
        each = [ms[stage, phase] / counts[phase] if ms[stage, phase] and counts[phase] else ""
                for phase in (*PHASES, "all")]
        times = f"{ms[stage, 'all'] / seconds / least[stage]:.1f}" if least[stage] else ""
        rows.append([stage if stage in stages.ROOFLINE_MS else f"**{stage}**", *each, least[stage], times])
    show("CPU, in ms for each device-second:", ["Stage", *PHASES, "all", "roofline", "times"], rows)


def show_machines(machines: Sequence[Tally]) -> None:
    percents = {name: Counter(round(100 * machine.cores[name], 1) for machine in machines)
                for name in machines[0].cores}
    show("The machines' cores, in percent of the run:", ["", "least", "median", "90%", "most"],
         ([name, *(quantiles(values, share) for share in (1e-9, 0.5, 0.9, 1))]
          for name, values in percents.items()))


def show_waits(machines: Sequence[Tally], whole: Tally) -> None:
    def commonest(start: Sequence[str], least_s: float) -> str:
        counts = Counter({name: from_bin(bins, least_s).total() for (name,), bins in whole.named(*start)})
        return ", ".join(f"{name} {count / counts.total():.0%}" for name, count in (+counts).most_common(2))

    rows: list[list[object]] = []
    for phase, least_s in LEAST_WAIT_S.items():
        for goal in ("a fix", "a good fix"):
            waits = whole.total("wait", phase, goal)
            by_machine = (machine.total("wait", phase, goal) for machine in machines)
            medians = Counter(int(quantile(each, 0.5)) for each in by_machine if each)
            last_s = quantile(waits, 0.9)
            if waits:
                rows.append([f"{phase}, to {goal}", waits.total(), least_s,
                             *(quantiles(each, 0.5, 0.9, 1, joint=", ") for each in (waits, medians)),
                             *(commonest((name, phase, goal), last_s) for name in ("wait", "waiting"))])
    show("Waits, in seconds. A machine has finished when half of its devices have:",
         ["Phase", "waits", "limit", "devices: half, 90%, last", "machines: half, 90%, last",
          "the last tenth were in", "and were"], rows)


def show_answers(machines: Sequence[Tally], whole: Tally) -> None:
    slow_ms = quantile(whole.total("latency", "answer"), 0.99)
    ranked = sorted(machines, key=lambda each: -from_bin(each.total("latency", "answer"), slow_ms).total())
    worst = merged(ranked[:math.ceil(len(machines) / 10)])
    rows: list[list[object]] = []

    def add(name: str, kind: Sequence[str], least_ms: float = -math.inf) -> None:
        latencies_ms, on_worst = (from_bin(each.total("latency", *kind), least_ms) for each in (whole, worst))
        count = latencies_ms.total()
        if not count:
            return
        sums = (whole.total("sum by phase", term, *kind) if math.isinf(least_ms) else
                from_bin(whole.total("sum by latency", term), least_ms) for term in SUMS)
        ran_us, waited_us, peers = (each.total() / count for each in sums)
        rows.append([name, count, quantiles(latencies_ms, 0.5), quantiles(latencies_ms, 0.99), ran_us / 1000,
                     waited_us / 1000, round(peers), f"{on_worst.total() / count:.0%}"])

    for phase in PHASES:
        add(phase, ("answer", phase))
    add("all", ("answer",))
    add("the slowest 1%", ("answer",), slow_ms)
    add("missed while tracking", ("missed",))
    show(f"Answers, in ms. One that waits for every grid takes at least {LEAST_LATENCY_MS}. For the rest of "
         "its second a daemon sleeps, until samples or grids come:",
         ["", "count", "latency", "at 99%", "on a core", "waiting for one", "peers",
          "on the worst tenth of machines"], rows)


def show_rates(machines: Sequence[Tally], whole: Tally) -> None:
    duration_s = 1 + max(whole.total("outcome"), default=0)
    print(f"Machines: {len(machines)}. Devices: {whole.total('seconds').total() / duration_s:.0f},",
          f"for {duration_s} s.")
    counted: Counter[str] = Counter()
    for (*_, outcome), bins in whole.named("outcome"):
        counted["missed" if outcome.startswith("missed") else outcome] += from_bin(bins, WARM_UP_S).total()
    if counted.total():
        print(f"From {WARM_UP_S} s on, {counted['good'] / counted.total():.1%} of the seconds with signal",
              f"had a good fix, and {counted['missed'] / counted.total():.1%} were missed.")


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
    sorter = stages.Stages(arguments.build)
    machines = [tally for folder in arguments.kept if (tally := machine_tally.read(folder, sorter))]
    # A machine that was down has lost a part of its profile.
    profiled = [machine for machine in machines if machine.cores and not machine.was_down]
    if not profiled:
        sys.exit("no machine has a whole profile: see their logs, and give metro_share.py the option --perf")
    whole = merged(machines)
    show_rates(machines, whole)
    if len(profiled) < len(arguments.kept):
        print(f"The first two tables have the {len(profiled)} of {len(arguments.kept)} with a whole profile.")
    show_stages(merged(profiled))
    show_machines(profiled)
    show_waits(machines, whole)
    show_answers(machines, whole)


if __name__ == "__main__":
    main()

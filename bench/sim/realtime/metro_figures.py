#!/usr/bin/env python3
"""Prints what `canopy check` does not, from each machine's folder of metro_share.py or machine_tally.py.

Rates count eligible seconds with signal. A good fix here is within 15 m with a bound of at most 75 m;
`canopy check` holds it against its bounds and its deadline.
"""

import argparse
from collections import Counter
from pathlib import Path
from typing import Container, Sequence

import machine_tally
from machine_tally import WARM_UP_S, Tally, merged, quantile, quantiles

BUDGET_KBIT_S = 300
STEP_S = 5


def describe(name: str, tally: Tally, seconds: Container[int], venue: str = "", company: str = "") -> None:
    outcomes: Counter[str] = Counter()
    for (place, among, outcome), bins in tally.named("outcome", "settled"):
        if venue in ("", place) and company in ("", among):
            outcomes[outcome] += sum(count for second, count in bins.items() if second in seconds)
    total = outcomes.total()
    if not total:
        return
    good = outcomes.pop("good", 0)
    sound = good + outcomes.pop("only sound", 0)
    missed = outcomes.pop("missed", 0)
    print(f"{name:32} {total:8} s, good {good / total:7.2%}, sound {sound / total:7.2%},",
          f"missed after a first fix {missed / total:6.2%};",
          ", ".join(f"{state} {count / total:.2%}" for state, count in (+outcomes).most_common(3)))


def describe_periods(tally: Tally, faults: range, end_s: int) -> None:
    calm = set(range(WARM_UP_S, end_s)) - set(faults)
    describe("  all", tally, range(WARM_UP_S, end_s))
    describe("  in the faults", tally, faults)
    if faults:
        describe("  outside the faults", tally, calm)
    describe("    among ten or more", tally, calm, company="crowd")
    describe("    among fewer", tally, calm, company="few")


def describe_venues(tally: Tally, faults: range, end_s: int) -> None:
    calm = set(range(WARM_UP_S, end_s)) - set(faults)
    venues = sorted({name[0] for name, _ in tally.named("outcome", "settled")})
    for title, seconds in (("outside", calm), ("in", set(faults)))[:1 + bool(faults)]:
        print(f"venues {title} the faults")
        for venue in venues:
            describe(f"  {venue}", tally, seconds, venue)
    for venue in venues:
        print(f"{venue}: bound {quantiles(tally.total('bound', venue), 0.5, 0.9)} m at 50 and 90%,",
              f"peers {quantiles(tally.total('peers', venue), 0.1, 0.5)} at 10 and 50%")


def describe_arrivals(title: str, tally: Tally) -> None:
    print(f"waits for a good fix at 50 and 90%, {title}")
    arrivals = sorted((int(second), venue, waits) for (venue, second), waits in tally.named("arrival"))
    for second, venue, waits in arrivals:
        print(f"  {venue} at {second} s: {waits.total()} riders wait {quantiles(waits, 0.5, 0.9)} s")


def describe_links(tally: Tally) -> None:
    over = {venue: sum(count for kbit_s, count in peaks.items() if kbit_s > BUDGET_KBIT_S)
            for (venue,), peaks in tally.named("link")}
    print(f"link: at most {quantile(tally.total('link'), 1):.0f} kbit/s,",
          f"and {sum(over.values())} devices pass the budget",
          *(f"{venue}: {count}" for venue, count in over.items() if count))


def describe_machines(title: str, machines: Sequence[Tally]) -> None:
    print(f"{len(machines)} machines {title}, at 10, 50, 90 and 100%")
    for name in dict.fromkeys(name for machine in machines for name in machine.figures):
        values = Counter(machine.figures[name] for machine in machines if name in machine.figures)
        print(f"  {name}: {quantiles(values, 0.1, 0.5, 0.9, 1)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kept", type=Path, nargs="+")
    parser.add_argument("--faults", type=int, nargs=2, default=(0, 0), metavar=("FROM_S", "TO_S"))
    parser.add_argument("--failed", type=int, nargs="*", default=[], help="the machines that failed")
    parser.add_argument("--follow", help="a venue to describe in steps of 5 s")
    parser.add_argument("--seconds", type=int, nargs=2, default=(0, 0), metavar=("FROM_S", "TO_S"),
                        help="describe each of these seconds")
    arguments = parser.parse_args()
    machines = [tally for tally in map(machine_tally.read, arguments.kept) if tally]
    print(f"{len(machines)} of {len(arguments.kept)} machines")
    faults = range(*arguments.faults)
    failed = [each for each in machines if each.was_down or each.machine in arguments.failed]
    unharmed = [each for each in machines if not each.was_down and each.machine not in arguments.failed]
    parts = {"on unharmed machines": unharmed, "on failed machines": failed} if failed else {}
    groups = {title: merged(part) for title, part in parts.items()}
    whole = merged(groups.values() if groups else machines)
    groups = {"on all machines": whole} | groups
    end_s = 1 + max(whole.total("outcome"), default=0)
    for title, tally in groups.items():
        print(title)
        describe_periods(tally, faults, end_s)
        for second in range(*arguments.seconds):
            describe(f"  at {second} s", tally, [second])
        print(f"  latency {quantiles(tally.total('latency', 'answer'), 0.5, 0.99, 0.999)} ms",
              "at 50, 99 and 99.9%")
        describe_arrivals(title, tally)
    describe_venues(whole, faults, end_s)
    if arguments.follow:
        for second in range(0, end_s, STEP_S):
            describe(f"{arguments.follow} from {second} s", whole, range(second, second + STEP_S),
                     arguments.follow)
        describe_machines(f"of {arguments.follow}",
                          [each for each in unharmed if each.total("outcome", "settled", arguments.follow)])
    describe_links(whole)
    describe_machines("unharmed", unharmed)


if __name__ == "__main__":
    main()

"""Counts the cases that each promise was held against, and keeps those that broke it."""
from collections import Counter, defaultdict

CASES_SHOWN = 5


class Verdict:
    def __init__(self) -> None:
        self.cases: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.figures: dict[str, str] = {}

    def hold(self, promise: str, kept: bool, *case: object) -> None:
        self.cases[promise] += 1
        if not kept:
            self.broken[promise].append(" ".join(map(str, case)))

    def text(self) -> str:
        lines = [f"  {name:<34}{value}" for name, value in self.figures.items()]
        for promise, count in sorted(self.cases.items()):
            broken = self.broken.get(promise, [])
            state = f"BROKEN in {len(broken):,} of" if broken else "held in"
            lines.append(f"  {promise:<34}{state} {count:,}")
            lines += [f"      {case}" for case in broken[:CASES_SHOWN]]
        return "\n".join(lines)

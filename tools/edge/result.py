"""What the runs of one seed showed, and the totals over many seeds."""

import json
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Figures = dict[str, Any]  # What `canopy check --json` prints.

# These claims are counts or exact limits, which a sound device meets with no margin. A ratio near 1 is no
# sign of a fault in them, so the climb ignores it. A false one still fails.
EXACT_CLAIMS = {"deadline", "witnesses", "wrong_peers", "wrong_peers_rung", "wrong_satellites", "no_repeater"}


@dataclass
class Result:
    seed: int
    family: str
    signal: str
    runs: int = 0
    device_seconds: int = 0
    fixes: int = 0  # Of the runs with peers. Those outside the envelope are among them.
    uncovered_fixes: int = 0
    moved_seconds: int = 0  # Covered seconds of running devices under a liar or a repeater.
    moved_fixes: int = 0  # The fixes among them.
    violations: int = 0
    worst_ratio: float = 0  # Error over bound, of covered fixes.
    checked_claims: dict[str, int] = field(default_factory=dict)
    false_claims: dict[str, int] = field(default_factory=dict)
    worst_claims: dict[str, float] = field(default_factory=dict)
    # For each tenth of confidence: the fixes, the sum of their confidences, and those within 15 m.
    calibration: list[list[float]] = field(default_factory=lambda: [[0, 0, 0] for _ in range(10)])
    broken: dict[str, str] = field(default_factory=dict)  # An example for each broken promise.

    def add_run(self, figures: Figures) -> None:
        self.runs += 1
        self.device_seconds += round(max(figures["duration_s"], figures["device_seconds"]))
        self.fixes += figures["fixes"]
        self.uncovered_fixes += figures["uncovered_fixes"]
        self.violations += figures["violations"]
        self.worst_ratio = max(self.worst_ratio, figures["worst_error_over_bound"]["value"])
        for kind, claim in figures["claims"].items():
            self.checked_claims[kind] = self.checked_claims.get(kind, 0) + claim["checked"]
            self.false_claims[kind] = self.false_claims.get(kind, 0) + claim["false"]
            self.worst_claims[kind] = max(self.worst_claims.get(kind, 0), claim["worst_ratio"]["value"] or 0)
        for sums, tenth in zip(self.calibration, figures["calibration"]):
            for index, mean in enumerate((1, tenth["mean_confidence"], tenth["within_15_m"])):
                sums[index] += tenth["fixes"] * (mean or 0)
        self.broken = {promise: f"{found['count']} times: {found['examples'][0]}"
                       for promise, found in figures["broken"].items()}

    def add_moved(self, folder: Path) -> None:
        run = json.loads((folder / "run.json").read_text())
        moved = {(device, run["start_epoch"] + second)
                 for event in run["events"] if event["kind"] in ("liar", "repeater")
                 for device in event["devices"] for second in range(int(run["duration_s"]))
                 if event["at_s"] <= second <= event["at_s"] + event["for_s"] - 1}
        for device in {device for device, _ in moved}:
            covered = {line["epoch"] for line in read_lines(folder / "truth" / f"{device}.jsonl")
                       if line["covered"] and line["running"] and (device, line["epoch"]) in moved}
            self.moved_seconds += len(covered)
            self.moved_fixes += sum(line["status"] == "fix" and line["epoch"] in covered
                                    for line in read_lines(folder / "outputs" / f"{device}.jsonl"))


def read_lines(path: Path) -> list[dict[str, Any]]:
    """A device that never spent a whole epoch in the run has no file."""
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def ratios(figures: Figures) -> list[float]:
    """How near a run came to breaking its bounds, and each kind of claim."""
    return [figures["worst_error_over_bound"]["value"],
            *(claim["worst_ratio"]["value"] or 0 for kind, claim in figures["claims"].items()
              if kind not in EXACT_CLAIMS)]


def print_families(results: list[Result]) -> None:
    print(f"{'family':16}{'scenarios':>10}{'on samples':>11}{'fixes':>9}{'uncovered':>10}{'moved, s':>9}"
          f"{'moved fixes':>12}{'violations':>11}{'failed':>7}  worst error over bound")
    for name in [*sorted({result.family for result in results}), "all"]:
        rows = [result for result in results if name in (result.family, "all")]
        worst = max(rows, key=lambda row: row.worst_ratio)
        print(f"{name:16}{sum(row.runs for row in rows):10}"
              f"{sum(row.runs for row in rows if row.signal == 'samples'):11}"
              f"{sum(row.fixes for row in rows):9}{sum(row.uncovered_fixes for row in rows):10}"
              f"{sum(row.moved_seconds for row in rows):9}{sum(row.moved_fixes for row in rows):12}"
              f"{sum(row.violations for row in rows):11}{sum(bool(row.broken) for row in rows):7}"
              + (f"  {worst.worst_ratio:.2f} (seed {worst.seed})" if worst.worst_ratio else ""))


def print_claims(results: list[Result]) -> None:
    print(f"\n{'claim':20}{'checked':>10}{'false':>7}  worst")
    for kind in sorted({kind for result in results for kind in result.checked_claims}):
        rows = [result for result in results if kind in result.checked_claims]
        worst = max(rows, key=lambda row: row.worst_claims[kind])
        print(f"{kind:20}{sum(row.checked_claims[kind] for row in rows):10}"
              f"{sum(row.false_claims[kind] for row in rows):7}"
              f"  {worst.worst_claims[kind]:.2f} (seed {worst.seed})")


def print_calibration(results: list[Result]) -> None:
    print(f"\n{'confidence from':20}{'fixes':>10}{'said':>7}  within 15 m")
    for tenth in range(10):
        fixes, said, within = map(sum, zip(*(result.calibration[tenth] for result in results)))
        if fixes:
            print(f"{tenth / 10:<20}{fixes:10.0f}{said / fixes:7.3f}  {within / fixes:.3f}")


def print_totals(results: list[Result]) -> None:
    if not results:
        return
    print_families(results)
    print_claims(results)
    print_calibration(results)
    print()
    for promise, count in Counter(promise for result in results for promise in result.broken).most_common():
        print(f"{promise}: {count} scenarios")

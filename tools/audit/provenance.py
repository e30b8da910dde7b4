"""Promises about grids: named once, of the epoch, logged, synced, sent, delivered, and never reused."""
import json
import random
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations, pairwise
from pathlib import Path

from .records import DEADLINE_S, WORKERS, Json, Run, epoch_of, fixes, sender_of
from .verdict import Verdict

REPLAYS = 200  # of each kind of fix that check_replays draws
LATEST_KILL_S = 2  # after its time in the scenario


def index_logs(run: Run, verdict: Verdict) -> dict[str, Json]:
    """Every logged grid by its id. Archives overlap, so an id may recur between copies, with one content."""
    logged: dict[str, Json] = {}
    for device, copies in run.logs.items():
        for copy in copies:
            counts = Counter(grid["grid"] for grid in copy)
            for grid in copy:
                name = grid["grid"]
                verdict.hold("no_epoch_reuse", counts[name] == 1 and logged.setdefault(name, grid) == grid,
                             name, "was logged twice")
                verdict.hold("grid_within_its_window", name.startswith(f"{device}/{grid['epoch']}/")
                             and 0 <= grid["span_ms"][0] <= grid["span_ms"][1] <= 1000, name, grid["span_ms"])
    return logged


def overlap(one: Json, other: Json) -> bool:
    (from_ms, to_ms), (other_from_ms, other_to_ms) = one["span_ms"], other["span_ms"]
    shared = set(one["satellites"]) & set(other["satellites"])
    return bool(shared) and max(from_ms, other_from_ms) < min(to_ms, other_to_ms)


def check_parts(logged: dict[str, Json], verdict: Verdict) -> None:
    parts = defaultdict(list)
    for name, grid in logged.items():
        parts[name.rpartition("/")[0]].append(grid)
    for window, grids in parts.items():
        verdict.hold("parts_disjoint", not any(overlap(*pair) for pair in combinations(grids, 2)), window)


def published_hash(grid: Json) -> str:
    """The audit's half of the hash of what peers get under a part's letter: the sum of the parts up to it."""
    return str(grid.get("sum_hash", grid.get("hash", "")))[:16]


def parts_inside(name: str) -> list[str]:
    """The parts of the sum that goes under this name, the last one included."""
    return [name[:-1] + chr(letter) for letter in range(ord("a"), ord(name[-1]))] + [name]


def check_sending(run: Run, device: str, logged: dict[str, Json], verdict: Verdict) -> None:
    traffic = run.traffic[device]
    for name, sends in traffic.sent.items():
        for part in parts_inside(name):
            syncs = traffic.synced.get(part, [])
            verdict.hold("synced_before_sent", bool(syncs) and syncs[0][0] <= min(sends)[0],
                         part, "synced", syncs, "sent", min(sends))
        kept = published_hash(logged.get(name, {}))
        same = run.may_be_forged(name) or all(sent == kept for _, sent in sends)
        verdict.hold("sent_is_logged", bool(kept) and same, name, "logged as", kept)
    for name, syncs in traffic.synced.items():
        verdict.hold("no_epoch_reuse", len(syncs) == 1, name, "was synced at", syncs)
        verdict.hold("named_after_it_began", run.second(epoch_of(name)) <= syncs[0][0], name, "synced", syncs)
        verdict.hold("synced_is_kept", published_hash(logged.get(name, {})) == syncs[0][1], name)


def first_of_new_process(run: Run, syncs: list[tuple[float, str]], restart_s: float) -> int | None:
    """The index in `syncs` of the restarted process's first grid.

    On a busy machine a kill comes late, so the log's segments tell best where a process ends. A restart
    beside a full segment looks like none, and the longest silence between two segments then stands for it.
    """
    silences = []
    for index, ((before_s, before), (after_s, after)) in enumerate(pairwise(syncs), 1):
        if after_s < restart_s or before_s > restart_s + LATEST_KILL_S:
            continue
        if run.writers.get(before, before) != run.writers.get(after, after):
            return index
        if before_s <= restart_s + 0.1 and run.segments.get(before, before) != run.segments.get(after, after):
            silences.append((after_s - before_s, index))
    return max(silences)[1] if silences else None


def check_restarts(run: Run, verdict: Verdict) -> None:
    for event in run.events("kill"):
        for device in event["devices"]:
            syncs = sorted((time_s, name)
                           for name, times in run.traffic[device].synced.items() for time_s, _ in times)
            split = first_of_new_process(run, syncs, event["at_s"] + event["for_s"])
            if split:
                epochs = [epoch_of(name) for _, name in syncs]
                last, first = max(epochs[:split]), min(epochs[split:])
                verdict.hold("restart_at_a_new_epoch", first > last, device, last, "then", first)


def check_grids_of_fix(run: Run, fix: Json, read_s: float, logged: dict[str, Json], verdict: Verdict) -> None:
    device, epoch, names = fix["device"], fix["epoch"], fix.get("grids", [])
    peers = len({sender_of(name) for name in names} - {device})
    verdict.hold("grid_counted_once", len(set(names)) == len(names), device, epoch)
    verdict.hold("peers_match_grids", (fix["peers"], fix["mode"]) == (peers, "pooled" if peers else "solo"),
                 device, epoch)
    summed = {part for name in names for part in parts_inside(name)[:-1]}
    verdict.hold("sum_names_its_parts", summed <= set(names), device, epoch)
    for name in names:
        sender, case = sender_of(name), (device, epoch, name)
        verdict.hold("grid_of_that_epoch", epoch_of(name) == epoch, *case)
        verdict.hold("used_is_logged", name in logged, *case)
        syncs = run.traffic[sender].synced.get(name, []) if sender in run.traffic else []
        # By the true clock, which shows a grid that bears the name of an epoch other than its own.
        verdict.hold("synced_in_its_epoch", bool(syncs) and run.second(epoch) <= syncs[0][0]
                     <= min(read_s, run.second(epoch) + 2 * DEADLINE_S), *case, syncs)
        if sender != device and name in logged and name not in summed:
            arrivals = run.traffic[device].delivered.get(name, [])
            intact = {got for _, got in arrivals} == {published_hash(logged[name])}
            intact = intact or (bool(arrivals) and run.may_be_forged(name))
            verdict.hold("delivered_before_used", intact and min(arrivals)[0] <= read_s,
                         *case, arrivals, "read at", read_s)


def replay_fault(canopy: Path, run: Run, fix: Json) -> str:
    """Empty if the replay succeeds and prints the same fix."""
    done = subprocess.run([canopy, "replay", run.folder, fix["device"], str(fix["epoch"])],
                          capture_output=True, text=True, check=False)
    if done.returncode != 0:
        return done.stderr.strip() or f"exit code {done.returncode}"
    again = json.loads(done.stdout) | {"latency_ms": fix["latency_ms"]}
    return ", ".join(name for name in fix if fix[name] != again.get(name))


def check_replays(canopy: Path, run: Run, verdict: Verdict) -> None:
    def can_be_replayed(fix: Json) -> bool:
        # A forger's log holds its true grid, and not the one that it sent.
        return not any(map(run.may_be_forged, fix.get("grids", [])))

    every = [fix for lines in run.outputs.values() for fix in fixes(lines) if can_be_replayed(fix)]
    current = {grid["grid"] for copies in run.logs.values() for copy in copies[:1] for grid in copy}
    archived = [fix for fix in every if not current.issuperset(fix.get("grids", []))]
    # A device's last fix before it goes silent is the one whose alignment may not have been written.
    last = [fix for lines in run.outputs.values() for fix, after in pairwise(lines)
            if (fix["status"], after["status"]) == ("fix", "missed") and can_be_replayed(fix)]
    draw = random.Random(run.manifest["seed"])
    sample = [fix for pool in (every, archived, last) for fix in draw.sample(pool, min(REPLAYS, len(pool)))]
    with ThreadPoolExecutor(WORKERS) as workers:
        for fix, fault in zip(sample, workers.map(lambda fix: replay_fault(canopy, run, fix), sample)):
            verdict.hold("replay", not fault, fix["device"], fix["epoch"], fault)


def check_provenance(run: Run, verdict: Verdict) -> dict[str, Json]:
    """Returns the logged grids."""
    logged = index_logs(run, verdict)
    check_parts(logged, verdict)
    check_restarts(run, verdict)
    for device, lines in run.outputs.items():
        check_sending(run, device, logged, verdict)
        for fix in fixes(lines):
            check_grids_of_fix(run, fix, run.arrival_s(fix), logged, verdict)
    return logged

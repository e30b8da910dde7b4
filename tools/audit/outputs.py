"""Promises about the lines that a client gets: order, deadline, content, bounds and confidence."""
import math
from collections import Counter
from datetime import datetime, timedelta
from itertools import pairwise

from .documents import hypotheses, reason_codes
from .geodesy import errors_m
from .records import GPS_MINUS_UTC_S, Json, Run, fixes, sender_of
from .verdict import Verdict

GRACE_S = 3  # after a device enters and before it leaves
FIELDS_WITHOUT_FIX = {"device", "epoch", "status", "reason", "reason_code", "unlisted_leap_seconds",
                      "latency_ms", "due_monotonic_ns", "due_boottime_ns", "due_doubt_ns", "utc"}
NUMBERS_OF_A_FIX = ("lat_deg", "lon_deg", "height_m", "bound_h_m", "bound_v_m", "confidence",
                    "sound_bound_h_m", "sound_bound_v_m", "radius95_m", "height95_m")
GPS_START = datetime(1980, 1, 6)
CONFIDENCE_HOLD_S = 5
CODE_CHIPS = {"G": 1023, "E": 4092, "C": 10230}


def check_sequence(run: Run, device: str, verdict: Verdict) -> None:
    lines, truth = run.outputs[device], run.truth[device]
    owed_from = -math.inf
    if device in run.misled_in_time():
        # Such a device owes order, a line and its deadline only from its first fix.
        owed_from = next((fix["epoch"] for fix in fixes(lines)), math.inf)
        first = next((index for index, line in enumerate(lines) if line["status"] == "fix"), len(lines))
        lines = [line for line in lines[:first] if line["status"] != "missed"] + lines[first:]
    for before, line in pairwise(lines):
        verdict.hold("order", line["epoch"] > before["epoch"], device, before["epoch"], "then", line["epoch"])
    counts = Counter(line["epoch"] for line in lines)
    for epoch, true in truth.items():
        if epoch >= owed_from and true["age_s"] >= GRACE_S and epoch + GRACE_S in truth:
            verdict.hold("one_line_an_epoch", counts[epoch] == 1, device, epoch, "has", counts[epoch])
    for line in lines:
        if line["status"] == "fix" or line["epoch"] >= owed_from:
            # A fix that comes a whole second before its deadline is that of the epoch before.
            has_begun = line["latency_ms"] > -750 if line["status"] == "fix" else line["latency_ms"] >= -1000
            verdict.hold("deadline", has_begun and (line["status"] == "missed" or line["latency_ms"] <= 250),
                         device, line["epoch"], line["status"], line["latency_ms"], "ms")


def is_whole(fix: Json) -> bool:
    numbers = [fix.get(name) for name in NUMBERS_OF_A_FIX]
    return (all(isinstance(number, (int, float)) and math.isfinite(number) for number in numbers)
            and 0 <= fix["confidence"] <= 1 and bool(fix.get("grids"))
            and len({satellite["id"] for satellite in fix.get("satellites", [])}) >= 4
            and all(0 <= satellite["code_phase_chips"] < CODE_CHIPS.get(satellite["id"][:1], 0)
                    for satellite in fix["satellites"]))


def check_line(run: Run, device: str, line: Json, verdict: Verdict) -> None:
    """What holds for a line by itself, whichever client read it."""
    case = device, line["epoch"]
    verdict.hold("names_its_device", line["device"] == device, *case)
    instant = GPS_START + timedelta(seconds=line["epoch"] + 1 - GPS_MINUS_UTC_S)
    verdict.hold("utc_is_the_epochs_end", line.get("utc") == f"{instant.isoformat()}Z", *case)
    if line["status"] != "fix":
        allowed = FIELDS_WITHOUT_FIX | ({"estimate"} if line["status"] == "no_fix" else set())
        bare = line["status"] in ("no_fix", "missed") and line.keys() <= allowed
        verdict.hold("no_position_without_fix", bare and bool(line.get("reason")), *case, line)
        verdict.hold("reason_code_is_listed", line.get("reason_code") in reason_codes(), *case, line)
        return
    verdict.hold("whole_fix", is_whole(line), *case)
    named = {line.get("bound_h_hypothesis"), line.get("bound_v_hypothesis")}
    verdict.hold("hypothesis_is_listed", named <= hypotheses(), *case, named)
    true = run.truth[device].get(line["epoch"])
    if true is None or not is_whole(line):
        return
    sound_h_m, sound_v_m = line["sound_bound_h_m"], line["sound_bound_v_m"]
    verdict.hold("sound_bounds_are_no_wider",
                 sound_h_m <= line["bound_h_m"] and sound_v_m <= line["bound_v_m"], *case)
    if true["covered"]:
        error_h_m, error_v_m = errors_m(line, true)
        bound_h_m, bound_v_m = line["bound_h_m"], line["bound_v_m"]
        verdict.hold("bounds", error_h_m <= bound_h_m and error_v_m <= bound_v_m, *case,
                     f"errors {error_h_m:.1f}, {error_v_m:.1f} m; bounds {bound_h_m}, {bound_v_m} m")
        if run.second(line["epoch"]) + 1 <= run.all_sound_until_s:
            verdict.hold("sound_bounds", error_h_m <= sound_h_m and error_v_m <= sound_v_m, *case,
                         f"errors {error_h_m:.1f}, {error_v_m:.1f} m; bounds {sound_h_m}, {sound_v_m} m")
    truths = [run.truth.get(sender_of(grid), {}).get(line["epoch"]) for grid in line["grids"]]
    verdict.hold("no_coasting", any(sender is None or sender["signal"] for sender in truths), *case)


def senders(fix: Json) -> int:
    return len(set(map(sender_of, fix["grids"])))


def check_confidence(run: Run, device: str, verdict: Verdict) -> None:
    """Each fix in the 5 s after half its senders are lost is less confident than the fix before."""
    lines = run.outputs[device]
    kills_s = [event["at_s"] for event in run.events("kill") if device in event["devices"]]
    for index, before in enumerate(lines):
        if before["status"] != "fix" or not is_whole(before):
            continue
        for line in lines[index + 1:index + 1 + CONFIDENCE_HOLD_S]:
            if line["status"] == "no_fix":
                continue
            # A new process has lost nothing, and a missed epoch may hide a fix with more grids.
            restarted = any(run.second(before["epoch"]) <= at_s <= run.arrival_s(line) for at_s in kills_s)
            if restarted or not is_whole(line) or 2 * senders(line) > senders(before):
                break
            was, now = before["confidence"], line["confidence"]
            verdict.hold("confidence_falls", now < was or now == 0, device, line["epoch"],
                         f"{senders(before)} devices' grids at {was}, then {senders(line)} at {now}")


def check_link_load(run: Run, verdict: Verdict) -> None:
    budgets = [run.manifest["kbit_s"], *(event.get("kbit_s", 0) for event in run.events("link"))]
    worst_kbit_s = 0.0
    for device, truth in run.truth.items():
        for first in truth:
            window = [truth[epoch]["link_bytes"] for epoch in range(first, first + 5) if epoch in truth]
            kbit_s = sum(window) * 8 / 5 / 1000
            worst_kbit_s = max(worst_kbit_s, kbit_s)
            verdict.hold("link_load", kbit_s <= max(budgets), device, first, f"{kbit_s:.0f} kbit/s")
    verdict.figures["worst link load"] = f"{worst_kbit_s:.0f} kbit/s"


def add_figures(run: Run, verdict: Verdict) -> None:
    statuses = Counter(line["status"] for lines in run.outputs.values() for line in lines)
    verdict.figures["devices"] = str(len(run.outputs))
    verdict.figures["lines"] = ", ".join(f"{count:,} {status}" for status, count in sorted(statuses.items()))
    used = Counter(satellite["id"][0] for lines in run.outputs.values() for fix in fixes(lines)
                   for satellite in fix.get("satellites", []))
    verdict.figures["satellites used"] = ", ".join(f"{used[name]:,} {name}" for name in sorted(used))
    shares: dict[bool, list[float]] = {True: [], False: []}
    for device, lines in run.outputs.items():
        for fix in filter(is_whole, fixes(lines)):
            if true := run.truth[device].get(fix["epoch"]):
                error_h_m, error_v_m = errors_m(fix, true)
                share = max(error_h_m / fix["bound_h_m"], error_v_m / fix["bound_v_m"])
                shares[true["covered"]].append(share)
    verdict.figures["worst error over bound"] = f"{max(shares[True], default=0):.2f}"
    wrong = sum(share > 1 for share in shares[False])
    verdict.figures["outside the envelope"] = f"{len(shares[False]):,} fixes, {wrong} out of bounds"


def check_outputs(run: Run, verdict: Verdict) -> None:
    add_figures(run, verdict)
    for device, lines in run.outputs.items():
        check_sequence(run, device, verdict)
        check_confidence(run, device, verdict)
        for line in lines:
            check_line(run, device, line, verdict)
    check_link_load(run, verdict)

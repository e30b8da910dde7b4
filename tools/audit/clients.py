"""Promises to the audit's own clients, timed by its own clock. witness.py makes the records."""
import json
import statistics
from collections import defaultdict
from itertools import pairwise

from .faults import check_not_held_up
from .gpsd import check_gpsd
from .nmea import check_nmea, reports_of
from .outputs import check_line
from .provenance import check_grids_of_fix
from .records import DEADLINE_S, Json, Run, fixes
from .verdict import Verdict

# `canopy watch` tests the deadline before it writes the line, and may lose the CPU in between.
WRITE_ALLOWANCE_S = 0.25
MOST_BACKLOG = 2  # epochs


def without_times(line: Json) -> Json:
    times = "latency_ms", "due_monotonic_ns", "due_boottime_ns", "due_doubt_ns"
    return {name: value for name, value in line.items() if name not in times}


def check_sockets(run: Run, seen: Json, logged: dict[str, Json], verdict: Verdict) -> None:
    recorded = {(device, line["epoch"]): line for device, lines in run.outputs.items() for line in lines}
    answered = defaultdict(list)
    lags_ms, least_lags_ms = [], []
    for client in (client for client in seen["clients"] if client["kind"] == "socket"):
        device = client["device"]
        lines = [(read_s, json.loads(text)) for read_s, text in client["lines"]]
        for (_, before), (_, line) in pairwise(lines):
            verdict.hold("wire_order", line["epoch"] > before["epoch"], device, line["epoch"])
        for (read_s, line), held_s in zip(lines, client["held_s"]):
            epoch, kept = line["epoch"], recorded.get((device, line["epoch"]))
            check_line(run, device, line, verdict)
            if line["status"] == "missed":
                continue
            answered[device].append(epoch)
            over_s = (line["due_monotonic_ns"] - seen["start_ns"]) * 1e-9 - run.second(epoch) - DEADLINE_S
            verdict.hold("wire_deadline_is_true", over_s <= 0, device, epoch, f"{over_s * 1e3:.3f} ms late")
            if kept and kept["status"] != "missed":
                verdict.hold("clients_agree", without_times(kept) == without_times(line), device, epoch)
                lags_ms.append((read_s - run.arrival_s(kept)) * 1e3)
                least_lags_ms.append(lags_ms[-1] - held_s * 1e3)
            elif line["status"] == "fix" and epoch in run.truth[device]:
                # A starved runner ends a daemon late, but stops its records when the device leaves.
                check_grids_of_fix(run, line, read_s, logged, verdict)
    for device, epochs in answered.items():
        verdict.hold("wire_answers_an_epoch_once", all(a < b for a, b in pairwise(epochs)), device)
    if lags_ms:
        least_ms, most_ms = statistics.median(least_lags_ms), statistics.median(lags_ms)
        lag = f"{least_ms:.1f} to {most_ms:.1f} ms"
        verdict.figures["own clock less the recorder's"] = f"{lag} (median)"
        verdict.hold("latency_is_true", least_ms <= 10 and most_ms >= -10, lag)


def check_watcher(run: Run, client: Json, verdict: Verdict) -> None:
    lines = [(read_s, json.loads(text)) for read_s, text in client["lines"]]
    for (_, before), (read_s, line) in pairwise(lines):
        case = client["device"], line["epoch"]
        check_line(run, client["device"], line, verdict)
        verdict.hold("watch_has_every_epoch", line["epoch"] == before["epoch"] + 1, *case)
        if line["status"] == "fix":
            late_s = read_s - run.second(line["epoch"]) - DEADLINE_S
            verdict.hold("watch_is_never_stale", late_s <= WRITE_ALLOWANCE_S, *case, f"{late_s:.3f} s late")


def check_backlog(run: Run, client: Json, verdict: Verdict) -> None:
    """A reader that stalls is dropped before old fixes pile up for it."""
    if client["kind"] == "deaf":
        count = sum(json.loads(text)["status"] == "fix" for _, text in client["lines"])
    else:
        count = sum(report.place is not None for report in reports_of(run, client))
    verdict.hold("stalled_reader_is_dropped", count <= MOST_BACKLOG, client["kind"], client["device"], count)


def check_clients(run: Run, seen: Json, logged: dict[str, Json], verdict: Verdict) -> None:
    check_sockets(run, seen, logged, verdict)
    wire = [json.loads(text) for client in seen["clients"] if client["kind"] == "socket"
            for _, text in client["lines"]]
    fixes_sent = {(fix["device"], fix["epoch"]): fix for fix in fixes(wire)}
    for client in seen["clients"]:
        if client["kind"] == "watch":
            check_watcher(run, client, verdict)
        elif client["kind"] == "nmea":
            check_nmea(run, client, fixes_sent, verdict)
        elif client["kind"] == "gpsd":
            check_gpsd(run, client, fixes_sent, verdict)
        elif client["kind"].startswith("deaf"):
            check_backlog(run, client, verdict)
    deaf = [client for client in seen["clients"] if client["kind"] == "deaf"]
    check_not_held_up(run, "deaf_client_holds_nothing_up", {client["device"] for client in deaf},
                      (0, run.manifest["duration_s"]), verdict)
    dropped = sum(client["dropped"] for client in deaf)
    verdict.figures["clients that never read"] = f"{len(deaf)}, {dropped} dropped by a live daemon"
    for twin in seen["twins"]:
        verdict.hold("one_daemon_a_folder", twin["exit_code"] == 2, twin)

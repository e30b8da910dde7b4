"""Promises about `canopy status`. asker.py makes the records."""
from .documents import status_names
from .faults import SETTLE_S
from .records import DEADLINE_S, Json, Run
from .verdict import Verdict

GOOD_BOUND_M = 75
ROUNDING_M = 0.011
NO_DAEMON = 2


def is_within(answer: Json, event: Json, after_s: float) -> bool:
    return bool(answer["device"] in event["devices"] and event["at_s"] + after_s <= answer["asked_s"]
                and answer["answered_s"] <= event["at_s"] + event["for_s"])


def public_bound_m(bound_m: float) -> float:
    """The status rounds a strict bound of over 1 km up to 2, 5, 10 or 20 km and so on."""
    steps_m = (step * 10.0**power for power in range(3, 12) for step in (2, 5, 10))
    return next(step_m for step_m in steps_m if bound_m <= step_m) if bound_m > 1000 else bound_m


def check_content(run: Run, answer: Json, line: Json | None, verdict: Verdict) -> None:
    """`line` is what a client got for the epoch that the status names."""
    status, case = answer["status"], (answer["device"], f"at {answer['asked_s']:.2f} s")
    verdict.hold("status_has_no_position",
                 not any(name.endswith(("_deg", "height_m")) for name in status), *case)
    for field, names in (("problems", status["problems"]), ("anchors", [status["anchors"]]),
                         ("bound_cause", [status.get("bound_cause", "narrow")])):
        verdict.hold("status_names_are_listed", set(names) <= status_names(field), *case, field, names)
    is_narrow = status.get("bound_h_meters", GOOD_BOUND_M + 1) <= GOOD_BOUND_M + ROUNDING_M
    verdict.hold("status_says_why",
                 is_narrow if status["has_good_fix"] else bool(status["why_not_good"]), *case)
    if any(event.get("full") and is_within(answer, event, 2 * SETTLE_S) for event in run.events("disk")):
        if status["has_fix"] and answer["device"] not in run.guests:
            verdict.hold("status_tells_of_a_full_disk", "log_failing" in status["problems"], *case)
    if not status["has_fix"]:
        return
    verdict.hold("status_is_never_stale",
                 answer["asked_s"] <= run.second(status["epoch"] + 1) + DEADLINE_S, *case)
    if line and line["status"] != "missed":
        same = (abs(status["bound_h_meters"] - public_bound_m(line.get("bound_h_m", -1))) <= ROUNDING_M
                and abs(status["sound_bound_h_meters"] - line.get("sound_bound_h_m", -1)) <= ROUNDING_M)
        verdict.hold("status_agrees", same, *case)


def check_statuses(run: Run, answers: list[Json], verdict: Verdict) -> None:
    lines = {(device, line["epoch"]): line for device, lines in run.outputs.items() for line in lines}
    for answer in answers:
        device, status = answer["device"], answer["status"]
        case = device, f"at {answer['asked_s']:.2f} s", "exit code", answer["exit_code"]
        expected = 1 - status["has_fix"] if status else NO_DAEMON
        if any(is_within(answer, event, SETTLE_S) for event in run.events("kill", "pause")):
            expected = NO_DAEMON
        verdict.hold("status_exit_code", answer["exit_code"] == expected, *case)
        epoch = int(run.manifest["start_epoch"] + answer["asked_s"])
        if all(lines.get((device, near), {}).get("status") == "fix" for near in range(epoch - 2, epoch + 2)):
            verdict.hold("status_answers", bool(status), *case)
        if status:
            check_content(run, answer, lines.get((device, status.get("epoch"))), verdict)

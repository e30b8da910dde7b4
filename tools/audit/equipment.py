"""Promises about an operator's bulletins, all-clear, anchors, guests and revocations."""
import re
import statistics
from collections import defaultdict
from datetime import datetime

from .records import Json, Run, fixes, gps_second, sender_of
from .verdict import Verdict

SPREAD_S = 20  # the manual's longest, on 100 kbit/s or more
SPREAD_SHARE = 0.9
ALL_CLEAR_LIFE_S = 30
ANCHORS_LIFE_S = 4
KEYS_READ_S = 2
CROWD = 10
ANCHORED_BOUND_M = 75  # the manual says about 60


def read_bulletins(run: Run) -> dict[int, int]:
    """Each bulletin's expiry by its issue, in GPS seconds, as `canopy bulletin sign` printed them."""
    printed = (run.folder / "runner" / "operator" / "messages.log").read_text()
    return {gps_second(datetime.fromisoformat(issue)): gps_second(datetime.fromisoformat(expiry))
            for issue, expiry in re.findall(r"signed by id \d+ at (\S+), until (\S+)", printed)}


def rests_on_anchors(fix: Json) -> bool:
    return "anchors" in (fix["bound_h_hypothesis"], fix["bound_v_hypothesis"])


def check_bulletins(run: Run, bulletins: dict[int, int], answers: list[Json], verdict: Verdict) -> None:
    newest: dict[str, int] = defaultdict(int)
    reached = defaultdict(list)
    for answer in answers:
        device, issued = answer["device"], answer["status"]["bulletin_issued"]
        if issued:
            verdict.hold("bulletin_is_the_operators", issued in bulletins, device, issued)
            verdict.hold("bulletin_never_goes_back",
                         issued >= newest[device], device, "at", answer["asked_s"])
            newest[device] = max(newest[device], issued)
        due = max((issue for issue in bulletins if run.second(issue) + SPREAD_S <= answer["asked_s"]),
                  default=0)
        if due and answer["answered_s"] < run.second(bulletins[due]) and answer["status"]["peers"] >= CROWD:
            reached[due].append(issued >= due)
    for issue, holders in reached.items():
        share = statistics.mean(holders)
        verdict.hold("bulletin_spreads", share >= SPREAD_SHARE, f"that of {run.second(issue)} s: {share:.0%}")
    for fix in run.all_fixes():
        expired_s = fix["epoch"] - max(bulletins.values(), default=fix["epoch"] + 1)
        if expired_s >= 0:
            in_use = "floor" in fix or (expired_s >= ANCHORS_LIFE_S and rests_on_anchors(fix))
            verdict.hold("bulletin_expires", not in_use, fix["device"], fix["epoch"])


def check_all_clear(run: Run, answers: list[Json], verdict: Verdict) -> None:
    settings = run.manifest["scenario"]["bulletin"]
    if not settings["all_clear"]:
        return
    verdict.hold("all_clear_is_used", any(answer["status"]["all_clear"] for answer in answers))
    for status in (answer["status"] for answer in answers if answer["status"]["has_fix"]):
        if run.second(status["epoch"]) >= settings["until_s"] + ALL_CLEAR_LIFE_S:
            verdict.hold("all_clear_ends", not status["all_clear"], status["device"], status["epoch"])


def check_anchors(run: Run, answers: list[Json], verdict: Verdict) -> None:
    for event in (event for event in run.events("dead_anchor")
                  if event["share"] == 1 and not event.get("venue")):
        for device in run.outputs:
            lines = run.lines_within(device, event["at_s"] + ANCHORS_LIFE_S, event["at_s"] + event["for_s"])
            for fix in fixes(lines):
                verdict.hold("dead_anchors_hold_no_bound", not rests_on_anchors(fix), device, fix["epoch"])
    bounds_m = [status["bound_h_meters"] for status in (answer["status"] for answer in answers)
                if status["has_fix"] and status["anchors_answering"] >= 6
                and status["neighbours"] < CROWD / 2]
    if bounds_m and any(venue["radius_m"] <= 50 for venue in run.manifest["scenario"]["venue"]):
        median_m = statistics.median(bounds_m)
        verdict.figures["small groups with anchors"] = f"{median_m:.0f} m (median of {len(bounds_m)} bounds)"
        verdict.hold("anchors_hold_a_small_group", median_m <= ANCHORED_BOUND_M, f"{median_m:.0f} m")


def check_members(run: Run, revocations: list[Json], verdict: Verdict) -> None:
    for fix in run.all_fixes():
        device, senders = fix["device"], set(map(sender_of, fix["grids"]))
        if run.guests:
            verdict.hold("no_fix_rests_on_a_guest", not senders & run.guests, device, fix["epoch"])
        if device in run.guests:
            verdict.hold("guest_has_no_velocity",
                         not any("velocity" in name for name in fix), device, fix["epoch"])
        for revocation in revocations:
            if run.second(fix["epoch"]) >= revocation["at_s"] + KEYS_READ_S:
                heard = (senders - {device}) & set(revocation["devices"])
                verdict.hold("revoked_is_unheard", not heard, device, fix["epoch"], heard)


def check_equipment(run: Run, seen: Json, bulletins: dict[int, int], verdict: Verdict) -> None:
    answers = [answer for answer in seen["statuses"] if answer["status"]]
    check_bulletins(run, bulletins, answers, verdict)
    check_all_clear(run, answers, verdict)
    check_anchors(run, answers, verdict)
    check_members(run, seen["revoked"], verdict)

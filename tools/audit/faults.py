"""That each fault struck, that it cost no more than it should, and that the devices came back."""
from .records import Json, Run, fixes, sender_of
from .verdict import Verdict

# The runner acts late on a busy machine, and datagrams are in flight when a link is cut.
SETTLE_S = 2
LAST_S = 8
LEAST_SHARE = 0.9


def settled_lines(run: Run, device: str, fault: Json) -> list[Json]:
    return run.lines_within(device, fault["at_s"] + SETTLE_S, fault["at_s"] + fault["for_s"])


def check_silence(run: Run, stops: list[Json], verdict: Verdict) -> None:
    for stop in stops:
        for device in stop["devices"]:
            for line in settled_lines(run, device, stop):
                verdict.hold("missed_while_down", line["status"] == "missed", device, line["epoch"])


def check_cuts(run: Run, verdict: Verdict) -> None:
    for event in run.events("isolate", "partition"):
        drawn = set(event["devices"])
        for device in run.outputs:
            if event["kind"] == "isolate":
                unheard = run.outputs.keys() - {device} if device in drawn else drawn
            elif device in drawn:
                unheard = set() if event.get("one_way") else run.outputs.keys() - drawn
            else:
                unheard = drawn
            for fix in fixes(settled_lines(run, device, event)):
                crossed = unheard & {sender_of(grid) for grid in fix.get("grids", [])}
                verdict.hold("falls_back_when_cut", not crossed, device, fix["epoch"], "used", crossed)


def running(run: Run, device: str, lines: list[Json]) -> list[Json]:
    return [line for line in lines if run.truth[device].get(line["epoch"], {}).get("running")]


def check_not_held_up(run: Run, promise: str, devices: set[str], span_s: tuple[float, float],
                      verdict: Verdict) -> None:
    """These devices meet their deadlines about as often as the others in their venues do."""
    venue_of = {device: true["venue"] for device, truth in run.truth.items() for true in truth.values()}
    venues = {venue_of.get(device) for device in devices}
    others = {device for device, venue in venue_of.items() if venue in venues} - devices
    shares = []
    for group in (devices, others):
        lines = [line for device in group for line in running(run, device, run.lines_within(device, *span_s))]
        if not lines:
            return
        shares.append(sum(line["status"] != "missed" for line in lines) / len(lines))
    verdict.hold(promise, shares[0] >= shares[1] - 0.2, f"answered {shares[0]:.0%}, others {shares[1]:.0%}")


def check_recovery(run: Run, dead: set[str], verdict: Verdict) -> None:
    """Every venue fixes again in the run's last seconds, which the scenario must leave calm."""
    end_s = run.manifest["duration_s"]
    venues: dict[str, list[bool]] = {}
    for device in run.outputs.keys() - dead:
        for line in running(run, device, run.lines_within(device, end_s - LAST_S, end_s)):
            true = run.truth[device][line["epoch"]]
            if true["age_s"] >= 10:
                venues.setdefault(true["venue"], []).append(line["status"] == "fix")
    for venue, fixed in venues.items():
        share = sum(fixed) / len(fixed)
        verdict.hold("recovers", share >= LEAST_SHARE, venue, f"has fixes in {share:.0%}")


def check_faults(run: Run, outside: list[Json], verdict: Verdict) -> None:
    """`outside` lists the stops and kills that the scenario does not know."""
    check_silence(run, run.events("kill", "pause"), verdict)
    check_cuts(run, verdict)
    for event in run.events("disk"):
        span_s = event["at_s"], event["at_s"] + event["for_s"]
        check_not_held_up(run, "disk_holds_nothing_up", set(event["devices"]), span_s, verdict)
    for fault in outside:
        check_silence(run, [ended_by_restart(run, fault, device) for device in fault["devices"]], verdict)
    killed = {device for fault in outside if fault["kind"] == "kill" for device in fault["devices"]}
    check_recovery(run, killed, verdict)
    crashes = run.manifest.get("machine", {}).get("crashes", 0)
    verdict.hold("no_crash", run.manifest["complete"] and crashes <= len(killed),
                 crashes, "daemons ended,", len(killed), "were killed; complete:", run.manifest["complete"])


def ended_by_restart(run: Run, fault: Json, device: str) -> Json:
    """A scenario's kill or pause ends by starting or resuming the device, whatever else had stopped it."""
    ends_s = [event["at_s"] + event["for_s"] for event in run.events("kill", "pause")
              if device in event["devices"]]
    lasts_s = [end_s - fault["at_s"] for end_s in ends_s if end_s > fault["at_s"] - SETTLE_S]
    return fault | {"devices": [device], "for_s": min([fault["for_s"], *lasts_s])}

"""Promises to the clients of a gpsd that a daemon feeds."""
import json
import math
from datetime import datetime
from itertools import pairwise

from .geodesy import errors_m
from .nmea import SAME_PLACE_M
from .records import DEADLINE_S, Json, Run, gps_second
from .verdict import Verdict

RELAY_ALLOWANCE_S = 0.25  # gpsd may wait for the CPU
ROUNDING_M = 0.1


def check_gpsd(run: Run, client: Json, fixes_sent: dict[tuple[str, int], Json], verdict: Verdict) -> None:
    device = client["device"]
    reports = [(read_s, json.loads(text)) for read_s, text in client["lines"] if '"TPV"' in text]
    for (read_s, report), (next_s, _) in pairwise([*reports, (run.manifest["duration_s"], {})]):
        if report["mode"] < 2 or "lat" not in report:
            continue
        epoch = gps_second(datetime.fromisoformat(report["time"])) - 1
        due_s, case = run.second(epoch) + DEADLINE_S, (device, epoch)
        verdict.hold("gpsd_is_never_stale", read_s <= due_s + RELAY_ALLOWANCE_S, *case, read_s)
        verdict.hold("gpsd_loses_a_dead_fix", next_s <= due_s + 1 + RELAY_ALLOWANCE_S, *case, "until", next_s)
        place = {"lat_deg": report["lat"], "lon_deg": report["lon"],
                 "height_m": report.get("altHAE", math.inf)}
        if fix := fixes_sent.get(case):
            verdict.hold("gpsd_agrees", max(errors_m(place, fix)) <= SAME_PLACE_M, *case, report)
            bounds_m = {name: fix["bound_h_m"] for name in ("eph", "epx", "epy")} | {"epv": fix["bound_v_m"]}
            stated = all(report.get(name, 0) >= bound_m - ROUNDING_M for name, bound_m in bounds_m.items())
            verdict.hold("gpsd_states_the_bounds", stated, *case, bounds_m, report)

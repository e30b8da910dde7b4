"""Promises to readers of NMEA, which carries no deadline and so relies on its port."""
import math
from dataclasses import dataclass
from functools import reduce
from itertools import pairwise
from operator import xor

from .geodesy import errors_m
from .records import DEADLINE_S, GPS_MINUS_UTC_S, Json, Run
from .verdict import Verdict

DAY_S = 86400
WIDEST_M = 1708
SAME_PLACE_M = 0.25  # NMEA has fewer digits than JSON
# The port tests the deadline before it writes, and may lose the CPU in between.
WRITE_ALLOWANCE_S = 0.05
# Until the device names an epoch, the port sends invalid sentences that count from the start of GPS time.
UNDATED_RMC = ",V,,,,,,,060180,"


@dataclass
class Report:
    """One GGA sentence."""
    read_s: float
    epoch: int
    place: Json | None


def checksum_holds(sentence: str) -> bool:
    body, _, checksum = sentence.strip().removeprefix("$").partition("*")
    return checksum == f"{reduce(xor, body.encode(), 0):02X}"


def degrees(text: str, hemisphere: str) -> float:
    whole, minutes = divmod(float(text), 100)
    return (whole + minutes / 60) * (-1 if hemisphere in "SW" else 1)


def reports_of(run: Run, client: Json) -> list[Report]:
    reports = []
    for (read_s, sentence), (_, following) in pairwise([*client["lines"], (0, "")]):
        fields = sentence.split(",")
        if not fields[0].endswith("GGA") or (fields[6] == "0" and UNDATED_RMC in following):
            continue
        utc_s = int(fields[1][:2]) * 3600 + int(fields[1][2:4]) * 60 + round(float(fields[1][4:]))
        # The sentence has no date, so take the day that puts it nearest to the run.
        ahead_s = utc_s + GPS_MINUS_UTC_S - 1 - int(run.manifest["start_epoch"])
        epoch = int(run.manifest["start_epoch"]) + (ahead_s + DAY_S // 2) % DAY_S - DAY_S // 2
        place = None if fields[6] == "0" else {
            "lat_deg": degrees(*fields[2:4]), "lon_deg": degrees(*fields[4:6]),
            "height_msl_m": float(fields[9]), "height_m": float(fields[9]) + float(fields[11])}
        reports.append(Report(read_s, epoch, place))
    return reports


def check_nmea(run: Run, client: Json, fixes_sent: dict[tuple[str, int], Json], verdict: Verdict) -> None:
    """`fixes_sent` holds each fix that any reader of JSON got, by device and epoch."""
    device, reports = client["device"], reports_of(run, client)
    for _, sentence in client["lines"]:
        verdict.hold("nmea_checksum", checksum_holds(sentence), device, sentence)
    for before, report in pairwise(reports):
        verdict.hold("nmea_order", report.epoch > before.epoch, device, before.epoch, "then", report.epoch)
    for report in reports:
        if report.place is None:
            continue
        late_s = report.read_s - run.second(report.epoch) - DEADLINE_S
        verdict.hold("nmea_is_never_stale", -DEADLINE_S <= late_s <= WRITE_ALLOWANCE_S,
                     device, report.epoch, f"{late_s:.3f} s late")
        if fix := fixes_sent.get((device, report.epoch)):
            # Without the geoid's file, a fix has no height above sea level, and NMEA gives the ellipsoidal.
            sea_level_m = fix.get("height_msl_m", fix["height_m"])
            apart_m = max(*errors_m(report.place, fix), abs(report.place["height_msl_m"] - sea_level_m))
            verdict.hold("nmea_agrees", apart_m <= SAME_PLACE_M, device, report.epoch, f"{apart_m:.2f} m")
            both_m = math.hypot(fix["bound_h_m"], fix["bound_v_m"])
            verdict.hold("nmea_drops_a_wide_fix", both_m < WIDEST_M + 1, device, report.epoch, both_m)
    check_pauses(run, client, verdict)


def check_pauses(run: Run, client: Json, verdict: Verdict) -> None:
    """An undated sentence takes a fix back too, as after a restart."""
    device = client["device"]
    reports = [(read_s, sentence.split(",")[6] != "0") for read_s, sentence in client["lines"]
               if sentence.split(",")[0].endswith("GGA")]
    for pause in run.events("pause"):
        from_s, to_s = pause["at_s"], pause["at_s"] + pause["for_s"]
        earlier = [has_place for read_s, has_place in reports if read_s < from_s]
        # A reader that the daemon's death cut off is told so by the end of its stream.
        connected = 0 < len(earlier) < len(reports)
        if device in pause["devices"] and pause["for_s"] >= 3 and connected and earlier[-1]:
            told = any(not has_place and from_s <= read_s < to_s for read_s, has_place in reports)
            verdict.hold("nmea_tells_of_a_pause", told, device, "at", from_s, "s")

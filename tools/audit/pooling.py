"""That devices with no list find each other, and then measure the signal and give good fixes."""
import statistics
from collections import Counter, defaultdict

from .equipment import CROWD
from .faults import LAST_S, LEAST_SHARE
from .geodesy import errors_m
from .outputs import CODE_CHIPS
from .records import Json, Run
from .status import GOOD_BOUND_M
from .verdict import Verdict

CHIP_M = 293.05
GOOD_ERROR_M = 15
USUAL_DOPPLER_HZ = 5


def check_measurements(run: Run, verdict: Verdict) -> None:
    code_m, doppler_hz = [], []
    for fix in run.all_fixes():
        sky = run.truth[fix["device"]].get(fix["epoch"], {}).get("satellites", [])
        by_id = {satellite["id"]: satellite for satellite in sky}
        for read in fix["satellites"]:
            if true := by_id.get(read["id"]):
                chips = abs(read["code_phase_chips"] - true["code_phase_chips"])
                code_m.append(min(chips, CODE_CHIPS[read["id"][0]] - chips) * CHIP_M)
                doppler_hz.append(abs(read["doppler_hz"] - true["doppler_hz"]))
    if code_m:
        medians = statistics.median(code_m), statistics.median(doppler_hz)
        verdict.figures["code phase and Doppler errors"] = "{:.1f} m, {:.2f} Hz (medians)".format(*medians)
        verdict.hold("signal_is_measured",
                     medians[0] <= GOOD_ERROR_M and medians[1] <= USUAL_DOPPLER_HZ, medians)


def is_good(line: Json, true: Json) -> bool:
    return bool(line["status"] == "fix" and line["bound_h_m"] <= GOOD_BOUND_M
                and errors_m(line, true)[0] <= GOOD_ERROR_M)


def check_discovery(run: Run, revoked: set[str], verdict: Verdict) -> None:
    """In the calm last seconds, a crowd's receivers and guests each pool with half of it or more."""
    end_s = run.manifest["duration_s"]
    last = [(line, true) for device in run.outputs.keys() - revoked
            for line in run.lines_within(device, end_s - LAST_S, end_s)
            if (true := run.truth[device].get(line["epoch"])) and true["running"] and true["age_s"] >= 20]
    crowds = Counter((true["venue"], true["epoch"]) for _, true in last if not true.get("guest"))
    groups = defaultdict(list)
    for line, true in last:
        if (crowd := crowds[true["venue"], true["epoch"]]) >= CROWD:
            name = f"{true['venue']}'s {'guests' if true.get('guest') else 'receivers'}"
            groups[name].append((2 * line.get("peers", 0) >= crowd, is_good(line, true)))
    for name, seconds in sorted(groups.items()):
        pooled, good = map(statistics.fmean, zip(*seconds))
        verdict.figures[f"{name} at the end"] = f"{pooled:.0%} pooled, {good:.0%} good fixes"
        verdict.hold("crowd_finds_itself", pooled >= LEAST_SHARE, name, f"{pooled:.0%}")


def check_pooling(run: Run, seen: Json, verdict: Verdict) -> None:
    check_measurements(run, verdict)
    check_discovery(run, {device for each in seen["revoked"] for device in each["devices"]}, verdict)

#!/usr/bin/env python3
"""audit_controls.py RUN...

Shows that each check of hand-started daemons can fail. It doctors the records of the audit's `field-*` runs
in memory, and exits with 1 unless each check then has a new breach in some run.
"""
import json
import sys
from pathlib import Path

from audit.equipment import check_equipment, read_bulletins
from audit.gpsd import check_gpsd
from audit.live import SEEN
from audit.pooling import check_pooling
from audit.records import Json, Run, read_run
from audit.status import check_statuses
from audit.verdict import Verdict

CANOPY = Path(__file__).resolve().parents[1] / "build" / "bin" / "canopy"


def judge(run: Run, seen: Json) -> Verdict:
    verdict, sent = Verdict(), {(fix["device"], fix["epoch"]): fix for fix in run.all_fixes()}
    for client in (client for client in seen["clients"] if client["kind"] == "gpsd"):
        check_gpsd(run, client, sent, verdict)
    check_statuses(run, seen["statuses"], verdict)
    check_equipment(run, seen, read_bulletins(run), verdict)
    check_pooling(run, seen, verdict)
    return verdict


def doctor(run: Run, seen: Json, all_clear: int) -> None:
    barred = [*run.guests, *(device for revocation in seen["revoked"] for device in revocation["devices"])]
    for fix in run.all_fixes():
        fix.update(height_m=999, bound_h_m=9999, peers=1, floor="0", bound_h_hypothesis="anchors",
                   velocity_en_m_s=[0, 0], grids=[f"{device}/{fix['epoch']}/a" for device in barred])
        for satellite in fix["satellites"]:
            satellite["doppler_hz"] += 10
    for client in seen["clients"]:
        client["lines"] = [(read_s + 1, text) for read_s, text in client["lines"]]
    for answer in (answer for answer in seen["statuses"] if answer["status"]):
        status, answer["exit_code"] = answer["status"], 3
        status.update(lat_deg=0, problems=["tired"], has_good_fix=1, bound_h_meters=500, all_clear=all_clear,
                      bulletin_issued=10**6 - round(answer["asked_s"]), epoch=status.get("epoch", 0) - 3)
    for answer in seen["statuses"][::10]:
        answer["status"] = {}


def main() -> int:
    checks: set[str] = set()
    failed: set[str] = set()
    for folder in map(Path, sys.argv[1:]):
        run, seen = read_run(CANOPY, folder), json.loads((folder / SEEN).read_text())
        honest = judge(run, seen)
        checks |= honest.cases.keys()
        for all_clear in 0, 1:
            doctor(run, seen, all_clear)
            broken = judge(run, seen).broken
            failed |= {name for name in broken if set(broken[name]) - set(honest.broken[name])}
    print(f"{len(checks & failed)} of {len(checks)} checks can fail. Not shown: {sorted(checks - failed)}")
    return 0 if checks and checks <= failed else 1


if __name__ == "__main__":
    sys.exit(main())

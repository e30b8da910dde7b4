"""The audit passes an honest run, and names the promise when a record of it is doctored."""
import copy
import json
import math
import re
import selectors
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from functools import reduce
from operator import xor
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))
import audit_promises  # noqa: E402
from audit import claims, clients, faults, geodesy, outputs, provenance, records, witness  # noqa: E402
from audit import nmea  # noqa: E402
from audit.documents import status_names  # noqa: E402
from audit.status import public_bound_m  # noqa: E402
from audit.verdict import Verdict  # noqa: E402

CANOPY = Path(sys.argv.pop(1))
SCENARIO = """
duration_s = 36
venue = [{ devices = 10, cn0_dbhz = [24, 28], churn_per_min = 0 }]
event = [
  { at_s = 10, for_s = 5, kind = "kill", share = 0.1, disk = "empty" },
  { at_s = 18, for_s = 6, kind = "isolate", share = 0.1 },
  { at_s = 18, for_s = 6, kind = "disk", share = 0.3, sync_ms = 50 },
]
"""


def client_of(kind, run, device):
    """What a prompt client would have read, had the run started at monotonic time zero."""
    lines = [[run.arrival_s(line), clients.without_times(line)
              | {"due_monotonic_ns": run.second(line["epoch"]) * 10**9 + 1_240_000_000}]
             for line in run.outputs[device]]
    return {"kind": kind, "device": device, "dropped": False, "lines": lines, "held_s": [0] * 100}


def gga_of(line, widest_m=1708):
    """The GGA sentence of an output, in the northern and western hemispheres."""
    minutes, seconds = divmod((line["epoch"] + 1 - 18) % 86400, 60)
    place = ",,,,0,00,,,M,"
    if line["status"] == "fix" and math.hypot(line["bound_h_m"], line["bound_v_m"]) <= widest_m:
        north, west = (int(x) * 100 + x % 1 * 60 for x in (line["lat_deg"], -line["lon_deg"]))
        altitude_m = line.get("height_msl_m", line["height_m"])
        place = f"{north:.5f},N,{west:.5f},W,1,12,1.0,{altitude_m},M,{line['height_m'] - altitude_m:.1f}"
    body = f"GNGGA,{minutes // 60:02}{minutes % 60:02}{seconds:02}.00,{place},M,,"
    return f"${body}*{reduce(xor, body.encode()):02X}\r"


class Doctored(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.scratch / "small.toml").write_text(SCENARIO)
        subprocess.run([CANOPY, "run", cls.scratch / "small.toml", "--out", cls.scratch / "run", "--audit",
                        "--virtual", "--signal", "correlator"], check=True, capture_output=True)
        cls.honest = records.read_run(CANOPY, cls.scratch / "run")
        cls.killed, cls.isolated = (event["devices"][0] for event in cls.honest.events("kill", "isolate"))
        cls.sound = min(cls.honest.outputs.keys() - {cls.killed, cls.isolated})

    def setUp(self):
        self.start_again()

    def start_again(self):
        self.records = copy.deepcopy(self.honest)
        self.lines = self.records.outputs[self.sound]
        self.fix = self.line_at(self.sound, 27)
        others = self.honest.outputs.keys() - {self.sound, self.isolated}
        self.grid = next(name for name in self.fix["grids"] if records.sender_of(name) in others)
        self.sender = self.records.traffic[records.sender_of(self.grid)]
        self.log = self.records.logs[self.sound][0]
        self.socket, self.watch, self.nmea, self.deaf = (client_of(kind, self.records, self.sound)
                                                         for kind in ("socket", "watch", "nmea", "deaf"))
        self.deaf["lines"] = self.deaf["lines"][8:10]
        self.write_nmea = gga_of
        self.twins = [{"exit_code": 2}]

    def line_at(self, device, second):
        lines = self.records.outputs[device]
        return next(line for line in lines if self.records.second(line["epoch"]) == second)

    def broken(self):
        verdict = Verdict()
        outputs.check_outputs(self.records, verdict)
        logged = provenance.check_provenance(self.records, verdict)
        claims.check_stated(self.records, verdict)
        faults.check_faults(self.records, [], verdict)
        readers = [client | {"lines": [(read_s, write(line)) for read_s, line in client["lines"]]}
                   for client, write in ((self.socket, json.dumps), (self.watch, json.dumps),
                                         (self.deaf, json.dumps), (self.nmea, self.write_nmea))]
        seen = {"start_ns": 0, "twins": self.twins, "clients": readers}
        clients.check_clients(self.records, seen, logged, verdict)
        return set(verdict.broken)

    def expect(self, *cases):
        for promise, doctor in cases:
            with self.subTest(promise):
                self.start_again()
                doctor()
                self.assertIn(promise, self.broken())

    def add_event(self, event):
        self.records.manifest["scenario"]["event"].append(event)
        self.records.manifest["events"].append(event | {"devices": [self.sound]})

    def miss(self, devices, seconds):
        for device in devices:
            for second in seconds:
                self.line_at(device, second).update(status="missed")

    def test_an_honest_run_passes(self):
        self.assertEqual(self.broken(), set())
        self.assertEqual(audit_promises.judge(CANOPY, self.honest.folder).broken, {})

    def test_geodesy_gives_the_known_lengths_of_a_degree(self):
        here = {"lat_deg": 45, "lon_deg": 179.9995, "height_m": 0}
        self.assertAlmostEqual(geodesy.errors_m(here | {"lat_deg": 45.001}, here)[0], 111.132, 2)
        self.assertAlmostEqual(geodesy.errors_m(here | {"lon_deg": -179.9995}, here)[0], 78.847, 2)
        self.assertEqual(geodesy.errors_m(here | {"height_m": -7}, here), (0, 7))

    def test_lines(self):
        def silence_everyone():
            for truth in self.records.truth.values():
                truth[self.fix["epoch"]]["signal"] = False

        self.expect(
            ("order", lambda: self.lines.insert(5, self.lines.pop(6))),
            ("one_line_an_epoch", lambda: self.lines.remove(self.fix)),
            ("one_line_an_epoch", lambda: self.lines.append(self.fix)),
            ("deadline", lambda: self.fix.update(latency_ms=250.1)),
            ("deadline", lambda: self.fix.update(latency_ms=180 - 1000)),
            ("names_its_device", lambda: self.line_at(self.killed, 12).update(device="99")),
            ("no_position_without_fix", lambda: self.fix.update(status="no_fix", reason="none")),
            ("reason_code_is_listed", lambda: self.line_at(self.killed, 12).update(reason_code="tired")),
            ("hypothesis_is_listed", lambda: self.fix.update(bound_v_hypothesis="")),
            ("whole_fix", lambda: self.fix.update(confidence=-0.1)),
            ("whole_fix", lambda: self.fix["satellites"][-1].update(code_phase_chips=10230)),
            ("bounds", lambda: self.fix.update(lat_deg=self.fix["lat_deg"] + self.fix["bound_h_m"] / 5e4)),
            ("bounds", lambda: self.fix.update(height_m=self.fix["height_m"] - 2 * self.fix["bound_v_m"])),
            ("whole_fix", lambda: self.fix.pop("radius95_m")),
            ("sound_bounds", lambda: self.fix.update(sound_bound_h_m=0.001)),
            ("sound_bounds_are_no_wider", lambda: self.fix.update(sound_bound_v_m=1e5)),
            ("utc_is_the_epochs_end", lambda: self.fix.update(utc=self.line_at(self.sound, 26)["utc"])),
            ("no_coasting", silence_everyone),
            ("confidence_falls", lambda: self.line_at(self.isolated, 20).update(confidence=1)),
            ("link_load", lambda: self.records.truth[self.sound][self.fix["epoch"]].update(link_bytes=2e5)),
        )

    def test_grids(self):
        def lose_logs():
            self.records.logs[records.sender_of(self.grid)] = []

        def restart_at_the_last_epoch():
            synced = self.records.traffic[self.killed].synced
            last = max(name for name in synced if synced[name][0][0] < 10)
            synced[last[:-1] + chr(ord(last[-1]) + 1)] = [(15.5, "0")]

        def the_same_where_the_segments_show_no_restart():
            restart_at_the_last_epoch()
            self.records.writers.update(dict.fromkeys(self.records.traffic[self.killed].synced, "one"))

        def sync_a_part_after_its_sum_has_left():
            self.sender.sent[self.grid[:-1] + "b"] = self.sender.sent.pop(self.grid)
            self.sender.synced[self.grid[:-1] + "b"] = self.sender.synced.pop(self.grid)
            self.sender.synced[self.grid] = [(28.5, "")]

        self.expect(
            ("sum_names_its_parts", lambda: self.fix["grids"].append(self.grid[:-1] + "c")),
            ("synced_before_sent", sync_a_part_after_its_sum_has_left),
            ("fix_states_its_claims", lambda: self.fix["grids"].remove(self.grid)),
            ("fix_states_its_claims", lambda: setattr(self.records, "folder", self.scratch)),
            ("grid_counted_once", lambda: self.fix["grids"].append(self.grid)),
            ("peers_match_grids", lambda: self.fix["grids"].remove(self.grid)),
            ("grid_of_that_epoch", lambda: self.fix.update(grids=self.line_at(self.sound, 8)["grids"])),
            ("grid_within_its_window", lambda: self.log[3].update(span_ms=[0, 1020])),
            ("parts_disjoint", lambda: self.log.append(self.log[3] | {"grid": self.log[3]["grid"] + "b"})),
            ("used_is_logged", lose_logs),
            ("synced_is_kept", lambda: self.log.pop(3)),
            ("sent_is_logged", lambda: self.sender.sent[self.grid].append((8.9, "0" * 16))),
            ("synced_before_sent", lambda: self.sender.sent[self.grid].append((8.5, ""))),
            ("synced_in_its_epoch", lambda: self.sender.synced[self.grid].insert(0, (7.9, ""))),
            ("named_after_it_began", lambda: self.sender.synced[self.grid].insert(0, (26.9, ""))),
            ("delivered_before_used", lambda: self.records.traffic[self.sound].delivered.pop(self.grid)),
            ("no_epoch_reuse", lambda: self.log.append(self.log[3])),
            ("no_epoch_reuse", lambda: self.records.logs[self.sound].append([self.log[3] | {"hash": "0"}])),
            ("restart_at_a_new_epoch", restart_at_the_last_epoch),
            ("restart_at_a_new_epoch", the_same_where_the_segments_show_no_restart),
        )

    def test_a_kill_that_comes_late_is_no_restart_within_an_epoch(self):
        for events in (self.records.manifest["scenario"]["event"], self.records.manifest["events"]):
            events[0].update(at_s=8.9, for_s=0.02)
        verdict = Verdict()
        provenance.check_restarts(self.records, verdict)
        self.assertEqual((verdict.cases["restart_at_a_new_epoch"], verdict.broken), (1, {}))

    def test_faults(self):
        self.expect(
            ("missed_while_down", lambda: self.line_at(self.killed, 13).update(status="no_fix")),
            ("falls_back_when_cut", lambda: self.line_at(self.isolated, 21)["grids"].append(self.grid)),
            ("disk_holds_nothing_up", lambda: self.miss(self.honest.events("disk")[0]["devices"], (19, 20))),
            ("recovers", lambda: self.miss(self.honest.outputs, (33, 34))),
            ("no_crash", lambda: self.records.manifest.update(machine={"crashes": 1})),
        )

    def test_a_late_kill_is_no_restart_within_one_segment(self):
        syncs = [(14.9, "a"), (15.05, "b")]
        self.records.writers.update(a="a", b="a")
        for segment, first in (("a", None), ("b", 1)):
            self.records.segments.update(a="a", b=segment)
            self.assertEqual(provenance.first_of_new_process(self.records, syncs, 15), first)

    def test_the_status_may_round_only_a_wide_bound(self):
        for bound_m, public_m in ((999, 999), (1001, 2000), (5000, 5000), (14026, 20000), (60000, 100000)):
            self.assertEqual(public_bound_m(bound_m), public_m)

    def test_a_reader_that_is_held_up_blames_no_recorder(self):
        ours, theirs = socket.socketpair()
        reader = witness.Witness(CANOPY)
        client = witness.Client("socket", mock.Mock(), ours)
        reader.clients.append(client)
        reader.selector.register(ours, selectors.EVENT_READ, client)
        reader.read(0.005)
        with theirs:
            theirs.send(b"line\n")
        time.sleep(0.04)
        reader.read(0.005)
        reader.close()
        (held_s,) = client.to_json(0)["held_s"]
        self.assertGreater(held_s, 0.03)
        self.socket["lines"] = [[read_s + 0.04, line] for read_s, line in self.socket["lines"]]
        self.socket["held_s"] = [held_s] * len(self.socket["lines"])
        self.assertEqual(self.broken(), set())

    def test_clients(self):
        def delay(client, by_s):
            client["lines"] = [[read_s + by_s, line] for read_s, line in client["lines"]]

        self.expect(
            ("wire_order", lambda: self.socket["lines"].reverse()),
            ("wire_answers_an_epoch_once", lambda: self.socket["lines"].append(self.socket["lines"][8])),
            ("wire_deadline_is_true", lambda: self.socket["lines"][8][1].update(due_monotonic_ns=10**10)),
            ("clients_agree", lambda: self.socket["lines"][8][1].update(bound_h_m=999)),
            ("latency_is_true", lambda: delay(self.socket, 0.03)),
            ("watch_has_every_epoch", lambda: self.watch["lines"].pop(8)),
            ("watch_is_never_stale", lambda: delay(self.watch, 0.5)),
            ("one_daemon_a_folder", lambda: self.twins.append({"exit_code": -9})),
        )

    def test_nmea_and_stalled_readers(self):
        def delay():
            self.nmea["lines"][20][0] += 0.2

        def garble():
            self.write_nmea = lambda line: gga_of(line).replace(",M,", ",F,", 1)

        def pause_unseen():
            self.add_event({"kind": "pause", "at_s": 20.5, "for_s": 4})

        self.expect(
            ("nmea_checksum", garble),
            ("nmea_drops_a_wide_fix", lambda: setattr(self, "write_nmea", lambda line: gga_of(line, 1e9))),
            ("nmea_order", lambda: self.nmea["lines"].reverse()),
            ("nmea_is_never_stale", delay),
            ("nmea_agrees", lambda: self.nmea["lines"][20][1].update(height_m=999)),
            ("nmea_agrees", lambda: self.nmea["lines"][20][1].update(height_msl_m=999)),
            ("nmea_tells_of_a_pause", pause_unseen),
            ("stalled_reader_is_dropped", lambda: self.deaf["lines"].append(self.socket["lines"][10])),
        )

    def test_an_undated_sentence_tells_of_a_pause_only_if_it_is_invalid_and_comes_during_it(self):
        self.add_event({"kind": "pause", "at_s": 20.5, "for_s": 4})
        fix, undated = "$GNGGA,080002.00,4736.0,N,12220.4,W,1,", "$GNGGA,000000.00,,,,,0,"
        for read_s, sentence, tells in (22, undated, True), (25, undated, False), (22, fix, False):
            verdict = Verdict()
            lines = [(20.2, fix), (read_s, sentence), (26, fix)]
            nmea.check_pauses(self.records, {"device": self.sound, "lines": lines}, verdict)
            self.assertEqual(set(verdict.broken), set() if tells else {"nmea_tells_of_a_pause"}, read_s)

    def test_wrong_time_excuses_only_what_precedes_the_first_fix(self):
        self.lines.insert(0, self.line_at(self.killed, 12) | {"device": self.sound})
        self.add_event({"kind": "bad_assist", "at_s": 0, "for_s": 36, "time_s": 12})
        self.assertEqual(self.broken(), set())
        self.fix.update(latency_ms=1200)
        self.lines.insert(20, self.lines[0])
        self.assertLessEqual({"order", "deadline"}, self.broken())

    def test_a_revocation_excuses_no_other_devices_census(self):
        folder = shutil.copytree(self.honest.folder, self.scratch / "revoked")
        stated = folder / "audit" / f"{self.sound}.claims.jsonl"
        lines = claims.read_records(stated)
        limits = next(line for line in lines if line["epoch"] == self.fix["epoch"])["claims"]["limits"]
        limits.append({"if": {}, "kind": "witnesses", "quantity": "witnesses", "most": -1})
        stated.write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        self.records.folder = folder
        others = list(self.records.outputs.keys() - {self.sound})
        for devices, at_s, excused in ([self.sound], 0, True), ([self.sound], 28, False), (others, 0, False):
            verdict = Verdict()
            claims.check_true(CANOPY, self.records, [{"devices": devices, "at_s": at_s}], verdict)
            self.assertEqual(set(verdict.broken), set() if excused else {"no_claim_is_false"})

    def test_each_field_of_the_status_has_its_own_names(self):
        names = {"problems": "nothing_found", "bound_cause": "weak_signal", "anchors": "inconsistent"}
        for field, name in names.items():
            self.assertEqual(status_names(field) & {*names.values(), "hint", "places"}, {name})

    def test_the_command_fails_on_an_altered_fix_a_false_claim_and_a_lost_archive(self):
        folder = shutil.copytree(self.honest.folder, self.scratch / "doctored")
        shutil.rmtree(folder / "archive")
        for fix in records.fixes(self.lines):
            fix["bound_h_m"] += 0.01
        text = "".join(f"{json.dumps(line)}\n" for line in self.lines)
        (folder / "outputs" / f"{self.sound}.jsonl").write_text(text)
        stated = folder / "audit" / f"{self.sound}.claims.jsonl"
        stated.write_text(re.sub(r'"horizontal_m":[0-9.]+', '"horizontal_m":0.001', stated.read_text()))
        done = subprocess.run([sys.executable, audit_promises.__file__, folder, "--canopy", CANOPY],
                              capture_output=True, text=True)
        self.assertEqual(done.returncode, 1)
        self.assertEqual(done.stdout.splitlines()[-1],
                         "BROKEN: no_claim_is_false, replay, sent_is_logged, synced_is_kept, used_is_logged")


if __name__ == "__main__":
    unittest.main()

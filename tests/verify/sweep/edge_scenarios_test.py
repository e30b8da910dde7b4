"""tools/edge_scenarios.py writes files that canopy accepts, and reports what the checker finds."""

import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

TOOLS = Path(__file__).resolve().parents[3] / "tools"
CANOPY = sys.argv.pop(1)
sys.path.insert(0, str(TOOLS))

import edge_scenarios  # noqa: E402
from edge.result import Result  # noqa: E402

# The real canopy, except that its checker reports a false claim in a run whose bounds held.
WRONG_CANOPY = f"""#!{sys.executable}
import json, subprocess, sys
done = subprocess.run([{CANOPY!r}, *sys.argv[1:]], capture_output=True)
if sys.argv[1] == "check":
    figures = json.loads(done.stdout)
    figures["claims"]["pool"] = dict(checked=5, false=3, worst_ratio=dict(value=1.5))
    figures["broken"]["claim pool"] = dict(count=3, examples=["device 1"])
    print(json.dumps(figures))
    sys.exit(1)
"""


class EdgeScenarios(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def tool(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-B", TOOLS / "edge_scenarios.py", "--out", self.folder, *arguments]
        return subprocess.run(list(map(str, command)), capture_output=True, text=True)

    def test_every_family_loads_after_many_changes(self) -> None:
        file = self.folder / "scenario.toml"
        for family in edge_scenarios.BY_NAME:
            for seed in range(6):
                draft = edge_scenarios.draw(seed, [family])[1]
                for step in range(10 * seed):
                    draft = draft.varied(step)
                file.write_text(draft.toml())
                with self.subTest(family=family, seed=seed):
                    self.assertIn("[[venue]]", edge_scenarios.call(CANOPY, "plan", file, "--print", 1))

    def test_a_seed_decides_its_whole_climb(self) -> None:
        for _ in range(2):
            self.tool("--canopy", CANOPY, "--families", "sky", "--count", 1, "--climb", 200)
        first, second = map(json.loads, (self.folder / "results.jsonl").read_text().splitlines())
        self.assertGreater(first["runs"], 1)
        self.assertEqual(first, second)

    def test_only_covered_seconds_of_a_moved_signal_count_as_moved(self) -> None:
        events = [{"kind": "liar", "at_s": 1.5, "for_s": 4, "devices": ["1"]},
                  {"kind": "fade", "at_s": 0, "for_s": 8, "devices": ["1"]}]
        run = {"start_epoch": 0, "duration_s": 8, "events": events}
        (self.folder / "run.json").write_text(json.dumps(run))
        for name in ("truth", "outputs"):
            lines = [{"epoch": n, "running": True, "covered": n != 2, "status": "fix" if n != 3 else "no_fix"}
                     for n in range(8)]
            (self.folder / name).mkdir()
            (self.folder / name / "1.jsonl").write_text("\n".join(map(json.dumps, lines)))
        result = Result(1, "jumped", "correlator")
        result.add_moved(self.folder)
        self.assertEqual((result.moved_seconds, result.moved_fixes), (2, 1))

    def test_a_broken_promise_is_kept_and_survives_a_merge(self) -> None:
        wrong = self.folder / "canopy"
        wrong.write_text(WRONG_CANOPY)
        wrong.chmod(0o755)
        run = self.tool("--canopy", wrong, "--families", "sky", "--count", 2)
        merge = self.tool("--merge", self.folder / "results.jsonl", self.folder / "results.jsonl")
        for done in (run, merge):
            self.assertEqual(done.returncode, 1)
            self.assertIn("claim pool: 2 scenarios", done.stdout)
            self.assertRegex(done.stdout, r"\npool +10 +6  1\.50")
            self.assertRegex(done.stdout, r"\ndeadline +[1-9]")
        self.assertEqual((self.folder / "failed-sky-2.toml").read_text(),
                         self.tool("--families", "sky", "--print", 2).stdout)


if __name__ == "__main__":
    unittest.main()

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

# Stands in for a canopy whose devices break a bound.
WRONG_CANOPY = """#!/bin/sh
echo '{"device_seconds": 60, "fixes": 50, "uncovered_fixes": 0, "worst_error_over_bound": {"value": 1.5},
       "broken": {"bounds": {"count": 3, "examples": ["device 1"]}}}'
exit 1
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

    def test_a_broken_promise_is_kept_and_survives_a_merge(self) -> None:
        wrong = self.folder / "canopy"
        wrong.write_text(WRONG_CANOPY)
        wrong.chmod(0o755)
        run = self.tool("--canopy", wrong, "--families", "sky", "--count", 2)
        merge = self.tool("--merge", self.folder / "results.jsonl", self.folder / "results.jsonl")
        for done in (run, merge):
            self.assertEqual(done.returncode, 1)
            self.assertIn("bounds: 2 scenarios", done.stdout)
        self.assertEqual((self.folder / "failed-sky-2.toml").read_text(),
                         self.tool("--families", "sky", "--print", 2).stdout)


if __name__ == "__main__":
    unittest.main()

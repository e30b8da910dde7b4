"""Every link in the Markdown files, and every page that the sources name, leads to a file and a heading."""
import re
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCES = ("bench", "cmake", "examples", "packaging", "scenarios", "src", "tests", "tools")


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(encoding="utf-8"), flags=re.MULTILINE | re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> list[str]:
    broken = []
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            broken.append(link)
    return broken


def files(*folders: str) -> list[Path]:
    return [path for folder in folders for path in (ROOT / folder).rglob("*")
            if path.is_file() and path.suffix != ".pyc"]


class Links(unittest.TestCase):
    def test_a_missing_file_or_heading_is_found(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            page = Path(folder) / "a.md"
            page.write_text("# A run's `log`\n```sh\n# comment\n```\n"
                            "[1](a.md#a-runs-log) [2](#comment) [3](b.md) [4](https://example.org)")
            self.assertEqual(broken_links(page), ["#comment", "b.md"])

    def test_the_documents(self) -> None:
        pages = [*ROOT.glob("*.md"), *(p for p in files("docs", "journal", *SOURCES) if p.suffix == ".md")]
        self.assertIn(ROOT / "README.md", pages)
        broken = [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in broken_links(page)]
        self.assertEqual(len(broken), 0, "\n" + "\n".join(broken))

    def test_the_pages_that_sources_name(self) -> None:
        broken = [f"{path.relative_to(ROOT)}: {name}" for path in files(*SOURCES)
                  for name in re.findall(r"\b(?:docs|journal)/[\w./-]+\.md", path.read_text("latin-1"))
                  if not (ROOT / name).exists()]
        self.assertEqual(len(broken), 0, "\n" + "\n".join(broken))


if __name__ == "__main__":
    unittest.main()

"""Writes journal/README.md from the titles of the journal's pages: `python3 scripts/journal_index.py`."""

from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"

INTRODUCTION = """\
# The journal

The journal is history. Its pages keep the class names and paths of their time, so read the older ones with
[the table of old and new names](decisions/renames.md). [The manual](../docs/README.md) says how things are now.

This index is generated from the pages' titles by `python3 scripts/journal_index.py`.
"""

FOLDERS = {
    "decisions": "The problem and how we knew of it, each option with its numbers, the choice, and our wrong guesses.",
    "measurements": "Benchmarks and checks as they were run, with the failed ones.",
    "bugs": "How each bug showed, what caused it, and how it was fixed.",
}


def index_line(page: Path) -> str:
    title = page.read_text(encoding="utf-8").splitlines()[0].removeprefix("# ")
    return f"- [{title}]({page.relative_to(JOURNAL).as_posix()})\n"


def section(folder: str) -> str:
    pages = sorted((JOURNAL / folder).glob("*.md"))
    return f"\n## {folder.title()}\n\n{FOLDERS[folder]}\n\n" + "".join(map(index_line, pages))


if __name__ == "__main__":
    (JOURNAL / "README.md").write_text(INTRODUCTION + "".join(map(section, FOLDERS)), encoding="utf-8")

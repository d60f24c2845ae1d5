"""Keeps the documents in step with the code: their links lead somewhere, and the classes that they name exist."""

import re
from functools import cache

from harness.cluster import REPOSITORY

FOLDERS = ["core", "server", "clients", "tools", "testing"]
JOURNAL = sorted(REPOSITORY.glob("journal/**/*.md"))
GUIDES = sorted([*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/**/*.md"), *REPOSITORY.glob("testing/**/README.md")])


@cache
def prose_of(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", prose_of(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors_of(target))


def words_in_the_code():
    sources = [path for folder in FOLDERS for path in (REPOSITORY / folder).rglob("*")]
    sources = [path for path in sources if path.suffix in (".java", ".py", ".proto") and "target" not in path.parts]
    return {word for path in sources for word in re.findall(r"\w+", path.read_text())}


def test_every_link_leads_to_a_file_and_a_heading():
    links = [
        (page, link) for page in GUIDES + JOURNAL for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose_of(page))
    ]
    assert links
    assert [f"{page.name}: {link}" for page, link in links if not leads_somewhere(page, link)] == []


def test_every_class_that_a_guide_names_exists():
    """The journal keeps the names of its time, and the page on files names the attributes of files."""
    guides = [page for page in GUIDES if page.name != "files.md"]
    camel_case = r"`(?:[a-z]+[/.])*((?:[A-Z][a-z0-9]+){2,})[`.#]"
    named = [(page, name) for page in guides for name in re.findall(camel_case, prose_of(page))]
    words = words_in_the_code()
    assert named
    assert [f"{page.name}: {name}" for page, name in named if name not in words] == []


def test_every_page_of_the_journal_can_be_indexed():
    """scripts/journal_index.py lists the pages of three folders, by their first lines."""
    pages = [page for page in JOURNAL if page.name != "README.md"]
    assert pages
    assert [page.name for page in pages if page.parent.name not in ("decisions", "measurements", "bugs")] == []
    assert [page.name for page in pages if not page.read_text().startswith("# ")] == []

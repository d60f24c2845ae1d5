"""With `--reuse`, answers are judged as ever. This only shows that summaries gave some of them."""

from collections.abc import Iterator

from ..history import ANSWERS, of_type, succeeded
from .violation import Violation


def violations(events: list[dict]) -> Iterator[Violation]:
    if of_type(events, "reuse"):
        missing = [what for what, count in counts(of_type(events, "command")).items() if not count]
        yield from (Violation("exercised", f"the run shows no {what}") for what in missing)


def counts(commands: list[dict]) -> dict[str, int]:
    replies = [each["reply"] for each in succeeded(commands, *ANSWERS) if each["reply"]["cells_reused"]]
    whole = sum(reply["cells_reused"] == reply["cells_scanned"] for reply in replies)
    return {"job wholly from summaries": whole, "job partly from summaries": len(replies) - whole}

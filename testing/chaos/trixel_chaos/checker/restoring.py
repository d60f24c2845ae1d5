"""Checks that a backup brought back all that it named. `answers` judges what was read afterwards."""

from collections.abc import Iterator

from ..history import of_type, succeeded
from .violation import Violation, describe


def violations(events: list[dict]) -> Iterator[Violation]:
    if not of_type(events, "restoring"):
        return
    commands = of_type(events, "command")
    for each in succeeded(commands, "recover"):
        reply = each["reply"]
        if reply["gone"] or not reply["used_backup"] or reply["version"] < each["backed_up"]:
            yield Violation("backed-up", f"{describe(each)}, from version {each['backed_up']}, got {reply}")
    yield from (Violation("exercised", f"the run shows no {what}") for what, n in counts(commands).items() if not n)


def counts(commands: list[dict]) -> dict[str, int]:
    kinds = {"restored dataset": "dataset restore", "backup": "backup", "recovery": "recover", "split by hand": "split"}
    return {what: len(succeeded(commands, kind)) for what, kind in kinds.items()}

"""Checks that nothing expires early, that nothing comes back, and that anything expired at all."""

from ..history import ANSWERS, WRITES, has_expired, of_type, succeeded, version_of
from .errors import message
from .violation import Violation, describe


def violations(events):
    commands = of_type(events, "command")
    for kept in of_type(events, "retention"):
        for command in filter(has_expired, commands):
            if problem := _wrong_refusal(command, commands, kept):
                yield Violation("kept", f"{describe(command)} {problem}: {message(command)}")
        yield from _comebacks(commands)
        for what, count in counts(commands).items():
            if not count:
                yield Violation("exercised", f"the run shows no {what}")


def counts(commands):
    refused = list(filter(has_expired, commands))
    late = [each for each in succeeded(commands, "result") if each["snapshot"] < _oldest_before(each, commands)]
    return {
        "expired snapshot": sum(each["kind"] == "run" for each in refused),
        "expired job": sum(each["kind"] == "result" for each in refused),
        "result after its snapshot expired": len(late),
        "drop": len(succeeded(commands, "dataset drop")),
    }


def _wrong_refusal(command, commands, kept):
    """Ages are the greatest that the clients' clock allows, so a slow machine cannot make a refusal look early."""
    text = str(message(command))
    if command["kind"] == "run" and "expired" in text and command["snapshot"] is not None:
        earlier = [each for each in succeeded(commands, *WRITES) if version_of(each) <= command["snapshot"] + 1]
        age = command["ended"] - max(each["began"] for each in earlier)
        return f"was refused at most {age:.1f} s after the next version" if age < kept["keep_versions"] else None
    age = command["ended"] - command.get("submitted", command["began"])
    if age < kept["keep_jobs"]:
        return f"was refused at most {age:.1f} s after its confirmation"
    return None if "expired" in text or "no job" in text else "was refused without saying that it expired"


def _comebacks(commands):
    for job in succeeded(commands, *ANSWERS):
        if job["kind"] == "run" and version_of(job) < _oldest_before(job, commands):
            yield Violation("stays-expired", f"{describe(job)} read a version that had expired before it began")


def _oldest_before(command, commands):
    """The oldest version that can be read, by what clients had been told before the command began."""
    earlier = [each for each in commands if each["ended"] < command["began"]]
    shown = [each["reply"]["oldest_version"] for each in succeeded(earlier, "retention")]
    refused = [each["snapshot"] + 1 for each in earlier if _is_expired_snapshot(each)]
    return max(shown + refused, default=0)


def _is_expired_snapshot(command):
    return has_expired(command) and command["kind"] == "run" and command["snapshot"] is not None

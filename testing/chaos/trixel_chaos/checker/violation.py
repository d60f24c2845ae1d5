from dataclasses import dataclass


@dataclass(frozen=True)
class Violation:
    """`check` is a name from the README's list of promises."""

    check: str
    evidence: str

    def __str__(self):
        return f"{self.check}: {self.evidence}"


def describe(command):
    return f"#{command['id']} `{' '.join(command['arguments'])}` by {command['client']}"

"""Reads what `trixel run` prints without `--json`. Only such a run may take its snapshot from a quorum read."""

import re

KINDS = ("raw", "halo", "partial", "result", "control")
UNITS = {"B": 1, "kB": 10**3, "MB": 10**6, "GB": 10**9}


def _whole(number: str) -> int:
    return int(number.replace(",", ""))


def _sent(stdout: str, where: str) -> dict[str, float]:
    row = next(line for line in stdout.splitlines() if line.startswith(where))
    return dict(zip(KINDS, (float(n) * UNITS[unit] for n, unit in re.findall(r"([\d.]+) (\w?B)", row)), strict=True))


def reply_of_run(stdout: str, stderr: str) -> dict:
    """The keys of the JSON that the judge reads. Bytes are rounded, but never to zero, and an error shows no code."""
    wrote = re.search(r"^Wrote .* s(?:: job (\S+))?, at snapshot ((\d+)\S*)\.$", stdout, re.MULTILINE)
    scanned = re.search(r"^Scanned ([\d,]+) cell", stdout, re.MULTILINE)
    if not (wrote and scanned):
        failure = re.search(r"^trixel: (.*)", stderr, re.MULTILINE | re.DOTALL)
        return {"error": {"code": "(not shown)", "message": failure[1].strip()}} if failure else {}
    unmatched = re.findall(r"^([\d,]+) cells? had no partner in (\w+)\.$", stdout, re.MULTILINE)
    return dict(
        job=wrote[1],
        snapshot_id=wrote[2],
        snapshot=int(wrote[3]),
        cells_scanned=_whole(scanned[1]),
        unmatched={alias: _whole(cells) for cells, alias in unmatched},
        bytes=dict(cross_site=_sent(stdout, "between sites"), within_site=_sent(stdout, "within sites")),
    )

"""Shows that the judge can fail: each lie is put into a copy of a real history, and must break its promise."""

import copy
import json
from collections.abc import Callable

import jobs
from judge import Judge


def _last(history, op, fits=lambda command: True):
    return [r for r in history if r["type"] == "command" and r["op"] == op and r["exit"] == 0 and fits(r)][-1]


def _read(history, kind, audit=False):
    """A job of that kind that read some cells: the audit's, or one of the newest version."""
    return _last(
        history,
        "run",
        lambda r: (
            "job" in r
            and r["job"]["kind"].startswith(kind)
            and r["reply"]["cells_scanned"]
            and (r["expect"] == "saved" if audit else r["asked"] is None)
        ),
    )


def _add_one(read):
    values = read["output"]["values"][next(iter(json.loads(jobs.text(read["job"]))["compute"]))]
    values[next(i for i, value in enumerate(values) if value)] += 1


def _fail(command, status):
    command.update(exit=status, reply={"error": {"code": "CODE", "message": "A message."}}, untouched=True)


def _needless_failure(history):
    judge = Judge(history)
    _fail(_last(history, "run", lambda r: not r["expect"] and judge.must_go_on(r)), 3)


def _version_twice(history):
    last = _last(history, "ingest")
    last["reply"]["version"] = _last(history, "ingest", lambda r: r is not last)["reply"]["version"]


def _stale_snapshot(history):
    _read(history, "census")["reply"]["snapshot"] -= 3


def _newest_write(history):
    return max(
        (r for r in history if r.get("op") in ("ingest", "delete") and r["exit"] == 0),
        key=lambda r: r["reply"]["version"],
    )


def _late_write(history):
    """The newest version becomes that of a client that gave up long before."""
    write = _newest_write(history)
    _fail(write, 3)
    write.update(began=-2, ended=-1)


def _frozen_but_up(history):
    status = _last(history, "status")
    history.append(
        dict(
            type="outage",
            node=status["reply"]["nodes"][-1]["name"],
            state="frozen",
            began=status["began"] - 1,
            sure_from=status["began"] - 1,
            sure_until=status["ended"] + 1,
            ended=status["ended"] + 1,
        )
    )


def _whole_status(history):
    return _last(history, "status", lambda r: r["reply"]["fully_replicated"])


def _piled_seats(history):
    voters = [node for node in _whole_status(history)["reply"]["nodes"] if node["voter"]]
    next(node for node in voters if node["site"] != voters[0]["site"])["site"] = voters[0]["site"]


def _whole_on_a_dead_disk(history):
    status = _whole_status(history)
    history.append(
        dict(
            type="outage",
            node=status["reply"]["nodes"][-1]["name"],
            state="disk",
            began=status["began"] - 99,
            sure_from=status["began"] - 99,
            sure_until=status["ended"] + 1,
            ended=status["ended"] + 1,
        )
    )


def _outwaits_a_hung_disk(history):
    judge = Judge(history)
    job = _last(history, "run", lambda r: r["expect"] == "saved" and judge.must_go_on(r))
    job["ended"] += 99
    times = dict(began=job["began"], sure_from=job["began"], sure_until=job["ended"], ended=job["ended"])
    history.append(dict(type="outage", node=job["via"][0], state="disk", **times))


def _two_answers(history):
    history.append(copy.deepcopy(_read(history, "census")) | dict(type="lost"))
    _add_one(history[-1])


def _also(op, expect, **reply):
    """A command that succeeds at the end."""
    return lambda history: history.append(
        {key: value for key, value in _last(history, "run").items() if key not in ("job", "output")}
        | dict(op=op, expect=expect, reply=reply, untouched=True)
    )


def _http(history: list[dict]) -> dict:
    return [r for r in history if r["type"] == "http" and any(map(any, r.get("values", {}).values()))][-1]


def _missing_chunk(history: list[dict]) -> None:
    read = _http(history)
    read["values"] = {name: [None] * len(values) for name, values in read["values"].items()}


def _large_answer(**lie) -> Callable[[list[dict]], None]:
    def tell(history: list[dict]) -> None:
        run = _read(history, "census")
        honest = dict(
            type="comparison", promise="P91", by="run", snapshot=run["reply"]["snapshot"], got="x", right=["x"]
        )
        history.append(run | honest | lie)

    return tell


LIES = [
    ("P3", "an acknowledged write reads differently at the end", lambda h: _add_one(_read(h, "census", audit=True))),
    ("P7", "a job fails with no fault", _needless_failure),
    ("P13", "a version is given twice", _version_twice),
    ("P14", "a snapshot is stale", _stale_snapshot),
    ("P17", "a version holds a write that nobody made", lambda h: h.remove(_newest_write(h))),
    ("P18", "a write that was given up overwrites a newer one", _late_write),
    ("P21", "an ingest miscounts", lambda h: _last(h, "ingest")["reply"].update(replaced=99)),
    ("P25", "a cell is counted twice", lambda h: _add_one(_read(h, "census"))),
    ("P28", "a join is wrong", lambda h: _add_one(_read(h, ("radius", "window", "nearest", "quantile")))),
    ("P33", "`cells_scanned` is wrong", lambda h: _read(h, "census")["reply"].update(cells_scanned=1)),
    ("P34", "a failed job leaves a file", lambda h: _read(h, "census").update(exit=3)),
    ("P36", "a valid job exits with 2", lambda h: _fail(_read(h, "census"), 2)),
    ("P38", "a command hangs", lambda h: _last(h, "status", lambda r: not r["killed"]).update(exit=None)),
    ("P43", "raw bytes cross sites", lambda h: _read(h, "census")["reply"]["bytes"]["cross_site"].update(raw=8)),
    ("P47", "a frozen node is called up", _frozen_but_up),
    ("P32", "a job with a tag is run", _also("run", "refused P32", cells_scanned=1)),
    ("P34", "a result is cut short", lambda h: _read(h, "census").update(output={"unreadable": "cut short"})),
    ("P71", "a user shortens the retention", _also("retention", "refused P71", keep_versions="1s")),
    ("P72", "a dead disk counts as a copy", _whole_on_a_dead_disk),
    ("P72", "a job waits for a hung disk", _outwaits_a_hung_disk),
    ("P73", "one site has six seats", _piled_seats),
    ("P74", "a recovery drops versions", _also("recover", "may fail", version=1)),
    ("P74", "a recovery passes over a silent voter", _also("recover", "fails P74", version=0)),
    ("P79", "a file names another snapshot", lambda h: _read(h, "census")["output"].update(snapshot_id="1@00")),
    ("P79", "a full name had another answer before a restore", _two_answers),
    ("P80", "a stage is wrong", lambda h: _add_one(_read(h, "stage"))),
    ("P90", "a chunk reads as missing", _missing_chunk),
    ("P90", "a confirmed job is called unknown", lambda h: _http(h).update(status=410)),
    ("P91", "a large answer is wrong", _large_answer(got="y")),
    ("P14", "a large answer is stale", _large_answer(snapshot=1)),
    ("P92", "a revoked user reads a result", lambda h: _http(h).update(forbidden="P92")),
    ("P94", "an export has other cells", lambda h: _last(h, "export", lambda r: "cells" in r).update(cells="others")),
]


def doctor(history):
    """Whether every lie was caught."""
    honest, missed = set(Judge(history).violations), 0
    for promise, lie, tell in LIES:
        doctored = copy.deepcopy(history)
        tell(doctored)
        caught = promise in {violation.promise for violation in set(Judge(doctored).violations) - honest}
        print(f"{promise:4} {'caught' if caught else 'MISSED'}: {lie}", flush=True)
        missed += not caught
    return not missed

"""Checks a history against journal/measurements/promises.md. It reads nothing but the history.

A command's `expect` says what the recorder knew in advance:
  "refused Pn"   it is invalid, by promise n           "no replica"  every holder of one of its tiles is out
  "hopeless"     it can make no progress at all        "goes on Pn"  it must succeed, even beyond a covered loss
  "in time"      it succeeds, or comes to a standstill "saved"       it is a read of the audit
  "may fail"     any clear error will do               "fails Pn"    it must fail, with any clear error
"""

import bisect
import itertools
import json
import re
from collections import Counter, namedtuple

import numpy as np

import data
import jobs

Violation = namedtuple("Violation", "promise scenario what")
SLACK = 10  # seconds beyond its timeout that a command may take to start and end
LEAP = 100_000  # more versions than any run makes
DISK_NOTICED = 60  # seconds after which `status` must know of a disk that fails


def claimed_loss(status):
    """How many nodes, besides a site, `status` says could be lost now. None if not even a site could."""
    words = status.get("survives", "")
    if status.get("fully_replicated"):
        words += status.get("promised", "")
    losses = ["one whole site", "site and any one more node", "site and any two more nodes"]
    return max((nodes for nodes, loss in enumerate(losses) if loss in words), default=None)


def claims_covered_loss(status):
    return claimed_loss(status) == 2


def versions_around(told):
    """The versions that must exist if these do, and the leaps between them, which a recovery makes."""
    pairs = list(itertools.pairwise(sorted({0, *told})))
    leaps = [(low, high) for low, high in pairs if high - low > LEAP]
    return {v for low, high in pairs for v in range(high if (low, high) in leaps else low + 1, high + 1)}, leaps


def version_told(command: dict) -> int:
    return command["reply"].get("version") or command["reply"].get("snapshot") or 0


def after_undoing(history: list[dict]) -> list[dict]:
    """Calls those commands lost that were told of a version after a backup's, which was then restored."""
    kept = []
    for record in history:
        if record["type"] == "undo":
            for place, earlier in enumerate(kept):
                since = earlier["type"] == "command" and earlier["ended"] > record["began"]
                if since and version_told(earlier) > record["version"]:
                    kept[place] = earlier | {"type": "lost"}
            kept = [other for other in kept if other["type"] != "http" or other["asked"] <= record["version"]]
        kept.append(record)
    return kept


def wrong_entries(got: dict, right: dict) -> list[str]:
    return [n for n in right if not np.array_equal(np.array(got.get(n, []), float), right[n], equal_nan=True)]


def describe(command):
    words = (
        command["job"]["kind"] if "job" in command else command.get("dataset") or " ".join(command["arguments"][1:3])
    )
    said = command["reply"].get("error") or {k: v for k, v in command["reply"].items() if k in ("version", "snapshot")}
    return (
        f"`{command['op']} {words}` via {command['via'][0]} ({len(command['via'])} nodes), at {command['began']:.1f} s "
        f"for {command['ended'] - command['began']:.1f} s (timeout {command['timeout']}), until {command['clock']}: "
        f"exit {command['exit']} {str(said)[:330]}"
    )


def last_progress(command):
    """How many seconds after its start the command first showed its last percentage."""
    shown = re.findall(r"\[(\d+) s\] .*: (\d+)%", command["stderr"])
    return next((int(seconds) for seconds, percent in shown if percent == shown[-1][1] != "0"), 0) if shown else 0


def overlap(one, other):
    return one["began"] < other["ended"] and other["began"] < one["ended"]


def applied(state, write):
    units = {unit: tag for unit, tag in state[write["dataset"]].items() if unit not in write["units"]}
    if write["op"] == "ingest":
        units |= dict.fromkeys(write["units"], write["tag"])
    return state | {write["dataset"]: units}


class Judge:
    def __init__(self, history):
        history = after_undoing(history)
        self.records = {
            kind: [r for r in history if r["type"] == kind]
            for kind in ("command", "lost", "fault", "outage", "beyond", "measure", "mishap", "http", "comparison")
        }
        self.commands = self.records["command"]
        self.done = [c for c in self.commands if c["exit"] == 0]
        self.writes = [c for c in self.commands if c["op"] in ("ingest", "delete") and "dataset" in c]
        self.acknowledged = [w for w in self.writes if w["exit"] == 0]
        self.answers = [c for c in self.done if c["op"] in ("run", "result") and "job" in c]
        created = (c["arguments"] for c in self.commands if c["arguments"][:2] == ["dataset", "create"])
        self.sizes = {words[2]: words[words.index("--tiles") + 1] for words in created if "--tiles" in words}
        self.violations, self.totals = [], Counter()
        # Each version that a client was told, and when.
        self.told = sorted((c["ended"], version_told(c)) for c in self.done)
        self.highest = list(itertools.accumulate((version for _, version in self.told), max))

        self.check_order()
        self.states = self.build_timeline()
        self.check_answers()
        self.check_exports()
        self.check_http()
        self.check_comparisons()
        self.check_full_names()
        for command in self.commands:
            self.check_ending(command)
        self.check_status()
        self.check_recoveries()
        self.check_failing_disks()
        for measure in self.records["measure"]:
            if measure["value"] > measure["limit"]:
                self.violations.append(
                    Violation(
                        measure["promise"],
                        measure["scenario"],
                        f"{measure['what']}: {measure['value']:.6g}, above {measure['limit']:.6g}",
                    )
                )
        self.totals.update(
            {
                "faults": len(self.records["fault"]),
                "commands": len(self.commands),
                "writes acknowledged": len(self.acknowledged),
            }
        )

    def broken(self, promise, command, why):
        self.violations.append(Violation(promise, command["scenario"], f"{why}: {describe(command)}"))

    def told_before(self, command):
        count = bisect.bisect_left(self.told, (command["began"], 0))
        return self.highest[count - 1] if count else 0

    def check_order(self):
        uses = Counter(write["reply"]["version"] for write in self.acknowledged)
        for write in self.acknowledged:
            version = write["reply"]["version"]
            if uses[version] > 1:
                self.broken("P13", write, "its version was given twice")
            elif version <= self.told_before(write):
                read = any(c["reply"].get("snapshot", 0) >= version and c["ended"] < write["began"] for c in self.done)
                self.broken(
                    "P15" if read else "P13", write, f"version {self.told_before(write)} was known before it began"
                )
        for job in (c for c in self.done if "job" in c):
            snapshot = job["reply"]["snapshot"]
            if job["asked"] is None and snapshot < self.told_before(job):
                self.broken("P14", job, f"version {self.told_before(job)} was known before it began")
            if job["asked"] not in (None, snapshot):
                self.broken("P23" if job["op"] == "result" else "P20", job, f"it was to read {job['asked']}")

    def build_timeline(self):
        """The state at each version. One that no reply named is read in the audit, and is one unanswered write."""
        named = {write["reply"]["version"]: write for write in self.acknowledged}
        unanswered = [write for write in self.writes if write["exit"] != 0]
        self.totals["writes of unknown outcome"] = sum(write["exit"] != 2 for write in unanswered)
        seen = {}
        for read in self.answers:
            if read["expect"] == "saved" and "values" in (read["output"] or {}):
                name = read["job"]["kind"].removeprefix("census-")
                seen.setdefault(read["asked"], {})[name] = jobs.tags_seen(name, read["output"]["values"])
        states, last_write = {0: {name: {} for name in data.DATASETS}}, {}
        aside = {c["reply"]["version"] for c in self.done if c["op"] == "aside"}
        open_asides = [c for c in self.commands if c["op"] == "aside" and (c.get("lanes") or c["exit"] not in (0, 2))]
        told = {version for _, version in self.told}
        previous, recovered = 0, any(c["op"] == "recover" and c["exit"] != 2 for c in self.commands)
        for version in sorted(versions_around(told)[0] | seen.keys()):
            before, write, leap = states[previous], named.get(version), version > previous + 1
            if leap and not recovered:
                self.violations.append(Violation("P13", "audit", f"versions leap from {previous} to {version}"))
            if write:
                self.check_receipt(write, before)
            elif version not in aside and not (
                leap
                and seen.get(version) == before
                or seen.get(version, before) == before
                and self.is_aside(version, open_asides)
            ):
                write = self.explain(version, before, seen.get(version, {}), unanswered, last_write)
            states[version] = applied(before, write) if write else before | seen.get(version, {})
            previous = version
            if write:
                last_write |= {(write["dataset"], unit): write for unit in write["units"]}
        return states

    def is_aside(self, version: int, asides: list[dict]) -> bool:
        """Whether an ingest through lanes can have passed over it, or an unanswered write aside can have made it."""
        for write in asides:
            later = (c for c in self.done if c["op"] == "aside" and c["began"] >= write["began"])
            if self.told_before(write) < version < min(map(version_told, later), default=np.inf):
                if not write.get("lanes"):
                    asides.remove(write)
                return True
        return False

    def explain(self, version, before, seen, unanswered, last_write):
        if len(seen) < len(data.DATASETS):
            self.violations.append(
                Violation("P3", "audit", f"version {version} could not be read, so later answers may be misjudged")
            )
            return None
        known_at = next(time for time, told in self.told if told >= version)
        fitting = [w for w in unanswered if w["began"] < known_at and applied(before, w) == seen]
        if not fitting:
            changes = {
                name: sorted(seen[name].items() ^ before[name].items()) for name in seen if seen[name] != before[name]
            }
            self.violations.append(
                Violation(
                    "P17",
                    "audit",
                    f"no unanswered write explains version {version}, first seen "
                    f"at {known_at:.1f} s; the (unit, tag)s that differ: {changes}",
                )
            )
            return None

        def overwritten(write):
            earlier = (last_write.get((write["dataset"], unit)) for unit in write["units"])
            return [other for other in earlier if other and other["began"] > write["ended"]]

        write = min(fitting, key=lambda w: (w["exit"] == 2, bool(overwritten(w)), -w["began"]))
        unanswered.remove(write)
        self.totals["of those, found committed"] += 1
        if write["exit"] == 2:
            self.broken("P22", write, f"it was refused, but is version {version}")
        elif overwritten(write):
            self.broken("P18", write, f"as version {version} it overwrote a write that began after it had ended")
        return write

    def check_receipt(self, write, before):
        if write["op"] == "ingest":
            cells = [data.cells(write["dataset"], unit, write["tag"]) for unit in write["units"]]
            right = dict(
                cells=sum(len(c.lat) for c in cells),
                dropped=sum(c.dropped for c in cells),
                replaced=len(before[write["dataset"]].keys() & set(write["units"])),
            )
            if any(write["reply"].get(key) != value for key, value in right.items()):
                self.broken("P21", write, f"it said {write['reply']}, not {right}")

    def check_answers(self):
        for read in self.answers:
            job, reply, output = read["job"], read["reply"], read["output"]
            if "values" not in (output or {}):
                self.broken("P34", read, f"it succeeded, but its output is {output or 'untouched'}")
                continue
            self.totals["answers compared"] += 1
            self.totals["of those, before their record"] += bool(read.get("plain") and not reply["job"])
            self.totals["of those, with a stage"] += "stage" in jobs.KINDS[job["kind"]]
            values, scanned, unmatched = jobs.answer(job, self.states[reply["snapshot"]])
            wrong = wrong_entries(output["values"], values)
            if wrong:
                promise = (
                    "P3"
                    if read["expect"] == "saved"
                    else "P20"
                    if read["op"] == "run" and read["asked"]
                    else "P80"
                    if "stage" in jobs.KINDS[job["kind"]]
                    else "P28"
                    if "join" in jobs.KINDS[job["kind"]]
                    else "P25"
                )
                self.broken(promise, read, f"wrong values of {wrong}")
            elif (scanned, unmatched, reply["snapshot"], jobs.text(job)) != (
                reply["cells_scanned"],
                reply["unmatched"],
                output.get("snapshot", reply["snapshot"]),
                output.get("job", jobs.text(job)),
            ):
                self.broken(
                    "P33", read, f"it should have scanned {scanned}, left {unmatched}, and name its job and snapshot"
                )
            cross, within = reply["bytes"]["cross_site"], reply["bytes"]["within_site"]
            if cross["raw"]:
                self.broken("P43", read, f"{cross['raw']} raw bytes crossed sites")
            kind = jobs.KINDS[job["kind"]]
            if kind.get("stored"):
                alike = self.sizes.get(kind["driver"], "base") == self.sizes.get(kind["join"]["dataset"], "base")
                if cross["halo"] or alike and within["halo"] + within["raw"]:
                    self.broken("P45", read, f"a join within its halo moved cells: {reply['bytes']}")

    def is_stale(self, read: dict, snapshot: int) -> bool:
        return snapshot != read["asked"] if read["asked"] else snapshot < self.told_before(read)

    def check_exports(self) -> None:
        for export in (c for c in self.commands if c["op"] == "export" and "cells" in c):
            if export["exit"] != 0:
                if export["files"]:
                    self.broken("P94", export, "it failed, and left files")
                continue
            self.totals["exports compared"] += 1
            name, snapshot = export["dataset"], export["reply"]["snapshot"]
            right = data.fingerprint_of_cells([data.cells(name, *unit) for unit in self.states[snapshot][name].items()])
            if self.is_stale(export, snapshot):
                self.broken("P94", export, "it read the wrong snapshot")
            elif export["cells"] != right:
                self.broken("P94", export, f"it wrote {export['cells']}, not {right}")

    def check_http(self) -> None:
        """A node that cannot serve a result is silent or says 503, and only during a fault. One that is
        being added or removed is listed while it does not listen."""
        for read in self.records["http"]:
            status, promise, why = read["status"], read.get("forbidden") or "P90", None
            self.totals["reads over HTTP"] += 1
            if status in (None, 503):
                if (
                    read["node"]
                    and not (status is None and read.get("resizing"))
                    and not any(overlap(out, read) for out in self.records["outage"] + self.records["beyond"])
                ):
                    why = "no node was out"
            elif status not in ((401, 403) if read.get("forbidden") else (200,)):
                why = "that status is false"
            elif status == 200 and read["snapshot"] != read["asked"]:
                why = f"it read {read['snapshot']}"
            elif status == 200 and "job" in read:
                self.totals["of those, compared"] += 1
                if wrong := wrong_entries(read["values"], jobs.answer(read["job"], self.states[read["asked"]])[0]):
                    why = f"wrong values of {wrong}"
            if why:
                where = f"{'its signed address' if read['signed'] else 'a token'} at {read['node']}"
                when = f"from {read['began']:.1f} to {read['ended']:.1f} s, until {read['clock']}"
                what = f"{why}: job {read['id']} by {where}, {when}: {status or read['error']}"
                self.violations.append(Violation(promise, read["scenario"], what))

    def check_comparisons(self) -> None:
        for read in self.records["comparison"]:
            self.totals["large answers compared"] += 1
            what = (
                f"{read['by']} from {read['began']:.1f} to {read['ended']:.1f} s, at {read['snapshot']}: {read['job']}"
            )
            if self.is_stale(read, read["snapshot"]):
                self.violations.append(Violation("P14", read["scenario"], f"the wrong snapshot: {what}"))
            if read["got"] not in read["right"]:
                what = f"{read['got']}, not {' or '.join(read['right'])}: {what}"
                self.violations.append(Violation(read["promise"], read["scenario"], what))

    def check_full_names(self):
        """A version has one full name in the present history, and a full name has one answer in any history."""
        names, answers = {}, {}
        for job in (c for c in self.records["lost"] + self.done if "job" in c and c["exit"] == 0):
            version, name, output = job["reply"]["snapshot"], job["reply"].get("snapshot_id"), job.get("output") or {}
            if not re.fullmatch(rf"{version}@\w+", name or "") or output.get("snapshot_id", name) != name:
                self.broken("P79", job, f"its report names {name}, and its file {output.get('snapshot_id')}")
            elif job["type"] == "command" and names.setdefault(version, name) != name:
                self.broken("P79", job, f"{name} was {names[version]} before")
            elif "values" in output:
                question = name, jobs.text(job["job"])
                self.totals["questions repeated under one full name"] += question in answers
                values = [output["values"].get(entry) for entry in json.loads(question[1])["compute"]]
                if answers.setdefault(question, values) != values:
                    self.broken("P79", job, f"{name} had another answer before")

    def must_go_on(self, command):
        """It had the default timeout, no more than a covered loss was out, and it knew a node that was not."""
        out = {outage["node"] for outage in self.records["outage"] if overlap(outage, command)}
        return (
            command["timeout"] >= 60
            and set(command["via"]) - out
            and not any(overlap(beyond, command) for beyond in self.records["beyond"])
        )

    def check_ending(self, command):
        status, error, expect = command["exit"], command["reply"].get("error", {}), command["expect"] or ""
        seconds = command["ended"] - command["began"]
        if (
            status != 0
            and command.get("untouched") is False
            and (status is not None or "unreadable" in command["output"])
        ):
            self.broken("P34", command, "it failed, and changed its output")
        if status is None:
            if not command["killed"]:
                self.broken("P38", command, "it hung")
        elif not command["reply"] or status != 0 and not (error.get("code") and error.get("message")):
            self.broken("P37", command, f"its output is not the promised JSON ({command['stderr'][-200:]!r})")
        elif expect.startswith("refused"):
            if status not in (2, 3) or status == 3 and self.must_go_on(command):
                self.broken(expect.split()[1], command, "it was not refused")
        elif expect == "may fail" or expect.startswith("fails"):
            if status == 0 and expect != "may fail":
                self.broken(expect.split()[1], command, "it had to fail")
        elif status not in (0, 3):
            self.broken("P3" if expect == "saved" else "P36", command, "a valid command had this status")
        elif expect in ("no replica", "hopeless") or expect == "in time" and status == 3:
            if status != 3:
                self.broken("P35", command, "it could not have succeeded")
            elif seconds - last_progress(command) > command["timeout"] + SLACK:
                self.broken("P38", command, "it overran its timeout")
            elif expect == "no replica" and (
                seconds < command["timeout"] or not re.search(r"(?is)trixel.*\d{4}-\d\d-\d\d", error["message"])
            ):
                self.broken("P35", command, "it must wait for its timeout, and name trixels and times")
        elif status == 3 and expect:
            self.broken("P3" if expect == "saved" else expect.split()[-1], command, "it had to succeed")
        elif status == 3 and self.must_go_on(command):
            self.broken(
                {"member": "P56", "split": "P53", "result": "P23"}.get(command["op"], "P7"), command, "it had to go on"
            )

    def check_status(self):
        for command in (c for c in self.done if c["op"] == "status"):
            status = command["reply"]
            self.totals["statuses checked"] += 1
            down = {
                o["node"]
                for o in self.records["outage"]
                if o["state"] in ("dead", "frozen")
                and o["sure_from"] < command["began"]
                and command["ended"] < o["sure_until"]
            }
            up = {node["name"] for node in status["nodes"] if node["up"]}
            if up & down or status["nodes_up"] != len(up) or status["nodes_down"] != len(status["nodes"]) - len(up):
                self.broken("P47", command, f"it counts {status['nodes_up']} up, while {sorted(down)} were down")
            if status["catalog_available"] and status["version"] < self.told_before(command):
                self.broken("P47", command, f"version {self.told_before(command)} was known before it began")
            holders = {node["name"] for node in status["nodes"] if node.get("slots")}
            if status["fully_replicated"] and down & holders:
                self.broken("P48", command, f"it says fully replicated, while {sorted(down)} were down")
            self.check_seats(command)
            failing = [
                o["node"]
                for o in self.records["outage"]
                if o["state"] == "disk"
                and o["sure_from"] + DISK_NOTICED < command["began"]
                and command["ended"] < o["sure_until"]
            ]
            if status["fully_replicated"] and failing:
                self.broken("P72", command, f"it says fully replicated, while the disks of {failing} had long failed")

    def check_seats(self, command):
        """Whoever claims to survive a site and so many more nodes must have a majority of seats left after that."""
        status, more = command["reply"], claimed_loss(command["reply"])
        voters = [node for node in status["nodes"] if node["voter"]]
        if more is None or len(voters) % 2 == 0 and len(voters) > 3 * (2 * more + 1):  # a seat may be passing on
            return
        wiped = {
            o["node"]
            for o in self.records["outage"]
            if o.get("wiped_at", np.inf) < command["began"] and command["ended"] < o["sure_until"]
        }
        seats = Counter(node["site"] for node in voters if node["name"] not in wiped)
        if 2 * (seats.total() - max(seats.values(), default=0) - more) <= len(voters):
            self.broken("P73", command, f"it claims to survive a site and {more} more, with the seats {dict(seats)}")

    def check_failing_disks(self):
        """A command that only outwaits a hung disk has not gone on, though it succeeds."""
        for outage in (o for o in self.records["outage"] if o["state"] == "disk"):
            for command in (c for c in self.done if c["op"] in ("ingest", "run") and self.must_go_on(c)):
                waited = min(command["ended"], outage["sure_until"]) - max(command["began"], outage["sure_from"])
                if waited > command["timeout"]:
                    self.broken("P72", command, f"it waited for the disk of {outage['node']}")

    def check_recoveries(self):
        for command in (c for c in self.done if c["op"] == "recover"):
            self.totals["recoveries"] += 1
            if command["reply"].get("version", 0) < self.told_before(command):
                self.broken("P74", command, f"version {self.told_before(command)} was known before it began")

    def report(self, examples=4):
        lines = [", ".join(f"{name}: {count}" for name, count in self.totals.items())]
        ordered = sorted(self.violations, key=lambda v: (int(v.promise[1:]), v.scenario))
        for (promise, scenario), group in itertools.groupby(ordered, lambda v: v[:2]):
            group = list(group)
            lines += [
                f"{promise} broken {len(group)} times in {scenario}",
                *(f"    {v.what}" for v in group[:examples]),
            ]
        lines += [f"The check itself failed in {m['scenario']}: {m['what']}" for m in self.records["mishap"]]
        counts = Counter(v.promise for v in ordered)
        return "\n".join([*lines, f"Violations: {dict(counts)}" if counts else "No promise was broken."])

"""Scenarios about what brings data back: healing, a backup of the catalog, and `dataset restore`."""

import json
import math
import shutil
import time

import numpy as np

import data
import jobs
from faults import Faults
from fields import Field, Question, Reader, centres
from lab import SetupFailed, wait_for
from recorder import LOADED, Clients, Recorder, in_parallel
from scenarios import USUAL_SHAPE, meanwhile, scenario, scenario_on, tangle
from second_events import recover_if_needed, settle
from strikes import each_harm, repeating


@scenario
def healing(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """A tile's two holders at one site are lost in turn, and made up for. A covered loss then takes its other four."""
    home, lost, third = faults.sites()
    holders = recorder.holders(recorder.sizes["a"])

    def made_up_for(name: str) -> bool:
        rows = faults.status().get("nodes", [])
        return any(row["name"] == name and row["absent"] and not row["slots"] for row in rows)

    recorder.command("healing", "--replace-after", "5s")
    for name in (name for name in holders if name in faults.of(home)):
        began = recorder.now()
        faults.wipe(name)
        wait_for(lambda name=name: made_up_for(name), 190, 2)
        recorder.measure("P96", "seconds until a node was made up for", recorder.now() - began, 180)
    faults.let_work(5)
    with faults.beyond_the_promise():
        faults.wipe(*faults.of(lost), *(name for name in holders if name in faults.of(third)))
        faults.mend_all()
        recover_if_needed(faults, recorder, {})
    back = wait_for(lambda: all(row.get("slots") for row in faults.status().get("nodes", [{}])), 180, 2)
    recorder.measure("P96", "times that a node that returned got no slots", int(not back), 0)
    recorder.command("healing", "--replace-after", "30m")


@scenario
def healing_tangle(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """As `tangle`, and a site makes up for any node that is down for 2 s."""
    recorder.command("healing", "--replace-after", "2s")
    tangle(faults, recorder, clients)
    recorder.command("healing", "--replace-after", "30m")


@scenario_on(*USUAL_SHAPE)
def catalog_backup(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """The catalog is backed up under load, as the leader's site is killed. All is then replaced, split, compacted and
    expired. Every catalog is lost, with the pieces of a site and two nodes, and `recover --from` brings all back."""
    site, two = faults.site_and_two(faults.leader())
    everyone, file = site + [name for name in faults.lab.nodes() if name not in site], "catalog.backup"
    faults.let_work(10)
    usual = recorder.command("backup", "-o", file, via=everyone, expect="goes on P97")
    backing_up = meanwhile(recorder.command, "backup", "-o", file, via=everyone, expect="goes on P97")
    time.sleep((usual["ended"] - usual["began"]) * faults.draw.uniform(0.5, 0.9))
    faults.kill(*site)
    backup = backing_up.result()
    faults.let_work(3, 6)
    faults.recover()
    settle(faults, clients)
    with recorder.history_to_be_lost():
        in_parallel(lambda name: recorder.ingest(name, list(range(data.DATASETS[name].units))), LOADED)
        lost = recorder.run(jobs.job("census-a"))
        recorder.drop("p")
        recorder.command("compaction", "--quiet", "0s", "--many", 5)
        recorder.command("retention", "--keep-versions", "1s", "--keep-jobs", "1s")
        recorder.split_each_size(9)
        if not wait_for(
            lambda: recorder.command("retention")["reply"]["oldest_version"] > lost["reply"]["snapshot"], 90
        ):
            raise SetupFailed("the backup's versions did not expire")
        time.sleep(20)
    recorder.undo_since(backup)
    with faults.beyond_the_promise():
        faults.kill(*everyone)
        faults.wipe(*sum(faults.site_and_two(everyone[-1]), []))
        for name in everyone:
            shutil.rmtree(faults.lab.disk(name) / "catalog", ignore_errors=True)
        faults.start(*everyone)
        recorder.run(jobs.job("census-a"), timeout=5, expect="fails P84")
        recovered = recorder.command("recover", "--from", file, expect="goes on P97")["reply"]
        recorder.measure("P97", "ranges whose pieces are gone", len(recovered["gone"]), 0)
        recorder.run_again(lost, expect="refused P79")
        clients.working.set()
        faults.whole_within(60)
    faults.let_work(3, 6)


def _small_field(recorder: Recorder, numbers: np.random.Generator) -> tuple[Field, Question]:
    """It has two versions. The question asks for every cell."""
    field = Field(recorder, "small", centres(-90, 90, 18), centres(-180, 180, 36), 24)
    field.load(numbers.integers(1000, size=(12, 18, 36), dtype="i2"))
    field.replace(numbers.integers(1000, size=(4, 18, 36), dtype="i2"), 2)
    job = {"from": field.name, "time": field.times(), "group": {"degrees": 10, "time": "day"}}
    return field, Question(job | {"compute": {"r": f"sum({field.name}.v)"}}, lambda at: [field.at(at)])


@scenario
def restored_dataset(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """A dataset is dropped, and each site in turn loses its disks. It is then restored and dropped under each fault.
    It must come back with its older versions, and be refused at those in between."""
    numbers, (home, *others) = np.random.default_rng(faults.draw.getrandbits(32)), faults.sites()
    field, question = _small_field(recorder, numbers)
    via = faults.of(home) + faults.of(*others)

    def change(*words: str) -> dict:
        return recorder.write_aside("dataset", *words, via=via, tokens=recorder.operator, expect="goes on P100")

    with Reader(recorder, "P100") as reader:
        run = ["run", reader.job_file(question.job), "-o", "dropped.nc"]
        drop = change("drop", field.name, "--yes")
        for site in (home, *others):
            faults.wipe(*faults.of(site))
            if not faults.recover():
                return
        for turn, harm in enumerate(each_harm(faults, home)):
            changing = meanwhile(change, *(["drop", field.name, "--yes"] if turn % 2 else ["restore", field.name]))
            time.sleep(faults.draw.uniform(0.3, 2))
            harm()
            changed = changing.result()
            faults.mend_all()
            if turn % 2:
                drop = changed
                recorder.command(*run, via=faults.of(home), expect="refused P51")
            else:
                in_parallel(lambda at: reader.ask(question, faults.of(home), at), [None, *field.versions()])
                recorder.command(*run, "--snapshot", drop["reply"]["version"], expect="refused P100")
            if not faults.recover():
                return


@scenario_on(*USUAL_SHAPE)
def tags_and_cancellations(faults: Faults, recorder: Recorder, clients: Clients) -> None:
    """Under each fault a version is tagged and a job is cancelled, and then its cells are replaced: first beside the
    usual clients, and then beside a writer and a reader, while versions are compacted and kept for seconds. At last
    each tag must read as its version did, and each of those jobs be refused."""
    numbers, (home, *others) = np.random.default_rng(faults.draw.getrandbits(32)), faults.sites()
    site, via = faults.of(home), faults.of(home) + faults.of(*others)
    (field, question), (busy, of_busy) = _small_field(recorder, numbers), _small_field(recorder, numbers)
    tagged, cancelled = [], []

    def replace(some: Field) -> None:
        some.replace(numbers.integers(1000, size=(6, 18, 36), dtype="i2"), int(numbers.integers(7)), via=via)

    def under_each_fault(names_the_version: bool) -> bool:
        for harm in each_harm(faults, home):
            job, last = recorder.command("submit", other_job, via=via)["reply"]["job"], field.versions()[-1]
            changes = [
                ["tag", "add", f"tag{len(cancelled)}", *["--snapshot", last] * names_the_version],
                ["cancel", job],
            ]
            changing = [meanwhile(recorder.command, *words, via=via, tokens=recorder.operator) for words in changes]
            time.sleep(faults.draw.uniform(0.3, 2))
            harm()
            tag, _ = [change.result() for change in changing]
            version = tag["reply"].get("snapshot", 0)
            is_right = version == last if names_the_version else version >= last
            recorder.measure("P102", "tags that name no version, or a wrong one", int(not is_right), 0)
            tagged.append(version)
            cancelled.append(job)
            replace(field)
            faults.mend_all()
            if not faults.recover():
                return False
            recorder.command("result", job, "-o", "cancelled.nc", via=site, expect="refused P101")
        return True

    with Reader(recorder, "P102") as reader:
        other_job = reader.job_file(json.loads(jobs.text(jobs.job("census-m"))))  # which keeps none of the field
        if not under_each_fault(names_the_version=True):
            return
        # The usual clients read old versions, and so does their audit.
        clients.stop()
        recorder.audit_before_expiry()
        recorder.submitted.clear()
        recorder.oldest = math.inf
        recorder.command("retention", "--keep-versions", "2s")
        recorder.command("compaction", "--quiet", "0s", "--many", 2)
        with repeating(lambda: replace(busy), lambda: reader.ask(of_busy, via)):
            if not under_each_fault(names_the_version=False):
                return
        recorder.command("retention", "--keep-jobs", "10s")
        newest = max(recorder.versions)
        if not wait_for(lambda: recorder.command("retention")["reply"]["oldest_version"] >= newest, 90, 2):
            raise SetupFailed("the versions did not expire")
        faults.wipe(*site)
        faults.recover()
        in_parallel(lambda version: reader.ask(question, site, version), tagged)

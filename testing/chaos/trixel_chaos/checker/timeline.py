"""Replays the writes in the reference, in the order of their versions.

Acknowledged writes say their version. Each other version must hold one write of unknown outcome, wholly, even if it
changes nothing; the audit's censuses of that version say which. All answers are then held to this one timeline.

Where a census failed, they may not say. Such a version is `hidden`, and holds nothing unless `guesses` names its write.
"""

from copy import copy

from trixel_reference import Archive, Mismatch, compare

from ..history import WRITES, of_unknown_outcome, succeeded, unclaimed_versions, version_of
from .order import Sightings
from .violation import Violation, describe


class Timeline:
    def __init__(self, folder, commands, guesses=None):
        self.folder, self.archive, self.violations = folder, Archive(), []
        self._sightings, self._all_unknown = Sightings(commands), of_unknown_outcome(commands)
        self._unknown = _may_matter(self._all_unknown)
        self._censuses = [each for each in succeeded(commands, "run") if "census" in each]
        self._suspects, self._datasets_in_doubt = {}, set()
        self.hidden = {}  # For each hidden version, the writes that it may hold, newest first.
        self._likes = {}  # For each name, the files that its datasets were created like, in turn.
        for each in succeeded(commands, "dataset create"):
            if not each.get("bulk"):
                self._likes.setdefault(each["dataset"], []).append(each["like"])
        self._dropped = []  # The version of each drop, the name, and the dataset as it was.
        self._replayed = []  # The acknowledged ingests and deletes so far.
        for name in self._likes:
            self._create(self.archive, name)
        writes = [(version_of(each), each) for each in succeeded(commands, *WRITES) if not each["bad"]]
        unclaimed = [(version, None) for version in unclaimed_versions(commands)]
        for version, write in sorted(writes + unclaimed, key=lambda pair: pair[0]):
            if write:
                self._replay(write, version)
            elif guesses and version in guesses:
                self._adopt([guesses[version]], version)
            else:
                self._explain(version)
        self._check_each_committed_once()

    def answer(self, job, snapshot):
        archive = copy(self.archive)
        dropped_since = {name: dataset for version, name, dataset in reversed(self._dropped) if version > snapshot}
        archive.datasets = archive.datasets | dropped_since
        return archive.run(self.folder / job, min(snapshot, archive.version))

    def _create(self, archive, name):
        """No answer depends on a halo, and clients keep within the one that was acknowledged."""
        likes = self._likes[name]
        like = likes.pop(0) if len(likes) > 1 else likes[0]
        archive.create(name, self.folder / like, halo_km=20_000, halo_time="100d")

    def _drop(self, name, version):
        """The name's next dataset is made at once, empty. Jobs in between are `bad`, and must be refused."""
        if name in self._likes:
            self._dropped.append((version, name, self.archive.datasets.pop(name)))
            self._create(self.archive, name)
            self._replayed = [each for each in self._replayed if each["dataset"] != name]

    def _restore(self, name):
        """Jobs at the versions since its drop are `bad`, and must be refused."""
        place = max(place for place, (_, dropped, _) in enumerate(self._dropped) if dropped == name)
        _, _, self.archive.datasets[name] = self._dropped.pop(place)

    def _replay(self, write, version):
        if write.get("bulk"):
            return
        if write["kind"] == "dataset restore":
            self._restore(write["dataset"])
            return
        if write["kind"] == "dataset drop":
            self._drop(write["dataset"], version)
            return
        receipt = self._apply(self.archive, write, version)
        self._replayed.append(write)
        if write["dataset"] in self._datasets_in_doubt:
            # A hidden version may have added or removed the same units.
            receipt.pop("replaced", None)
        if any(write["reply"].get(key) != value for key, value in receipt.items()):
            self.violations.append(Violation("receipt", f"{describe(write)} got {write['reply']}, not {receipt}"))

    def _explain(self, version):
        censuses = [each for each in self._censuses if version_of(each) == version]
        changed = [each for each in censuses if not self._agrees(self.archive, each)]
        datasets = {each["census"] for each in changed}
        # A change that a census found here rules out another, unless it may stem from an earlier hidden version.
        if datasets <= self._datasets_in_doubt:
            self._note_if_hidden(version, set(self.archive.datasets) - {each["census"] for each in censuses})
        if not changed:
            self._suspects[version] = [
                each["id"] for each in self._all_unknown if self._unseen(each, version, censuses)
            ]
            return
        possible = [each for each in self._unknown if {each["dataset"]} == datasets]
        suspects = [each for each in possible if self._explains(each, version, changed)]
        if suspects:
            self._adopt(suspects, version)
        else:
            evidence = f"no one write of unknown outcome makes version {version} what {describe(changed[0])} found"
            self.violations.append(Violation("atomic", evidence))

    def _unseen(self, write, version, censuses):
        """Whether this version can hold the write, though its censuses found no change."""
        own = [each for each in censuses if each["census"] == write["dataset"]]
        if not own or write["dataset"] in self._datasets_in_doubt:
            return self._sightings.allow(write, version)
        return self._explains(write, version, own)

    def _note_if_hidden(self, version, unread):
        writes = [each for each in self._unknown if each["dataset"] in unread and self._sightings.allow(each, version)]
        if writes:
            self.hidden[version] = sorted(writes, key=lambda each: -each["began"])
            self._datasets_in_doubt |= unread

    def _adopt(self, suspects, version):
        """They all have the same effect here. Deletes can."""
        timely = [each for each in suspects if not self._undone_by(each, version)]
        if not timely:
            late, newer = describe(suspects[0]), describe(self._undone_by(suspects[0], version))
            evidence = f"{late} had ended before {newer} began, and yet overwrote it as version {version}"
            self.violations.append(Violation("late-write", evidence))
        self._apply(self.archive, (timely or suspects)[0], version)
        self._suspects[version] = [each["id"] for each in timely or suspects]

    def _explains(self, write, version, censuses):
        if not self._sightings.allow(write, version):
            return False
        trial = self._trial(self.archive, write, version)
        return all(self._agrees(trial, each) for each in censuses)

    def _undone_by(self, write, version):
        """An acknowledged write that began after this one had ended, and whose units this one would change."""
        name = write["dataset"]
        trial = self._trial(self.archive, write, version)
        changed = _keys_changed(trial, name, version)
        for newer in self._replayed:
            if (
                newer["dataset"] == name
                and newer["began"] > write["ended"]
                and "ingest" in (newer["kind"], write["kind"])
            ):
                # Made again on top, since a delete's own version does not name the steps that were not there yet.
                if changed & _keys_changed(self._trial(trial, newer, version + 1), name, version + 1):
                    return newer
        return None

    def _trial(self, archive, write, version):
        trial = copy(archive)
        trial.datasets = {name: copy(dataset) for name, dataset in trial.datasets.items()}
        self._apply(trial, write, version)
        return trial

    def _agrees(self, archive, census):
        try:
            compare(self.folder / census["output"], archive.run(self.folder / census["job"]))
        except (Mismatch, OSError):
            return False
        return True

    def _apply(self, archive, write, version):
        if write["kind"] == "delete":
            return archive.delete(write["dataset"], version=version, **write["what"])
        files = (self.folder / file for file in write["files"])
        return archive.ingest(write["dataset"], *files, version=version, replace=True)

    def _check_each_committed_once(self):
        """Looks for a different write for each version, by augmenting paths."""
        versions = {}

        def assign(version, tried):
            for write in self._suspects[version]:
                if write not in tried:
                    tried.add(write)
                    if write not in versions or assign(versions[write], tried):
                        versions[write] = version
                        return True
            return False

        for version, writes in self._suspects.items():
            if not assign(version, set()):
                which = f"write {writes}" if writes else "an acknowledged or refused write"
                self.violations.append(Violation("atomic", f"{which} committed again as version {version}"))


def _keys_changed(archive, name, version):
    return {key for made, key, _ in archive.datasets[name].history if made == version}


def _may_matter(writes):
    """A transient dataset is never read again after a write to it has failed."""
    return [each for each in writes if each["kind"] != "dataset drop" and not each.get("transient")]

# An attempt to get two answers from one full name

An independent check drove federations of one to four real processes as an operator would. Each ingest added its own power of two, so
one sum showed which writes were there. Every `snapshot_id` was kept with its answer, and asked for again after the faults.

| what was done | outcome |
|---|---|
| One cold backup was restored twice, with and without `recover --restored`; likewise on a lone node. | Version 2 was given up to three times. Each lost name was refused. |
| One node of three was restored; then two, from different backups. | Nothing was lost. |
| Two were restored, and the third was frozen and named as lost. | The third stopped as it woke, and its name was refused. |
| One, two and all three catalog folders were lost. | Nothing was lost; the last case had a current backup. |
| Two `recover --restored` ran at once, three times, during ingests. | Nothing was lost. Once no leader came until the command was repeated, as its message asks. |
| A node of 517434b7 was started on a disk from before `finalize`; then all went back to that release by a backup. | The node stopped. Lost names were refused. |

## What was wrong

1. **A version changed its answer at `upgrade finalize`**, if it had means that are stamped at their end. Old and new nodes also disagreed on regions at 90 N.
   The rule went by a flag in the job's record, which a lagging coordinator could leave unset after the upgrade. These were found by reading.
2. **A backup from before a removal could not be recovered.** `recover` asked for the revoked voter after `--lost`, and then said that there was no such node.
   It now takes every name that it asks for.
3. **`recover --restored` beside old nodes failed after it had fenced the new ones**, since old nodes ignore the option. It is now refused beforehand.
4. **`cluster up` waited five minutes for a catalog that needed a recovery, and then stopped the nodes.** It now says so after 45 s, and leaves them running.
5. **A request for upgraded nodes** waited out its timeout if all were old, or gave up at the first old one. It now tries each, and then exits with 2.

## Whose rules a snapshot has

| option | why not |
|---|---|
| New rules for every version, from `finalize` on | A full name has two answers. |
| Put the rules into the hash | `--snapshot N` still changes its values, and names that were handed out stop working. |
| Old versions keep the old rules | An archive that gets no further ingest keeps the wrong months for good. |
| **That, and `finalize` takes a version** | It was chosen. It costs one version number, and two rules that stay in the code. |

A job that the earlier rules may affect gets a warning. The first guess, that a dataset which is dropped and created again would read as empty under an old name,
was wrong: a drop takes a version.

## A grid that is newer than the snapshot

`dataset create` takes no version. After a restore, a dataset of the same name was created on another grid, and a job with `grid: NAME` gave other
groups under the same full name. We first thought that only a version for each creation could close this.

| option | why not |
|---|---|
| A version for each creation | It renumbers the first ingest of every federation, which programs rely on. |
| A version when such a job is confirmed | A job that only reads would supersede a version, and old snapshots could never be put on a new grid. |
| Hash the grid into every such job's name | Jobs at one version would have different names even if the grid is older than it. |
| **The hash reaches up to the creation, if that is later than the version** | It was chosen. It costs two small rows for each dataset. |

## What is left

- A catalog that was restored without its pieces named tiles that had been split since. Jobs failed, and named them. Only a backup that pins its pieces can mend that.

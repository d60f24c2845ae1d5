# Collection, and dropping datasets

Replaced and deleted units stayed on six disks for ever, and a dataset could not be removed at all. Collection is the
first thing that removes *committed* data, so a mistake in it loses data or makes a job read a hole as empty. The options
were weighed by argument; only the chosen ones were built.

## Who decides what has expired

| option | why not |
|---|---|
| Each node, by its wall clock | One wrong clock removes a copy that a job needs, and six wrong ones the data. |
| The steward computes a horizon and proposes it | A job can be confirmed in between, so the state machine must check it all again anyway. |
| **An empty entry; the state machine computes everything from the log's clock** | |

That clock moves only with entries, so the empty entry is also its tick: at most 1,440 a day at the default times, and none
once nothing is left to expire. It errs on the long side, since the time between two leaders is not counted.

## One mark or two

With a single horizon that jobs hold back, `--snapshot` of an old version works or not depending on other people's jobs, and
someone who asks for it daily stops collection for ever. So new jobs are refused by age alone, and the horizon follows at a
distance. One old job still holds back all datasets; a horizon for each would free a little more, a day sooner.

## Jobs that run longer than jobs are kept

Jobs were kept for 26 hours from their confirmation, which had been harmless: a node that had the plan went on. With
collection such a job would lose its cells. Now its entry node renews it, all its jobs in one write every 30 minutes.

Two things were wrong at first:

- Shortening `--keep-jobs` forgot running jobs at once, since they had been renewed at the old pace. Writing the test for
  running jobs showed it. Now no job is forgotten for one slack after a change.
- A submission that was repeated after its job had been forgotten confirmed the same id at a newer snapshot. Keying plans and
  kept chunks by id *and* snapshot seemed enough, but a client that fails over has chunks of its own. The simulation found
  that, and ids are now remembered for 12 hours however short the retention (`SpentJobIds`).

## A name that is created again

| option | why not |
|---|---|
| Refuse the name until the old one is cleared away | "Drop, and create it properly" is the commonest reason to drop, and would wait for a day. An ingest in flight could still commit into the new one. |
| Keep names as keys, and treat a drop as a delete of all units | Unbounded work in one entry, and old jobs would be bound to the new schema. |
| **An id: the name and a count of its drops** | |

A job's record fixes the ids that its names stood for, and the confirmation is refused if one has been dropped. An entry node
that was behind then binds the job again. Reading the new dataset at a version from before the drop is refused: it would be
empty, where that version once gave values.

A dropped dataset does not wait for the 7 days, since no new job could read it; only for the jobs that pin it. So there is no
undoing a drop, and the command asks for `--yes`. The first dataset of a name has the name as its id, which keeps keys
readable. The price is that code which wrongly uses a name as a key works until a name is used again; `test_collection.py`
does that.

## Telling the sweeper

The sweeper looked only at ingests whose pieces had just arrived. The replica now tells it of each ingest that loses a batch,
in memory. Nothing need be stored, since it looks at everything after a start, and after the replica has copied a state.

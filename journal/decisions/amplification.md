# Amplification: small requests that stored data makes large

[Admission control](admission-control.md) charged a call for its request. An independent check, with the ordinary token, stored
something large first, and then sent small requests to nodes of 1 GiB:

| stored | asked | outcome | now |
|---|---|---|---|
| A variable with 1 MB of units | A job of 1,000 means, whose layout repeats the units | The entry node died | The dataset is refused |
| A grid of 1.9 million rows | 2,000 descriptions of 8 MB, over 200 connections | The node died | All answered, in 27 s |
| The same | 1,000 jobs of 64 windows, cancelled after 3 s | Planned for two minutes, on 4,096 carriers | Idle 2 s later |

Only the number of carrier threads had bounded such work, and [a node adds carriers](../bugs/pinned-carriers.md) when none comes free.

## Replies

| option | verdict |
|---|---|
| Charge each method its worst reply when it is admitted | A description may take some 25 MB to build, so one would run at a time, and each waits for the catalog. Kept for `status` and `map`. |
| Hold a reply's room until the client has read it | One slow reader would stop all others. |
| **Share what is stored, and take room to serialise** | Chosen. A reply's size is known before any buffer is. |

`MeteredReplies` does this for every client call. It gives the room back when the socket's thread has charged the bytes to the
connection, so it waits for no client. What a reply holds while it waits must then be small, shared, or charged:

| call | what stored data adds | bound |
|---|---|---|
| `DescribeDatasets` | Axes and variables; 3,000 datasets a page | One message for a dataset, weakly cached; 200 a page |
| `Fetch`'s layout | Units for each entry, regions' names, axes | Strings are shared, and units have 1,024 characters; entries and axes are charged to the plans' pool |
| `Status`, `ChangeMembers`, `ShowMap` | Nodes, and up to 10,000 leaves | Charged at admission, as before |
| `Explain` | Nodes' names | Small |
| Refusals | 50 datasets' or 30 variables' names; a dataset's dimensions | Names have a limit, and a message is cut to 4,000 characters |
| `Ingest`, and all others | Nothing | |

## Planning

A job of under 4 KiB was taken to be cheap, and was planned on its call's virtual thread, which is never preempted. But its cost is
its text times its datasets. Besides the windows, reading the code found a `select` that took time quadratic in a dataset's
variables, a search through all variables for each entry's units, and estimates and halo checks outside the scheduler.

Sending all planning through the scheduler would make every small job wait for a core several times. A cost model would miss the next
such product. So `InlineAttempt` begins in place, and after 20 ms abandons the work and begins it again in the user's turn. Each window
takes a turn of its own, so that a job which takes a minute to plan does not hold the memory for planning that long.

The first test of descriptions passed without the fix: with 16 carriers the node survives. It now starts with 128.

## A job that nobody cancelled

In the same check, 1,000 quantiles by trixels of level 20 ended with `CANCELLED`. The disk was nearly full, which had nothing to do with
it: the job failed so in four runs of four. A node's scan for its own merger hands over partials on its lanes' threads. When one lane failed,
as it does if a chunk has too many groups, the others were interrupted, even in the middle of merging a partial. That spoils the merge, and the
interruption was reported as the reason. `Scatter` now uses such an answer on a thread of its own, and keeps the first failure.

## Left open

- A grid's extents are computed once for each version of a dataset, without a pause: two distances for each row.
- An `alter` is a small entry that has every node rewrite the dataset's record, of up to 8 MB.
- Jobs that are slow to plan, and are not cancelled, make their user's other large texts and `explain`s queue.

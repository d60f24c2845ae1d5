# B800: a refused job starved while newer ones were let in

**Found by** CI, on a machine at a load of about 300.

**How it showed.** In a mix of 4 s on two nodes, small jobs took 42 s at the median. Two of 76 ended with `OVERLOADED`, though only 8 jobs were waiting.

**Cause.** There were two parts, and only the second is a bug.

The jobs were slow for lack of cores. Two cold nodes spend about 55 core-seconds on that mix, a third of it in the JIT compiler. The test offers the load of 180 cores, and its nodes had about one.

When jobs are slow, `JobGate` lets only 8 wait. Those wait for as long as the line moves. The rest are told to come back in 10 s, and their timeouts run meanwhile.
They came back with no more claim than a new job, so each free place went to whoever asked next, such as a closed loop that never pauses. A job that lost five or six such draws failed.

**Wrong guesses.** We suspected the recent fixes to admission, and a leak of passes or memory. But `JobGate` is the same in 0.2.0, which is as slow and fails alike. These are single runs of the test's mix, on nodes that believe in 32 cores:

| cores for the nodes and the driver | version | small jobs' median | the slowest | the nodes' core-seconds | refused |
|---|---|---|---|---|---|
| 2 | 0.2.0 | 17.9 s | 26.7 s | 56 | 0 |
| 2 | just before this fix | 17.4 s | 26.2 s | 57 | 0 |
| 1, shared with a busy loop | 0.2.0 | 87 s | 107 s | | 1 |
| 1, shared with two busy loops | with this fix | 134 s | 163 s | | 0 |
| 1, shared with a busy loop and a build | with this fix | 72 to 131 s by kind | 150 s | | **29** |

Thread dumps show some 150 scan lanes waiting for memory. A small job starts a lane for each core, and a heap of 512 MiB has room for few. That is not what took the time, since the cores were full.

**Fix.** Aging. A node remembers when it first refused each of up to 4,096 jobs. One that comes back 10 s or more later may wait behind 64 jobs of other users, in place of 8, and then waits as long as the line moves. Every try has the same id, so earlier clients gain too.

A longer line for all would make every job wait long under overload, even one whose program would rather be refused. Restarting the client's timeout at each refusal would leave the draws as they were, and a command might never end.

**Tests.** `JobGateTest`: `aRefusedJobThatKeepsComingBackGetsThePlaceThatNewOnesWouldTake`, and the one after it.

**Cost.** Under lasting overload from patient clients, a node may have 64 users' jobs waiting in place of 8. They wait longer, new jobs are refused meanwhile, and the line takes that much longer to empty. One user's limit of 32 is as before.
Each node ages a job by itself, so a client that has moved to another node is refused there once more before it gains.

**What is left.** In the table's last run, jobs were refused for good with only 10 to 29 waiting, mostly 50 to 75 s after they were due. So that node had not aged them.
Why is not known. The catalog lost its leader once in that run. They may have reached it late, come from the other node, or been let in once already, which clears their age.
If so, the age should be the client's: a request could say how much of its timeout it has used. That was not built, and no test shows this case.

## The rest: the age is the client's

A request now has `age_millis`, the time since its client's first try, and a node lets it join the longer line from 10 s on. That covers all three suspects: a job that reached the node late,
one that came from another node, and one that was let in and then failed. The node's table of refusals is gone. The price is that clients of 0.3.0, which send no age, are no longer aged.
A client could lie about its age, but gains only a place at the end of a line that is still fair to users.

**Tests.** `JobGateTest.aJobThatHasAgedAtOtherNodes...`, `JobAgeTest`, and `test_a_refused_job_says_how_long_it_has_been_trying` for Python. The starved run of the table above was not repeated.

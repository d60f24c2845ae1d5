# A deaf site held up elections

In two chaos runs, jobs at the other sites stood still for about 23 s while one site could send but not hear.

## The cause

It takes the catalog's leader to be at that site. It steps down after 2 s, and its neighbours soon ask for pre-votes. The
requests arrive and the answers do not, so they ask again every second or two. Ratis restarts a follower's election timer
whenever it grants a pre-vote, and for a second takes its old leader to be alive, so it refuses other candidates too. Two deaf
candidates are enough to keep nearly all others from standing. In one stall of 10 s, a single hearing voter stood before the
winner did, and was rejected. It ends by luck, or when `Reconnector` replaces the deaf voters' sockets after 8 s.

| option | verdict |
|---|---|
| No pre-votes | Deaf voters would raise their terms, and depose every leader. |
| Refuse a candidate that asks again | One that does hear would be shut out as well. |
| Repeat a granted pre-vote without telling Ratis (`raft/PreVoteMemory`) | Kept. Each deaf voter now delays an election once. |

## Figures

Three sites of five on three cores of a shared machine, 40, 80 and 120 ms apart, with two clients submitting. The leader's
site was made deaf twelve times, and a job that otherwise takes 1.5 s was started at each other site.

| | the slower job, median | worst | from stepping down to a new leader, median | worst |
|---|---|---|---|---|
| Before (`cc8e707`) | 8.4 s | 14.4 s | 3.0 s | 10.5 s |
| After (`07514a6`) | 6.6 s | 8.7 s | 2.6 s | 4.3 s |

With another site deaf than the leader's, the jobs took under 2 s (one try, before). `DeafVotersTest` never ends without the fix.

**The 23 s themselves were not reproduced**, and those runs' logs were not at hand. They were on overloaded machines, where
elections take longer; that this is their cause is inferred. A first trial without other clients showed no long stall in four
tries, and a chaos run on three cores was too starved to show anything.

# Voters with slow disks elected no leader

## How it showed

Two tests of 15 and 18 voters failed together in one whole run: one waited 90 s for founding, and the other for a commit after seven voters stopped. They take 10 to 15 s on a busy machine.
That run kept no logs. Its JVM used under two of 32 cores, and everything in it was slow. The same messages had been seen before, and put down to starvation without proof.

| the two tests, with | seconds | outcome |
|---|---|---|
| a load of 23 on 32 cores | 15, 10 | pass |
| one shared core | 78, 80 | pass |
| each sync delayed by about 150 ms | 59, 50 | pass |
| 400 ms | 131, 121 | pass |
| 800 ms | 325, 208 | **both fail, with the same two messages** |

So starvation was a wrong guess, as far as one core shows. That the failed run had slow syncs is likely, and not proved. The delay was a preloaded `fsync` that sleeps.

## The cause

A vote takes two syncs, of its file and of its folder. A candidate waits 1 to 2 s for votes, or 0.4 to 1.5 s until it has first heard of a leader. Then it stands again in the next term, without a pre-vote,
which voids the votes that were on their way. One group reached term 23. `LocalHealth` stretches timeouts only for late timers, and a slow disk makes none late.

## The fix

Timeouts back off: from the third term in a row without a leader they grow by one multiple a term, up to five. The first two terms are as before, so healthy failover takes no longer.
`SlowVotesTest` delays every vote, after a leader's death and after a restart.

Stretching by the measured time of a sync was weighed. It would act from the first term, but only for this one cause, and a stale sample would slow a later failover.

# The watchdog adds carriers slowly

**Fixed.** `CarrierThreadsTest` failed once, after its minute, while the host took 42% of the machine's time. It had passed in 5.8 s, which is 290 of its rounds. A node's rounds last a second, so one whose carriers were [all pinned](pinned-carriers.md) could stay mute for many minutes.

**The first guess was a small part.** It was that the probe runs before the threads that wait, and that the parallelism is then set back too soon.

**Cause.** Raising the parallelism starts no carrier. In JDK 25, `ForkJoinPool` starts one only for a task that finds its queue empty or fills it, and a queue of outside work holds 512.
The watchdog added one empty task a round, always to the queue in which its own probe waited. So it woke the pool once in hundreds of rounds. A new carrier starts the next only if the queue that it took from has more.

**Fix.** Each round, new platform threads queue empty tasks until a carrier starts. Each thread gets another queue, and fills it if it is not empty. The parallelism stays raised while threads are queued and the usual number of carriers are all taken.
It still doubles only when a probe has waited a whole round, so a node that is merely busy does not get thousands of carriers.

Seconds until the awaited thread ran, in six new JVMs each, with 32 carriers and rounds of 20 ms, on a machine with more work than cores. A dash is over 8 s.

| | 96 pinning threads in one queue | 96 in every queue | 384 in every queue |
|---|---|---|---|
| before | 5.5 to 5.6 | all – | 5.5 to 6.5, two – |
| only keep the parallelism raised | 0.17 to 0.23 | all – | 5.4 to 6.6, two – |
| and one task from each new thread | 0.19 to 0.36 | 0.17 to 0.36 | 5.9 to 7.4, one – |
| and let each fill its queue (chosen) | 0.38 to 0.67 | 0.44 to 0.72 | 0.68 to 1.2 |

The last row ran under a higher load, of 90 on 32 cores. With 16 carriers on one core, its 18 runs took 0.27 to 0.51 s.
The second row would have passed the old test, and left a real node mute, since many threads bring it work.

**Test.** `CarrierThreadsTest`, whose old case keeps its limit. A new case has threads in every queue, and rounds so long that only a few fit.

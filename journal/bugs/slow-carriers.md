# The watchdog adds carriers slowly

**Open.** `CarrierThreadsTest` failed once, after its minute, while the host took 42% of the machine's time. Neither it nor `CarrierThreads` has changed since 0.3.0, and it passed in the run before, in 5.8 s.

The likely cause, by reading only: the pool gains about one carrier for several rounds. The probe may run before the threads that wait, and the parallelism is then set back. 64 carriers at five rounds of 20 ms would explain the 5.8 s.
A node's rounds last a second, so it could stay mute for minutes. Try keeping the parallelism raised until no virtual thread is queued, and leave the test's limit as it is.

# B116: a command whose every try was reset after some seconds never ended

**How it showed.** Behind a slow proxy that reset each connection after 4 s, `ingest` and `run` with `--timeout 10s` still ran after two minutes. Each had sent the same bytes nearly 30 times.

**Found by** an independent tester of the clients.

**Cause.** A node that is lost over 2 s into a call has wasted the request's time, so the timeout began again. Nothing bounded how often.
By reading, `split` and `dataset alter` also took a fraction that they had reached before for progress.

**Fix.** Without progress in between, that is forgiven once for each node in `TRIXEL_URL`, and at least three times (`FailoverNodes`). For all four commands, only a fraction beyond that of every earlier try is progress (`FurthestProgress`), or a new chunk of a result.

**Tests.** `FailoverNodesTest`.

**Cost.** A request that loses more coordinators than that, and gets no further meanwhile, now fails with exit status 3 once its timeout has passed.

# B394: installed under umask 027, no node started

**Found by** an independent check.

**How it showed.** The JVM could not open its file of options.

**Cause.** `make_aot_cache` made that file and the caches with the installer's umask.

**Fix.** It makes them readable by all. They hold no secret.

**Test.** None in the suite, since it takes a whole training run. The case was run again by hand.

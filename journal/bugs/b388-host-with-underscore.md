# B388: a host with an underscore stopped the federation

**How it showed.** `member join` took the name. Clients then refused their file, and restarted nodes never rejoined.

**Found by** an independent check.

**Cause.** The hosts file allowed names that `java.net.URI`, and so gRPC, does not.

**Fix.** `configure` and `member join` ask `URI` itself.

**Test.** `HostsFileTest`.

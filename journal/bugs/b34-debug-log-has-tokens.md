# B34: the debug log had the tokens

**How it showed.** With `TRIXEL_LOG=debug`, a node's log and a client's standard error had every token in full. Beside that, `configure` wrote `SITE.env` and
`loader.token.env` with mode 0644, and `dataset list` printed the terminal escapes that another user had put into a dataset.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** `Logging` passed the level to gRPC's Netty, whose frame logger writes the headers of every call. The files were written with the
default mode, and relied on their folder, which a copy leaves behind. Nothing escaped what commands print.

**Fix.** gRPC, and the copy of it in Ratis, log at `info` at most. `PrivateFolders.write` creates every file with a token or a key for its owner alone.
`ControlCharacters` spells out control characters in all answers, errors and progress lines, and in a node's log. JSON was escaped already.

**Tests.** `hostile/test_secrets.py`, `TerminalTest`, and the modes in `faults/test_deployment.py`.

**Cost.** `TRIXEL_LOG` no longer shows gRPC's frames. A `SITE.env` must be copied, or opened by `chmod`, for other accounts to read it.

**An independent attempt** found no token in a process's arguments, a node's environment or an error about a mistyped token, and no token or private key in a cluster's file that others can read. It added `LoggingTest`.

# A release archive with the checkout's own launcher

## The problem

Installing meant copying a built checkout of 712 MB. Without its sources, the launcher tried to rebuild.

## What we chose

The archive has the checkout's layout, with `jars/` in place of the sources, and the same launcher. A second, simpler launcher would have had to repeat every JVM option that the measurements rest on.
It has 196 MB, of which 88 are RocksDB's libraries for all systems.

The ahead-of-time caches are not in it. They fit only one build of the JDK and one path, and take 223 MB. The first command that may write to the folder makes them, so the guide runs `--version` at installation.
Making them at a node's first start would lengthen each step of a rolling upgrade by a training run. Making them in each user's home would cost 500 users 223 MB each.
A node that finds none says so, and starts slowly.

## What failed

The first archive left out the Python client's generated package `trixel/v1` by that pattern, which also matched the protocol's own folder. Nodes and commands ran, but pip could not build the client. The test now installs it from the archive.

The unit passes `systemd-analyze verify`, and the test runs its `ExecStart`. It has not been run under systemd itself.

# Paths that were meant for a shell became folders

**Found by** an independent check.

**How it showed.** `disks: [/mnt/disk*]`, `[~/a]` or `[/mnt/a /mnt/b]` made a folder of that very name, on the wrong disk.

**Cause.** A node creates whatever folder is listed.

**Fix.** `DataFolders` refuses such a name, and `~` or a variable in `dir`, unless the folder exists, as it does if an earlier release has filled it. Expanding them would be a guess: a pattern misses a disk that is away, and a service has another home than its operator.

**Test.** `ClusterSetupTest.disksAreNamedOnlyIfThereAreAny…`.

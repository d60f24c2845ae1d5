# B138: after an upgrade, one node acknowledged a setting that the others refused

**How it showed.** A setting was changed while one node ran older code. Once all were upgraded, `compaction --off` through that node exited with 0, and compaction stayed on elsewhere. No answer depends on it.

**Found by** an independent tester of [B108's fix](b108-late-settings.md), which caused it.

**Cause.** A change named the count of changes that its client had seen. Older code drops that field, so that replica's count stayed behind, and its clients named one that only it accepted.

**Fix.** A change names an index of the log, which is the same at every replica, whatever its code was. To name the next count was tried first, and the tester's script still showed the bug.

**Tests.** `SettingsCommandsTest.aReplicaThatTookAChangeUnderOlderCodeAgreesOnTheNext`. It names the new field, so only the tester's script, with two builds, was run without the fix.

**Cost.** None. Older code still refuses no late change.

# B108: a late `compaction` or `splitting` setting undid a newer one

**How it showed.** `compaction --on` waited at a frozen node while `compaction --off` was acknowledged elsewhere. When the node thawed, compaction was on. A command that entered the log twice could do the same.

**Found by** reading, after [B64](b64-late-member-changes.md).

**Cause.** The catalog merged whatever settings came, whenever they came.

**Fix** (`SettingsCommands`). The catalog keeps the index of the entry that last set them, and a change names the entry as of which its client has just read them. It is refused with `WRITE_CONFLICT` if they were set later.
A first fix [counted the changes](b138-count-of-settings-behind.md) instead.
A client that is still waiting reads again and repeats it, so two operators at once both succeed. A change that leaves the settings as they were counts too.

**The operator's other writes,** by reading:

| a late | is harmless, since |
|---|---|
| `retention` | it names a count of changes. |
| `member drain`, `resume`, `weight` | it names the registry's index (B64). |
| `member remove` | the catalog refuses it unless the node is drained then, so it undoes no `resume`. |
| `dataset drop` | it [names a version](../decisions/late-writes.md). |
| `split` | nothing undoes a split, and a tile that is split already stays as it is. |
| `recover` | it is refused while there is a leader, and [gives up if it was paused](b70-paused-recovery.md). |

A user's `dataset create` or `alter` that was given up on may still take effect later, even after a drop, or a `--cancel` that found nothing to cancel. That makes an empty dataset or a wider halo, and overwrites nothing.

**Tests.** `SettingsCommandsTest` and `hostile/test_late_writes.py`.

**Cost.** One more call, and one more entry in the log, for each such command. Two new fields. A bare client that leaves out `log_index` is neither protected nor noted, so that older logs are applied as before.
Older code checks nothing, so change no setting while an upgrade is under way.

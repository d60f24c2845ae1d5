# B127: a granule whose name was garbled was said to be deleted

**How it showed.** Under a `LANG` that is not installed, `delete --granule Zürich.nc` printed "Deleted", and removed nothing. So did `--granule ''`.

**Found by** an independent tester of the clients.

**Cause.** Without its locale the JVM decodes arguments as ASCII, and replaces every other byte. As in [B53](b53-granule-deleted-by-path.md), to delete what is not there is no error.

**Fix.** Every command refuses an argument that has a replacement character, and names the locale as the remedy. `delete` refuses an empty name.

**Test.** Two lines of `TrixelCommandTest.badInputIsRefusedInJsonAndChangesNothing`.

**Cost.** A file whose name really has that character must be renamed.

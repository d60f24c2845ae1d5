# B53: a granule that was named by its path was said to be deleted

**How it showed.** `delete --granule /data/x.nc` printed "Deleted", and removed nothing.

**Found by** an independent tester of the clients.

**Cause.** A granule is known by its base name, and to delete what is not there is no error.

**Fix.** The command refuses a name with a slash.

**Test.** `test_a_granule_is_not_deleted_in_vain_by_its_path`, in `answers/test_meanings.py`.

**Cost.** A granule that a program has given such a name can be deleted only by a program.

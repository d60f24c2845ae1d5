# B322: the user's `PROJ_DATA` made sound files fail

**Found** by an independent check. A TIFF in UTM was "not tied to the Earth".

**Cause.** The readers inherited settings that were meant for other releases of PROJ, GDAL and ecCodes.

**Fix.** `readers.sh` unsets them.

**Test.** `test_the_user_s_settings_do_not_reach_the_readers_libraries`, in `testing/e2e/answers/test_archive_formats.py`.

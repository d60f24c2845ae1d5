# B366: an answer about one Zarr fill was applied to another

**Found** by an independent check. `--zarr-fill rain=data`, given for 0, made the next store's -9999 rain.

**Cause.** The reading kept the choice, and not the number.

**Fix.** The reading notes the number, and a store with another is read as if nothing had been answered. Earlier datasets lack the number. Their answer holds where it is the usual one for the store's fill, and is otherwise asked for again.

**Test.** `test_an_answer_about_a_zarr_fill_holds_for_that_number_alone`, in `testing/e2e/answers/test_libraries_meanings.py`.

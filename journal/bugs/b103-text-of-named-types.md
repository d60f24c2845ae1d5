# B103: HDF5 text of a named type was passed over

**How it showed.** A file of the member `r2` replaced a step of `r1`, with exit 0, if the member was text of a named (committed) type. Labels of such a type were not compared either.
Attributes of named types, such as units and calendars, were read rightly.

**Found by** following up what [B19's page](b19-hdf5-chunks-garbled.md) had left.

**Cause.** jHDF takes the reference to a named type for a type. `Hdf5Storage` followed it for numbers, but not for text.

**Fix.** It follows it for both. It also reads contiguous text itself, since jHDF takes the length from the false type.

**Test.** `test_text_of_a_named_type_is_read`, in `answers/test_hdf5_attributes.py`.

**Cost.** A dataset that was created earlier from such files refuses further ones, and must be created again.
